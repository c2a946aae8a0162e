package clientprofile

// This file decides what a request gets from a node that does not lead its partition. The protocol
// version tells what a refusal would cost the client. journal/handover.md has the measurements.
const (
	// minRefusedProduceVersion is the version from which all clients retry a refusal
	// promptly. Below it, kafka-python fails the send, kafkajs loses or duplicates
	// records, and kafka-go waits for seconds.
	minRefusedProduceVersion = 9
	// periodicRefreshProduceVersion is the version of kafka-go. It sends a batch per second,
	// and nothing but its own timer moves it. It then closes its connections.
	periodicRefreshProduceVersion = 8
	// forwardedFetchVersion is the version of kafkajs, which rejoins its group after a refusal
	// and may never follow a redirection, and of librdkafka 2.0, which pauses for 500 ms. Below
	// it, kafka-python would deliver a record twice if both the old and the new leader returned it.
	forwardedFetchVersion = 11
	// These are the first versions with the address of the new leader.
	minHintFetchVersion   = 16
	minHintProduceVersion = 10
)

// HasFetchHints reports whether a client that sends Fetch requests of version can follow a leader change at once.
func HasFetchHints(version int16) bool { return version >= minHintFetchVersion }

// MayReadFromFollowers is false for the version of kafkajs and librdkafka 2.0, which stay with a failed follower for minutes.
func MayReadFromFollowers(version int16) bool { return version > forwardedFetchVersion }

// Produce is what the policy of a Produce request depends on.
type Produce struct {
	Version, Acks int16
	IsIdempotent  bool
}

// HasHints reports whether the client can follow a leader change at once.
func (p Produce) HasHints() bool { return p.Version >= minHintProduceVersion && p.Acks != 0 }

// ProducePolicy is the treatment of a producer whose partition another node leads.
type ProducePolicy struct {
	// MustForward means that a refusal would fail, lose, reorder or long delay the batch.
	MustForward bool
	// RefreshesPeriodically means that only the client's own metadata timer moves it.
	RefreshesPeriodically bool
	// MayOmitRetry marks what may be kafkajs. After a disconnect it reports success without
	// repeating a batch, if the new leader has answered another part of the same send.
	MayOmitRetry bool
}

// SelectProducePolicy returns the policy for request.
func (p *Profile) SelectProducePolicy(request Produce) ProducePolicy {
	return ProducePolicy{
		// With acks=0 a refusal loses the batch.
		MustForward:           request.Version < minRefusedProduceVersion || request.Acks == 0 || p.FollowsHintOnSuccess,
		RefreshesPeriodically: request.Version == periodicRefreshProduceVersion && p == &unnamed,
		MayOmitRetry:          request.Version < periodicRefreshProduceVersion && request.Acks == -1 && !p.RetriesAfterDisconnect && p != &unnegotiatedPython,
	}
}

// FetchPolicy is the answer to a Fetch request for a partition that another node leads.
type FetchPolicy uint8

const (
	// FetchRefused is NOT_LEADER_OR_FOLLOWER, with a hint if the version has one.
	FetchRefused FetchPolicy = iota
	// FetchForwarded is the leader's answer.
	FetchForwarded
	// FetchRedirected also names the leader as the preferred read replica, to which
	// sarama moves without its backoff of 2 s.
	FetchRedirected
	// FetchRefreshed names a new leader as the preferred read replica. Later it forwards until the client refreshes its metadata, which moves all its partitions at once.
	FetchRefreshed
)

// SelectFetchPolicy returns the policy for a Fetch request of version.
func (p *Profile) SelectFetchPolicy(version int16) FetchPolicy {
	switch {
	case version >= minHintFetchVersion && p.ReconnectsAfterFetchHint:
		return FetchRefreshed
	case version < forwardedFetchVersion || version >= minHintFetchVersion:
		return FetchRefused
	case version == forwardedFetchVersion:
		return FetchForwarded
	case p.FollowsPreferredReplica:
		return FetchRedirected
	default: // Java 3.1 repeats the request at once if its metadata lacks the replica
		return FetchRefused
	}
}
