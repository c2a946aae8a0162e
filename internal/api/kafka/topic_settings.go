package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
)

// topicSetting is a Kafka topic configuration entry that churnlog honors. At least one
// of storeValue and checkValue is set.
type topicSetting struct {
	name string
	// brokerName is the broker configuration entry that holds the default in Kafka.
	brokerName string
	valueType  kmsg.ConfigType
	// feature, if set, is what the cluster needs to store the setting. Without it, every value is refused.
	feature  version.Feature
	getValue func(metadata.TopicSettings) string
	// storeValue enters the value of a stored setting in an alteration.
	storeValue func(*metadata.AlterTopic, string) error
	// isSet and resetValue, if not nil, replace the uses of getStoredDefault.
	isSet      func(metadata.TopicSettings) bool
	resetValue func(*metadata.AlterTopic)
	// checkValue accepts the values that a topic with the given settings satisfies
	// anyway. Without storeValue they are not stored.
	checkValue func(metadata.TopicSettings, string) error
}

// topicSettings is sorted by name.
var topicSettings = []topicSetting{
	cleanupPolicySetting,
	compressionSetting,
	deleteRetentionSetting,
	newIgnoredSetting("file.delete.delay.ms", "log.segment.delete.delay.ms", kmsg.ConfigTypeLong, "60000"),
	newUpperBoundSetting("flush.messages", "log.flush.interval.messages", kmsg.ConfigTypeLong, 1),
	newUpperBoundSetting("flush.ms", "log.flush.interval.ms", kmsg.ConfigTypeLong, 0),
	newIgnoredSetting("index.interval.bytes", "log.index.interval.bytes", kmsg.ConfigTypeInt, "4096"),
	localRetentionBytesSetting,
	localRetentionMillisSetting,
	maxCompactionLagSetting,
	{
		name: "max.message.bytes", brokerName: "message.max.bytes", valueType: kmsg.ConfigTypeInt, storeValue: storeMaxBatchBytes,
		getValue: func(s metadata.TopicSettings) string { return strconv.Itoa(s.MaxBatchBytes) },
	},
	timestampAfterSetting,
	timestampBeforeSetting,
	newFixedSetting("message.timestamp.difference.max.ms", "log.message.timestamp.difference.max.ms", kmsg.ConfigTypeLong, strconv.FormatInt(math.MaxInt64, 10),
		"this setting, which Kafka 4 has replaced with message.timestamp.before.max.ms and message.timestamp.after.max.ms"),
	timestampTypeSetting,
	minDirtyRatioSetting,
	minCompactionLagSetting,
	{
		name: "min.insync.replicas", brokerName: "min.insync.replicas", valueType: kmsg.ConfigTypeInt, feature: version.MinQuorumSize,
		getValue:   func(s metadata.TopicSettings) string { return strconv.Itoa(cmp.Or(s.MinQuorumSize, s.GetQuorumSize())) },
		storeValue: storeMinQuorumSize,
		resetValue: func(alteration *metadata.AlterTopic) { alteration.MinQuorumSize = new(0) },
		isSet:      func(s metadata.TopicSettings) bool { return s.MinQuorumSize != 0 },
		checkValue: func(s metadata.TopicSettings, value string) error {
			return checkRange(value, 1, int64(s.GetQuorumSize()))
		},
	},
	newIgnoredSetting("preallocate", "log.preallocate", kmsg.ConfigTypeBoolean, "false"),
	uploadPauseSetting,
	remoteStorageSetting,
	{
		name: "retention.bytes", brokerName: "log.retention.bytes", valueType: kmsg.ConfigTypeLong, storeValue: storeRetentionBytes,
		getValue: func(s metadata.TopicSettings) string { return formatRetentionLimit(s.RetentionBytes) },
	},
	{
		name: "retention.ms", brokerName: "log.retention.ms", valueType: kmsg.ConfigTypeLong, storeValue: storeRetentionTime,
		getValue: func(s metadata.TopicSettings) string { return formatRetentionLimit(s.RetentionTime.Milliseconds()) },
		// Kafka's default is 7 days, and tools that copy a topic omit its defaults.
		isSet: func(metadata.TopicSettings) bool { return true },
	},
	segmentBytesSetting,
	newIgnoredSetting("segment.index.bytes", "log.index.size.max.bytes", kmsg.ConfigTypeInt, "10485760"),
	newIgnoredSetting("segment.jitter.ms", "log.roll.jitter.ms", kmsg.ConfigTypeLong, "0"),
	{
		name: "segment.ms", brokerName: "log.roll.ms", valueType: kmsg.ConfigTypeLong, feature: version.SegmentMillis,
		getValue: func(s metadata.TopicSettings) string {
			return strconv.FormatInt(cmp.Or(s.SegmentMillis, getRollMillis(s), math.MaxInt64), 10)
		},
		storeValue: storeSegmentMillis,
		resetValue: func(alteration *metadata.AlterTopic) { alteration.SegmentMillis = new(int64) },
		isSet:      func(s metadata.TopicSettings) bool { return s.SegmentMillis != 0 },
	},
	newFixedSetting("unclean.leader.election.enable", "unclean.leader.election.enable", kmsg.ConfigTypeBoolean, "false",
		"unclean elections, which lose acknowledged records; see `churnlog recover`"),
}

