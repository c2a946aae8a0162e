package kafka

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
)

// The elements of topicSettings for compaction. They have no feature, because every cluster version
// accepts their defaults. The metadata refuses other values before cluster version 4.
var (
	cleanupPolicySetting = topicSetting{
		name: "cleanup.policy", brokerName: "log.cleanup.policy", valueType: kmsg.ConfigTypeList,
		getValue: func(s metadata.TopicSettings) string { return s.Compaction.Policy.String() },
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			policy, err := metadata.ParseCleanupPolicy(value)
			alteration.Compaction.Policy = &policy
			return err
		},
	}
	segmentBytesSetting = topicSetting{
		name: "segment.bytes", brokerName: "log.segment.bytes", valueType: kmsg.ConfigTypeInt,
		getValue: func(s metadata.TopicSettings) string {
			return strconv.FormatInt(cmp.Or(s.SegmentBytes, partition.MaxSegmentBytes), 10)
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			sizeBytes, err := parseInteger(value, metadata.MinSegmentBytes, math.MaxInt64)
			if sizeBytes >= partition.MaxSegmentBytes { // every topic satisfies it
				sizeBytes = 0
			}
			alteration.SegmentBytes = &sizeBytes
			return err
		},
	}

	deleteRetentionSetting = topicSetting{
		name: "delete.retention.ms", brokerName: "log.cleaner.delete.retention.ms", valueType: kmsg.ConfigTypeLong,
		getValue: func(s metadata.TopicSettings) string {
			return strconv.FormatInt(s.Compaction.GetDeleteRetentionMillis(), 10)
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			millis, err := parseInteger(value, 0, math.MaxInt64)
			alteration.Compaction.DeleteRetentionMillis = newOverride(millis, metadata.DefaultDeleteRetentionMillis)
			return err
		},
	}
	maxCompactionLagSetting = topicSetting{
		name: "max.compaction.lag.ms", brokerName: "log.cleaner.max.compaction.lag.ms", valueType: kmsg.ConfigTypeLong,
		getValue: func(s metadata.TopicSettings) string {
			return strconv.FormatInt(cmp.Or(s.Compaction.MaxLagMillis, math.MaxInt64), 10)
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			millis, err := parseInteger(value, 1, math.MaxInt64)
			alteration.Compaction.MaxLagMillis = new(millis % math.MaxInt64) // 0 is unlimited in CompactionSettings
			return err
		},
	}
	minDirtyRatioSetting = topicSetting{
		name: "min.cleanable.dirty.ratio", brokerName: "log.cleaner.min.cleanable.ratio", valueType: kmsg.ConfigTypeDouble,
		getValue: func(s metadata.TopicSettings) string {
			return strconv.FormatFloat(s.Compaction.GetMinDirtyRatio(), 'f', -1, 64)
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			ratio, err := strconv.ParseFloat(value, 64)
			if err != nil || math.IsNaN(ratio) || ratio < 0 || ratio > 1 {
				return errors.New("expected a number from 0 to 1")
			}
			alteration.Compaction.MinDirtyRatio = newOverride(math.Abs(ratio), metadata.DefaultMinDirtyRatio)
			return nil
		},
	}
	minCompactionLagSetting = topicSetting{
		name: "min.compaction.lag.ms", brokerName: "log.cleaner.min.compaction.lag.ms", valueType: kmsg.ConfigTypeLong,
		getValue: func(s metadata.TopicSettings) string { return strconv.FormatInt(s.Compaction.MinLagMillis, 10) },
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			millis, err := parseInteger(value, 0, math.MaxInt64)
			alteration.Compaction.MinLagMillis = &millis
			return err
		},
	}
)

// newOverride does not store a default, which older clients send back with each change.
func newOverride[T comparable](value, defaultValue T) *metadata.Override[T] {
	if value == defaultValue {
		return new(metadata.Override[T])
	}
	return new(metadata.NewOverride(value))
}

// editList returns the list current after an APPEND or a SUBTRACT of the list operand.
func editList(current, operand string, operation kmsg.IncrementalAlterConfigOp) (string, error) {
	if operation == kmsg.IncrementalAlterConfigOpAppend {
		return current + "," + operand, nil
	}
	elements := strings.Split(current, ",")
	for subtracted := range strings.SplitSeq(operand, ",") {
		elements = slices.DeleteFunc(elements, func(element string) bool { return strings.EqualFold(element, strings.TrimSpace(subtracted)) })
	}
	if len(elements) == 0 {
		return "", errors.New("its last element " + strconv.Quote(current) + " cannot be subtracted")
	}
	return strings.Join(elements, ","), nil
}
