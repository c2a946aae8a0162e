package kafka

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// The elements of topicSettings for remote storage. They have no feature, because every cluster version
// accepts their defaults, which are stored as zero. parseChanges refuses the other values.
var (
	localRetentionBytesSetting = newLocalRetentionSetting("local.retention.bytes", metadata.RemoteSettings.GetLocalRetentionBytes,
		func(change *metadata.RemoteChange) **int64 { return &change.LocalRetentionBytes })
	localRetentionMillisSetting = newLocalRetentionSetting("local.retention.ms", metadata.RemoteSettings.GetLocalRetentionMillis,
		func(change *metadata.RemoteChange) **int64 { return &change.LocalRetentionMillis })

	uploadPauseSetting = topicSetting{
		name: "remote.log.copy.disable", brokerName: "remote.log.copy.disable", valueType: kmsg.ConfigTypeBoolean,
		getValue: func(s metadata.TopicSettings) string { return strconv.FormatBool(s.Remote.IsUploadPaused) },
		storeValue: func(alteration *metadata.AlterTopic, value string) (err error) {
			alteration.Remote.IsUploadPaused, err = parseBoolean(value)
			return err
		},
		resetValue: func(alteration *metadata.AlterTopic) { alteration.Remote.IsUploadPaused = new(false) },
	}

	// A reset of remoteStorageSetting keeps its value, which cannot be reverted, and which the cluster's default may have set.
	remoteStorageSetting = topicSetting{
		name: "remote.storage.enable", brokerName: "remote.log.storage.system.enable", valueType: kmsg.ConfigTypeBoolean,
		getValue: func(s metadata.TopicSettings) string { return strconv.FormatBool(s.Remote.IsEnabled) },
		storeValue: func(alteration *metadata.AlterTopic, value string) (err error) {
			alteration.Remote.IsEnabled, err = parseBoolean(value)
			return err
		},
		resetValue: func(*metadata.AlterTopic) {},
	}
)

func newLocalRetentionSetting(name string, getLimit func(metadata.RemoteSettings) int64, getField func(*metadata.RemoteChange) **int64) topicSetting {
	return topicSetting{
		name: name, brokerName: "log." + name, valueType: kmsg.ConfigTypeLong,
		getValue: func(s metadata.TopicSettings) string { return strconv.FormatInt(getLimit(s.Remote), 10) },
		storeValue: func(alteration *metadata.AlterTopic, value string) error {
			limit, err := parseInteger(value, metadata.MinLocalRetention, math.MaxInt64)
			switch limit {
			case 0:
				limit = 1
			case getLimit(metadata.RemoteSettings{}):
				limit = 0
			}
			*getField(&alteration.Remote) = &limit
			return err
		},
		resetValue: func(alteration *metadata.AlterTopic) { *getField(&alteration.Remote) = new(int64) },
	}
}

func parseBoolean(value string) (*bool, error) {
	if isTrue := strings.EqualFold(value, "true"); isTrue || strings.EqualFold(value, "false") {
		return &isTrue, nil
	}
	return nil, errors.New("expected true or false")
}