// newFixedSetting returns a setting whose other values need unsupportedFeature.
func newFixedSetting(name, brokerName string, valueType kmsg.ConfigType, fixedValue, unsupportedFeature string) topicSetting {
	return topicSetting{
		name: name, brokerName: brokerName, valueType: valueType,
		getValue: func(metadata.TopicSettings) string { return fixedValue },
		checkValue: func(_ metadata.TopicSettings, value string) error {
			if !strings.EqualFold(value, fixedValue) {
				return fmt.Errorf("expected %q, because churnlog does not support %s", fixedValue, unsupportedFeature)
			}
			return nil
		},
	}
}

// newIgnoredSetting returns a setting that tunes Kafka's own files, which no client can observe. It accepts any value of its type.
func newIgnoredSetting(name, brokerName string, valueType kmsg.ConfigType, defaultValue string) topicSetting {
	return topicSetting{
		name: name, brokerName: brokerName, valueType: valueType,
		getValue: func(metadata.TopicSettings) string { return defaultValue },
		checkValue: func(_ metadata.TopicSettings, value string) error {
			if valueType != kmsg.ConfigTypeBoolean {
				return checkRange(value, 0, math.MaxInt64)
			}
			if !strings.EqualFold(value, "true") && !strings.EqualFold(value, "false") {
				return errors.New("expected true or false")
			}
			return nil
		},
	}
}

// newUpperBoundSetting returns a setting that limits a quantity which never exceeds actualBound.
func newUpperBoundSetting(name, brokerName string, valueType kmsg.ConfigType, actualBound int64) topicSetting {
	return topicSetting{
		name: name, brokerName: brokerName, valueType: valueType,
		getValue: func(metadata.TopicSettings) string { return strconv.FormatInt(actualBound, 10) },
		checkValue: func(_ metadata.TopicSettings, value string) error {
			return checkRange(value, actualBound, math.MaxInt64)
		},
	}
}

func (s *topicSetting) isStored() bool { return s.storeValue != nil }

// getStoredDefault returns the value that a stored setting has unless a client sets it.
func (s *topicSetting) getStoredDefault() string {
	return s.getValue(metadata.TopicSettings{MaxBatchBytes: metadata.DefaultMaxBatchBytes})
}

// isDynamic reports whether a topic with settings has its own value of s.
func (s *topicSetting) isDynamic(settings metadata.TopicSettings) bool {
	if s.isSet != nil {
		return s.isSet(settings)
	}
	return s.isStored() && s.getValue(settings) != s.getStoredDefault()
}

// getRollMillis returns the age at which a segment rolls by default, or 0 if none does by age.
func getRollMillis(settings metadata.TopicSettings) int64 {
	retentionTime, _ := settings.GetRetention()
	rollTime := retentionTime / partition.SegmentsPerRetentionTime
	if settings.Compaction.Policy.Compacts() && (rollTime == 0 || rollTime > partition.DefaultCompactedRollTime) {
		rollTime = partition.DefaultCompactedRollTime
	}
	return rollTime.Milliseconds()
}

func parseInteger(value string, minimum, maximum int64) (int64, error) {
	switch number, err := strconv.ParseInt(value, 10, 64); {
	case err == nil && minimum <= number && number <= maximum:
		return number, nil
	case maximum == math.MaxInt64:
		return 0, fmt.Errorf("expected an integer of at least %d", minimum)
	default:
		return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
	}
}

func checkRange(value string, minimum, maximum int64) error {
	_, err := parseInteger(value, minimum, maximum)
	return err
}

func storeMaxBatchBytes(alteration *metadata.AlterTopic, value string) error {
	sizeBytes, err := parseInteger(value, 1, metadata.MaxBatchBytesLimit)
	alteration.MaxBatchBytes = new(int(sizeBytes))
	return err
}

func storeMinQuorumSize(alteration *metadata.AlterTopic, value string) error {
	size, _ := strconv.Atoi(value) // checkValue reports an invalid value, with the topic's range
	alteration.MinQuorumSize = &size
	return nil
}

func storeSegmentMillis(alteration *metadata.AlterTopic, value string) error {
	millis, err := parseInteger(value, 0, math.MaxInt64)
	alteration.SegmentMillis = new(max(millis, 1)) // 0 means unset in TopicSettings
	return err
}

func storeRetentionBytes(alteration *metadata.AlterTopic, value string) error {
	sizeBytes, err := parseRetentionLimit(value)
	alteration.RetentionBytes = &sizeBytes
	return err
}

func storeRetentionTime(alteration *metadata.AlterTopic, value string) error {
	millis, err := parseRetentionLimit(value)
	if millis > math.MaxInt64/int64(time.Millisecond) { // over 292 years
		millis = 0
	}
	alteration.RetentionTime = new(time.Duration(millis) * time.Millisecond)
	return err
}

// parseRetentionLimit converts from Kafka, where -1 is unlimited, to TopicSettings,
// where 0 is unlimited and 1 is the lowest limit.
func parseRetentionLimit(value string) (int64, error) {
	switch limit, err := parseInteger(value, -1, math.MaxInt64); {
	case err != nil:
		return 0, errors.New("expected a non-negative integer or -1")
	case limit == -1:
		return 0, nil
	default:
		return max(limit, 1), nil
	}
}

func formatRetentionLimit(limit int64) string { return strconv.FormatInt(cmp.Or(limit, -1), 10) }
