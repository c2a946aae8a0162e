package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// Limits and defaults.
const (
	MaxNodeNameBytes  = 253 // a DNS name
	MaxZoneBytes      = 63
	MaxAddressBytes   = 261 // a DNS name or bracketed IP address, and a port
	MaxTopicNameBytes = 249 // as in Kafka

	MaxNodeCount      = 20_000
	MaxGroupCount     = 200_000
	MaxPartitionCount = 20_000 // per topic
	MaxReplicaCount   = 9

	// DefaultReplicaCount and InternalReplicaCount are reduced to the number of
	// active nodes in a smaller cluster.
	DefaultReplicaCount  = 3
	InternalReplicaCount = 5

	// The values of TopicSettings.MaxBatchBytes. As in Kafka, the 12 bytes are the
	// base offset and length that precede a batch.
	DefaultMaxBatchBytes = 1<<20 + 12
	MaxBatchBytesLimit   = 16<<20 + 12
)

// ControllerTopicName is the internal topic whose only partition is the controller group.
const ControllerTopicName = internalPrefix + "controller"

const internalPrefix = "__"

func isInternalName(name string) bool {
	return name == ControllerTopicName || name == CoordinatorTopicName
}

// kafkaInternalNames are reserved too, because clients and tools expect Kafka's own records in them.
var kafkaInternalNames = []string{"__cluster_metadata", "__consumer_offsets", "__share_group_state", "__transaction_state"}

// ValidateNodeName returns an error that wraps ErrInvalidNodeName, or nil.
func ValidateNodeName(name string) error {
	return validateLabel(name, MaxNodeNameBytes, ErrInvalidNodeName)
}

// ValidateZone returns an error that wraps ErrInvalidZone, or nil. Empty is valid.
func ValidateZone(zone string) error {
	if zone == "" {
		return nil
	}
	return validateLabel(zone, MaxZoneBytes, ErrInvalidZone)
}

// ValidateTopicName returns an error that wraps ErrInvalidTopicName unless a user
// may create a topic with this name.
func ValidateTopicName(name string) error {
	if err := validateLabel(name, MaxTopicNameBytes, ErrInvalidTopicName); err != nil {
		return err
	}
	if isInternalName(name) || slices.Contains(kafkaInternalNames, name) {
		return fmt.Errorf("%w %q: it is reserved for an internal topic", ErrInvalidTopicName, name)
	}
	return nil
}

// IsLegalTopicName reports whether a topic, internal or not, can have this name.
func IsLegalTopicName(name string) bool {
	return validateLabel(name, MaxTopicNameBytes, ErrInvalidTopicName) == nil
}

// validateLabel applies Kafka's rules for topic names, which also make a label
// safe in a URL path, a log line and a terminal.
func validateLabel(label string, maxBytes int, sentinel error) error {
	if len(label) == 0 || len(label) > maxBytes {
		return fmt.Errorf("%w: expected 1 to %d bytes, actual %d", sentinel, maxBytes, len(label))
	}
	if label == "." || label == ".." {
		return fmt.Errorf(`%w %q: "." and ".." are reserved`, sentinel, label)
	}
	for _, character := range label {
		if !isLabelCharacter(character) {
			return fmt.Errorf("%w %q: character %q is not an ASCII letter, a digit, '.', '_' or '-'", sentinel, label, character)
		}
	}
	return nil
}

func isLabelCharacter(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '.' || c == '_' || c == '-'
}

func validateAddresses(addresses network.Addresses) error {
	if length := max(len(addresses.Kafka), len(addresses.Peer), len(addresses.Admin)); length > MaxAddressBytes {
		return fmt.Errorf("%w: address of %d bytes: the limit is %d", errcode.ErrInvalidArgument, length, MaxAddressBytes)
	}
	return nil
}

// ApplyDefaults returns settings with a zero ReplicaCount or MaxBatchBytes replaced
// by its default.
func (v *View) ApplyDefaults(settings TopicSettings) TopicSettings {
	settings.ReplicaCount = cmp.Or(settings.ReplicaCount, min(DefaultReplicaCount, v.activeNodeCount))
	settings.MaxBatchBytes = cmp.Or(settings.MaxBatchBytes, DefaultMaxBatchBytes)
	return settings
}

