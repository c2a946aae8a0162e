package kafka

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const createTimeName, appendTimeName = "CreateTime", "LogAppendTime"

// The elements of topicSettings for metadata.RecordSettings. Every cluster version accepts their defaults.
var (
	compressionSetting = topicSetting{
		name: "compression.type", brokerName: "compression.type", valueType: kmsg.ConfigTypeString,
		getValue: func(s metadata.TopicSettings) string { return s.Records.Compression.String() },
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			compression, err := metadata.ParseCompression(value)
			alteration.Records.Compression = &compression
			return err
		},
	}
	timestampTypeSetting = topicSetting{
		name: "message.timestamp.type", brokerName: "log.message.timestamp.type", valueType: kmsg.ConfigTypeString,
		getValue: func(s metadata.TopicSettings) string {
			if s.Records.UsesAppendTime {
				return appendTimeName
			}
			return createTimeName
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			if alteration.Records.UsesAppendTime = new(strings.EqualFold(value, appendTimeName)); *alteration.Records.UsesAppendTime || strings.EqualFold(value, createTimeName) {
				return nil
			}
			return errors.New("expected " + createTimeName + " or " + appendTimeName)
		},
	}
	timestampAfterSetting = newTimestampBoundSetting("message.timestamp.after.max.ms",
		func(s metadata.RecordSettings) metadata.Override[int64] { return s.MaxMillisAfter },
		func(change *metadata.RecordChange, bound *metadata.Override[int64]) { change.MaxMillisAfter = bound })
	timestampBeforeSetting = newTimestampBoundSetting("message.timestamp.before.max.ms",
		func(s metadata.RecordSettings) metadata.Override[int64] { return s.MaxMillisBefore },
		func(change *metadata.RecordChange, bound *metadata.Override[int64]) { change.MaxMillisBefore = bound })
)

func newTimestampBoundSetting(
	name string, getBound func(metadata.RecordSettings) metadata.Override[int64], setBound func(*metadata.RecordChange, *metadata.Override[int64]),
) topicSetting {
	return topicSetting{
		name: name, brokerName: "log." + name, valueType: kmsg.ConfigTypeLong,
		getValue: func(s metadata.TopicSettings) string {
			if bound := getBound(s.Records); bound.IsSet {
				return strconv.FormatInt(bound.Value, 10)
			}
			return strconv.FormatInt(math.MaxInt64, 10)
		},
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			millis, err := parseInteger(value, 0, math.MaxInt64)
			setBound(&alteration.Records, newOverride(millis, math.MaxInt64))
			return err
		},
	}
}
