package kafka

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/metadata"
)

// Kafka's names for the fields of metadata.TopicSettings.
const (
	retentionTimeName  = "retention.ms"
	retentionBytesName = "retention.bytes"
	maxBatchBytesName  = "max.message.bytes"
)

// fixedSettings are accepted only with the value that describes every topic.
var fixedSettings = map[string]string{
	"cleanup.policy":                 "delete",
	"compression.type":               "producer",
	"message.timestamp.type":         "CreateTime",
	"unclean.leader.election.enable": "false",
}

// applySetting stores one Kafka topic configuration entry in settings. An entry that
// would have no effect is an error.
func applySetting(settings *metadata.TopicSettings, name, value string) (err error) {
	name, value = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(value)
	fixedValue, isFixed := fixedSettings[name]
	switch {
	case name == retentionTimeName:
		settings.RetentionTime, err = parseRetentionTime(value)
	case name == retentionBytesName:
		settings.RetentionBytes, err = parseRetentionLimit(name, value)
	case name == maxBatchBytesName:
		if settings.MaxBatchBytes, err = strconv.Atoi(value); err != nil || settings.MaxBatchBytes <= 0 {
			err = fmt.Errorf("%s is %.64q: expected a positive integer", name, value)
		}
	case name == "cleanup.policy" && strings.Contains(strings.ToLower(value), "compact"):
		err = fmt.Errorf("%s is %.64q: churnlog does not support compacted topics", name, value)
	case !isFixed:
		err = fmt.Errorf("churnlog does not support the topic setting %.64q", name)
	case !strings.EqualFold(value, fixedValue):
		err = fmt.Errorf("%s is %.64q: churnlog supports only %q", name, value, fixedValue)
	}
	return err
}

// parseRetentionLimit converts from Kafka, where -1 is unlimited, to TopicSettings,
// where 0 is unlimited and 1 is the lowest limit.
func parseRetentionLimit(name, value string) (int64, error) {
	switch limit, err := strconv.ParseInt(value, 10, 64); {
	case err != nil || limit < -1:
		return 0, fmt.Errorf("%s is %.64q: expected a non-negative integer or -1", name, value)
	case limit == -1:
		return 0, nil
	default:
		return max(limit, 1), nil
	}
}

func parseRetentionTime(value string) (time.Duration, error) {
	millis, err := parseRetentionLimit(retentionTimeName, value)
	if millis > math.MaxInt64/int64(time.Millisecond) { // over 292 years
		return 0, err
	}
	return time.Duration(millis) * time.Millisecond, err
}

func describeSettings(settings metadata.TopicSettings) []kmsg.CreateTopicsResponseTopicConfig {
	describeLimit := func(name string, limit int64) kmsg.CreateTopicsResponseTopicConfig {
		if limit == 0 {
			limit = -1
		}
		return kmsg.CreateTopicsResponseTopicConfig{
			Name: name, Value: new(strconv.FormatInt(limit, 10)), Source: int8(kmsg.ConfigSourceDynamicTopicConfig),
		}
	}
	return []kmsg.CreateTopicsResponseTopicConfig{
		describeLimit(maxBatchBytesName, int64(settings.MaxBatchBytes)),
		describeLimit(retentionBytesName, settings.RetentionBytes),
		describeLimit(retentionTimeName, settings.RetentionTime.Milliseconds()),
	}
}
