package version

import "fmt"

// Feature is a format, command or behavior that nodes use only once their cluster has activated its Version.
type Feature struct {
	// Name completes the error message "Name needs cluster version N".
	Name    string
	Version Number
}

// Supports reports whether a cluster at version n may use feature.
func (n Number) Supports(feature Feature) bool { return n >= feature.Version }

// CheckSupport returns an error that names the operator's next step, unless a cluster at version n may use feature.
// The caller adds the error class.
func (n Number) CheckSupport(feature Feature) error {
	if n.Supports(feature) {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %d, and the cluster has version %d: run `churnlog upgrade finalize` first", feature.Name, feature.Version, n)
}

// The features of version 2.
var (
	CheckedGroupRetirement = Feature{"a version check when a group is retired", V2}
	CommittedLineages      = Feature{"a committed lineage", V2}
	MonitorRole            = Feature{"the role monitor", V2}
	ProducerOrigins        = Feature{"a producer ID with a topic epoch", V2}
	RefillFlag             = Feature{"the refill flag of a move", V2}
	ReservedBrokerIDs      = Feature{"a reserved broker ID", V2}
	ShardShares            = Feature{"a user's share of a coordinator shard", V2}
	UnknownClusterTime     = Feature{"a command without a cluster time", V2}
)

// The features of version 3.
var (
	BatchDigests     = Feature{"a batch digest", V3}
	CheckpointCopies = Feature{"a checkpoint copy", V3}
	DepartureCounts  = Feature{"the departure count of a consumer group", V3}
	DownVoterWait    = Feature{"a move that waits for a down voter", V3}
	ExpiredByteHoles = Feature{"a hole for the expired bytes of a segment", V3}
	LateCommits      = Feature{"the replicated time of a late commit", V3}
	MinQuorumSize    = Feature{"min.insync.replicas", V3}
	RefillPlacement  = Feature{"the placement of a refill", V3}
	RepeatedJoins    = Feature{"the record of a retired join", V3}
	SealedTerms      = Feature{"the term of a sealed partition", V3}
	SegmentMillis    = Feature{"segment.ms", V3}
	ShardReserves    = Feature{"a user's reserve in a coordinator shard", V3}
	UncommittedTails = Feature{"the uncommitted tail of a recovery", V3}
)

// The features of version 4.
var (
	ACLs                = Feature{"an ACL", V4}
	Assignments         = Feature{"a manual replica assignment", V4}
	Quotas              = Feature{"a quota", V4}
	ClientCredentials   = Feature{"a SCRAM credential from a Kafka client", V4}
	RestrictedRole      = Feature{"the role restricted", V4}
	TopicDefaults       = Feature{"automatic creation or a default of topics", V4}
	UnsubscribedOffsets = Feature{"the expiry of unsubscribed offsets", V4}
	SpecialLookups      = Feature{"a lookup of the highest timestamp or of the local records", V4}
	UnderscoreNames     = Feature{"a topic name that starts with __", V4}
	RecordSettings      = Feature{"a topic setting for compression or timestamps", V4}
	BypassConnections   = Feature{"a connection beside a busy link", V4}
	OffsetResetFlag     = Feature{"the flag for the offset reset of a history", V4}
	Compaction          = Feature{"a compacted topic", V4}
	GrowingTopics       = Feature{"a replica count that follows the number of nodes", V4}
	IdleProducers       = Feature{"the demotion of an idle producer", V4}
	LeaderZones         = Feature{"a leader zone", V4}
	RefillDelay         = Feature{"the setting refill-delay", V4}
	ReleasedBrokerIDs   = Feature{"a broker ID that stays with its address", V4}
	RemoteStorage       = Feature{"remote storage", V4}
	SegmentBytes        = Feature{"a segment size below 64 MiB", V4}
	Transactions        = Feature{"a transaction", V4}
	UsageHistory        = Feature{"the history of the busiest topics", V4}
	LateRetries         = Feature{"the long wait for the retry of a conflicting batch", V4}
	ForkEpochs          = Feature{"the skipped terms of a fork", V4}
	SubjectNames        = Feature{"a user name with @, :, /, | or +", V4}
	ConsumerProtocol    = Feature{"the consumer protocol (KIP-848)", V4}
)