// ValidateNewTopic returns the error with which v would refuse to create a topic,
// or nil. It does not apply defaults.
func (v *View) ValidateNewTopic(name string, partitionCount int, settings TopicSettings) error {
	if err := ValidateTopicName(name); err != nil {
		return err
	}
	if err := v.ClusterVersion.CheckSupport(version.UnderscoreNames); err != nil && strings.HasPrefix(name, internalPrefix) {
		return fmt.Errorf("%w %q: %w", ErrInvalidTopicName, name, err)
	}
	if topic, exists := v.GetTopic(name); topic.IsDeleting {
		return fmt.Errorf("create topic %q: %w", name, ErrTopicDeleting)
	} else if exists {
		return fmt.Errorf("create topic %q: %w", name, ErrTopicExists)
	}
	return cmp.Or(v.validatePartitionCount(partitionCount, 0), v.validateSettings(settings, 0), v.validateRemoteSettings(settings, RemoteSettings{}),
		v.ValidateLeaderZone(settings.LeaderZone, ""))
}

func (v *View) validatePartitionCount(count, currentCount int) error {
	switch {
	case count < 1 || count > MaxPartitionCount:
		return fmt.Errorf("%w %d: expected 1 to %d", ErrInvalidPartitionCount, count, MaxPartitionCount)
	case count < currentCount:
		return fmt.Errorf("%w %d: the topic has %d partitions, and none can be removed", ErrInvalidPartitionCount, count, currentCount)
	case count > currentCount && v.CountGroups()+count-currentCount > MaxGroupCount:
		return fmt.Errorf("%w %d: the cluster has %d partitions and its limit is %d", ErrInvalidPartitionCount, count, v.CountGroups(), MaxGroupCount)
	}
	return nil
}

// maxSegmentsPerRetentionTime bounds the segments that roll by age, which every checkpoint lists. Compaction merges its own.
const maxSegmentsPerRetentionTime = 1024

// validateSettings accepts any replica count up to currentReplicaCount, so that a
// topic can still be altered while a drain leaves too few active nodes for it.
func (v *View) validateSettings(settings TopicSettings, currentReplicaCount int) error {
	switch {
	case settings.ReplicaCount < 1 || settings.ReplicaCount > MaxReplicaCount:
		return fmt.Errorf("%w %d: expected 1 to %d", ErrInvalidReplicaCount, settings.ReplicaCount, MaxReplicaCount)
	case settings.ReplicaCount > max(v.activeNodeCount, currentReplicaCount):
		return fmt.Errorf("%w %d: the number of active nodes is %d", ErrInvalidReplicaCount, settings.ReplicaCount, v.activeNodeCount)
	case settings.MinQuorumSize != 0 && !v.Supports(version.MinQuorumSize):
		return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, v.ClusterVersion.CheckSupport(version.MinQuorumSize))
	case settings.MinQuorumSize > settings.GetQuorumSize():
		return fmt.Errorf("%w %d: its majority is below the topic's min.insync.replicas of %d; lower that setting with a Kafka admin client first",
			ErrInvalidReplicaCount, settings.ReplicaCount, settings.MinQuorumSize)
	case settings.RetentionTime < 0:
		return fmt.Errorf("%w: retention time %v is negative", ErrInvalidTopicSettings, settings.RetentionTime)
	case settings.SegmentMillis != 0 && !v.Supports(version.SegmentMillis):
		return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, v.ClusterVersion.CheckSupport(version.SegmentMillis))
	case settings.SegmentMillis != 0 && !settings.Compaction.Policy.Compacts() && settings.SegmentMillis < settings.RetentionTime.Milliseconds()/maxSegmentsPerRetentionTime:
		return fmt.Errorf("%w: retention time %v exceeds %d times the topic's segment.ms of %d; raise that setting with a Kafka admin client",
			ErrInvalidTopicSettings, settings.RetentionTime, maxSegmentsPerRetentionTime, settings.SegmentMillis)
	case settings.RetentionBytes < 0:
		return fmt.Errorf("%w: retention of %d bytes is negative", ErrInvalidTopicSettings, settings.RetentionBytes)
	case settings.MaxBatchBytes < 1 || settings.MaxBatchBytes > MaxBatchBytesLimit:
		return fmt.Errorf("%w: maximum batch size of %d bytes: expected 1 to %d",
			ErrInvalidTopicSettings, settings.MaxBatchBytes, MaxBatchBytesLimit)
	}
	return cmp.Or(v.validateCompaction(settings), v.ValidateRecordSettings(settings.Records))
}

// validateMinQuorumSize refuses to raise the setting of topic above the current quorum of a partition,
// because a leader whose view lacks the change would keep acknowledging with that quorum.
func (v *View) validateMinQuorumSize(topic Topic, size int) error {
	if size <= topic.Settings.MinQuorumSize {
		return nil
	}
	for _, groupID := range topic.Groups {
		if group, _ := v.GetGroup(groupID); group.GetQuorumSize() < size {
			return fmt.Errorf("%w: min.insync.replicas of %d exceeds the majority of %d that partition %d has until its replicas are added; set it afterwards",
				ErrInvalidTopicSettings, size, group.GetQuorumSize(), group.Partition)
		}
	}
	return nil
}
