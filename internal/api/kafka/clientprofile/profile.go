// Package clientprofile identifies Kafka client libraries, and states the behaviors of each that the
// server must accommodate. Handlers test a behavior, never a library's name. To support another
// library, add a row to the table in table.go. docs/architecture.md describes handovers.
package clientprofile

// Profile is the behavior of one client library with its default settings. Profiles are immutable.
type Profile struct {
	// Name identifies the library in logs and tests.
	Name string

	// RetriesAfterDisconnect means that the client repeats its unanswered requests, and refreshes
	// its metadata, after a disconnect or after LEADER_NOT_AVAILABLE for one partition.
	RetriesAfterDisconnect bool
	// RoutesWithoutTopicList means that the client asks for all topics only to list them or to match a pattern.
	RoutesWithoutTopicList bool
	// FollowsAddressChange means that the client reconnects when a broker ID gets a new address.
	FollowsAddressChange bool
	// AbortsRequestsToOmittedBroker means that the client repeats its unanswered batches at once when Metadata omits their
	// broker, and that LEADER_NOT_AVAILABLE for any batch makes it refresh.
	AbortsRequestsToOmittedBroker bool
	// LosesLeadersWithBroker means that a Metadata response that both moves partitions from a broker and omits
	// it can leave them without a leader until the client's next scan, up to 1 s later.
	LosesLeadersWithBroker bool
	// FailsSendsWithBroker means that a Metadata response that both moves partitions from a broker and omits it
	// can fail a concurrent send. That client repeats its request on one connection, in version 8.
	FailsSendsWithBroker bool
	// KeepsController means that the client neither repeats a request after NOT_CONTROLLER nor looks
	// for another controller until it is disconnected.
	KeepsController bool
	// AcceptsStaleSettings means that the client alters no setting, and must work without a controller.
	AcceptsStaleSettings bool

	// FollowsHintOnSuccess means that a leader hint moves the client even in a response without an error, whereas
	// a refusal always costs it a backoff. With idempotence, it first awaits its unanswered batches.
	FollowsHintOnSuccess bool
	// LingersBeforeRetry means that the retry after a leader hint waits for the linger time again, 10 ms by default.
	LingersBeforeRetry bool
	// PausesWhenThrottled means that the client keeps its batches during a throttle time, and sends them to
	// another node if the connection closes meanwhile.
	PausesWhenThrottled bool
	// BumpsEpochAfterSequenceError means that the client can send a batch before the retry of its predecessor,
	// and answers OUT_OF_ORDER_SEQUENCE_NUMBER with a new epoch, which duplicates its unacknowledged batches.
	BumpsEpochAfterSequenceError bool

	// AwaitsAllPolls means that a metadata refresh waits for the client's long polls on all nodes.
	AwaitsAllPolls bool
	// FollowsPreferredReplica means that the client moves to a preferred read replica without a backoff,
	// even if its metadata lacks that replica.
	FollowsPreferredReplica bool
	// LeavesFailedFollower means that the client returns to the leader by itself when its preferred read replica
	// fails or leaves Metadata. Others return when the leader epoch changes.
	LeavesFailedFollower bool
	// ReconnectsAfterFetchHint means that each Fetch response with a leader hint makes the client reconnect to all nodes.
	ReconnectsAfterFetchHint bool
	// LooksUpOnOtherConnection means that a consumer that moves restarts all its polls, and meanwhile
	// validates the offsets of the moved partitions on another connection.
	LooksUpOnOtherConnection bool

	// FailsAfterCoordinatorExit means that a client without a group membership fails an offset request
	// whose coordinator has exited, instead of looking for another one.
	FailsAfterCoordinatorExit bool
	// FailsCommitsAfterRedirection means that the client disconnects after NOT_COORDINATOR, which fails
	// its asynchronous commits.
	FailsCommitsAfterRedirection bool
	// AwaitsOmittedCoordinator means that a producer never sends the TxnOffsetCommit after its AddOffsetsToTxn if Metadata
	// has omitted the group coordinator that it has cached, until one of its connections opens or closes.
	AwaitsOmittedCoordinator bool
}
