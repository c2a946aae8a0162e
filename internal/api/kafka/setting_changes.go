package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// settingChange is one configuration entry of a request.
type settingChange struct {
	name      string
	value     *string
	operation kmsg.IncrementalAlterConfigOp
}

// newAssignment returns the change for an entry of CreateTopics or AlterConfigs, where a
// null value selects the default.
func newAssignment(name string, value *string) settingChange {
	if value == nil {
		return settingChange{name: name, operation: kmsg.IncrementalAlterConfigOpDelete}
	}
	return settingChange{name: name, value: value, operation: kmsg.IncrementalAlterConfigOpSet}
}

func normalizeSettingName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// kafkaSettingNames are topic settings of Apache Kafka up to 4.4 that topicSettings may lack.
var kafkaSettingNames = strings.Fields(`
	compression.gzip.level compression.lz4.level compression.zstd.level errors.deadletterqueue.group.enable
	follower.replication.throttled.replicas internal.segment.bytes
	leader.replication.throttled.replicas
	max.decompressed.message.bytes message.downconversion.enable message.format.version
	remote.copy.lag.bytes remote.copy.lag.ms
	remote.log.delete.on.disable`)

// vendorSettingPrefixes start the topic settings that other servers of the Kafka protocol add.
var vendorSettingPrefixes = []string{"confluent.", "redpanda."}

// isKafkaSetting tells a setting of another server from a misspelled name. MirrorMaker 2 resets every
// setting that the source topic does not override, in the same request as the values that it copies.
func isKafkaSetting(name string) bool {
	return slices.Contains(kafkaSettingNames, name) ||
		slices.ContainsFunc(vendorSettingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// parseChanges adds changes to alteration, which concerns a topic with the settings
// current. It fails for any change that the topic would not honor.
func parseChanges(view *metadata.View, alteration *metadata.AlterTopic, current metadata.TopicSettings, changes []settingChange) error {
	values, err := resolveChanges(changes, current)
	if err != nil {
		return err
	}
	for _, setting := range topicSettings {
		value, isNamed := values[setting.name]
		switch {
		case !view.Supports(setting.feature):
			if value != nil { // a reset needs no change, because no topic has the setting yet
				err = view.ClusterVersion.CheckSupport(setting.feature)
			}
		case value == nil && isNamed && setting.resetValue != nil:
			setting.resetValue(alteration)
		case value != nil && setting.isStored():
			err = setting.storeValue(alteration, *value)
		}
		if err != nil {
			return fmt.Errorf("%s is %.64q: %w", setting.name, *value, err)
		}
	}
	// The checks depend on all stored values.
	for _, setting := range topicSettings {
		if value := values[setting.name]; value != nil && setting.checkValue != nil {
			if err := setting.checkValue(alteration.MergeSettings(current), *value); err != nil {
				return fmt.Errorf("%s is %.64q: %w", setting.name, *value, err)
			}
		}
	}
	return cmp.Or(view.CheckRemoteSupport(alteration.Remote), view.ValidateRecordSettings(alteration.MergeSettings(current).Records))
}

// resolveChanges returns the requested values by setting name.
func resolveChanges(changes []settingChange, current metadata.TopicSettings) (map[string]*string, error) {
	values := make(map[string]*string)
	for _, change := range changes {
		name := normalizeSettingName(change.name)
		index := slices.IndexFunc(topicSettings, func(setting topicSetting) bool { return setting.name == name })
		if index < 0 && change.operation == kmsg.IncrementalAlterConfigOpDelete && isKafkaSetting(name) {
			continue // no topic has it
		}
		if index < 0 {
			return nil, fmt.Errorf("churnlog does not support the topic setting %.64q", name)
		}
		if _, isRepeated := values[name]; isRepeated {
			return nil, fmt.Errorf("the request names the topic setting %q more than once", name)
		}
		var err error
		if values[name], err = change.resolveValue(&topicSettings[index], current); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return values, nil
}

// resolveValue returns the value that c requests for setting, or nil if it requests none.
func (c settingChange) resolveValue(setting *topicSetting, current metadata.TopicSettings) (*string, error) {
	switch isReset := c.operation == kmsg.IncrementalAlterConfigOpDelete; {
	case isReset && setting.isStored() && setting.resetValue == nil:
		return new(setting.getStoredDefault()), nil
	case isReset:
		return nil, nil
	case c.value == nil:
		return nil, errors.New("the value is null")
	}
	value, isList := strings.TrimSpace(*c.value), setting.valueType == kmsg.ConfigTypeList
	switch {
	case c.operation == kmsg.IncrementalAlterConfigOpSet:
		return &value, nil
	case isList && (c.operation == kmsg.IncrementalAlterConfigOpAppend || c.operation == kmsg.IncrementalAlterConfigOpSubtract):
		edited, err := editList(setting.getValue(current), value, c.operation)
		return &edited, err
	default:
		return nil, fmt.Errorf("operation %d (%v) does not apply to a value of type %v", c.operation, c.operation, setting.valueType)
	}
}
