package kafka

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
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

// parseChanges adds changes to alteration, which concerns a topic with the settings
// current. It fails for any change that the topic would not honor.
func parseChanges(view *metadata.View, alteration *metadata.AlterTopic, current metadata.TopicSettings, changes []settingChange) error {
	values, err := resolveChanges(changes)
	if err != nil {
		return err
	}
	// All values are stored first, because the checks depend on them.
	for _, isStoring := range []bool{true, false} {
		for _, setting := range topicSettings {
			value, isNamed := values[setting.name]
			switch {
			case value == nil && isNamed && setting.resetValue != nil:
				setting.resetValue(alteration)
			case value == nil:
			case isStoring && setting.isStored():
				err = setting.storeValue(alteration, *value)
			case !isStoring && setting.checkValue != nil:
				err = setting.checkValue(alteration.MergeSettings(current), *value)
			}
			if err != nil {
				return fmt.Errorf("%s is %.64q: %w", setting.name, *value, err)
			}
		}
		if view.ClusterVersion < version.V3 {
			alteration.MinQuorumSize, alteration.SegmentMillis = nil, nil
		}
	}
	return nil
}

// resolveChanges returns the requested values by setting name.
func resolveChanges(changes []settingChange) (map[string]*string, error) {
	values := make(map[string]*string)
	for _, change := range changes {
		name := normalizeSettingName(change.name)
		index := slices.IndexFunc(topicSettings, func(setting topicSetting) bool { return setting.name == name })
		if index < 0 && change.operation == kmsg.IncrementalAlterConfigOpDelete {
			continue // no topic has it
		}
		if index < 0 {
			return nil, fmt.Errorf("churnlog does not support the topic setting %.64q", name)
		}
		if _, isRepeated := values[name]; isRepeated {
			return nil, fmt.Errorf("the request names the topic setting %q more than once", name)
		}
		var err error
		if values[name], err = change.resolveValue(&topicSettings[index]); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return values, nil
}

// resolveValue returns the value that c requests for setting, or nil if it requests none.
func (c settingChange) resolveValue(setting *topicSetting) (*string, error) {
	switch isReset := c.operation == kmsg.IncrementalAlterConfigOpDelete; {
	case isReset && setting.isStored() && setting.resetValue == nil:
		return new(setting.getStoredDefault()), nil
	case isReset:
		return nil, nil
	case c.value == nil:
		return nil, errors.New("the value is null")
	}
	// The only list has one fixed element, so appending to it has the outcome of setting it.
	value, isList := strings.TrimSpace(*c.value), setting.valueType == kmsg.ConfigTypeList
	switch {
	case c.operation == kmsg.IncrementalAlterConfigOpSet, c.operation == kmsg.IncrementalAlterConfigOpAppend && isList:
		return &value, nil
	case c.operation == kmsg.IncrementalAlterConfigOpSubtract && isList:
		if element := setting.getValue(metadata.TopicSettings{}); strings.Contains(strings.ToLower(value), element) {
			return nil, fmt.Errorf("the element %q cannot be subtracted", element)
		}
		return nil, nil
	default:
		return nil, fmt.Errorf("operation %d (%v) does not apply to a value of type %v", c.operation, c.operation, setting.valueType)
	}
}
