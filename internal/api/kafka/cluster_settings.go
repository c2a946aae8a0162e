package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// Kafka's tools change the settings of the cluster as the defaults of all brokers. Beside these, each topicSetting has a brokerName.
const (
	autoCreationName   = "auto.create.topics.enable"
	replicaCountName   = "default.replication.factor"
	partitionCountName = "num.partitions"
)

// describeClusterSettings marks the settings that were changed as dynamic.
func describeClusterSettings(view *metadata.View) (entries []configEntry) {
	addEntry := func(name string, valueType kmsg.ConfigType, value any, isStored, isDynamic bool) {
		source := kmsg.ConfigSourceDefaultConfig
		if isDynamic {
			source = kmsg.ConfigSourceDynamicDefaultBrokerConfig
		}
		entries = append(entries, newReadOnlyEntry(name, valueType, value, source))
		entries[len(entries)-1].ReadOnly = !isStored
	}
	defaults := view.Settings.TopicDefaults
	settings := view.ApplyDefaults(defaults.Settings)
	addEntry(autoCreationName, kmsg.ConfigTypeBoolean, view.AutoCreatesTopics(), true, view.Settings.AutoCreation.IsSet)
	addEntry(replicaCountName, kmsg.ConfigTypeInt, settings.ReplicaCount, true, defaults.Settings.ReplicaCount != 0)
	addEntry(partitionCountName, kmsg.ConfigTypeInt, defaults.GetPartitionCount(), true, defaults.PartitionCount != 0)
	for _, setting := range topicSettings {
		isDynamic := setting.isDynamic(settings) && (setting.name != "retention.ms" || settings.RetentionTime != 0)
		addEntry(setting.brokerName, setting.valueType, setting.getValue(settings), setting.isStored(), isDynamic)
	}
	return entries
}

// updateClusterSettings serves an update of the broker with the empty name.
func (s *Server) updateClusterSettings(ctx context.Context, topics topicCatalog, update *resourceUpdate, validateOnly bool) refusal {
	if topics.syncRefusal.code != 0 {
		return topics.syncRefusal
	}
	change, err := parseClusterChanges(topics.view, update)
	if err = cmp.Or(err, topics.view.ValidateSettingsChange(change)); err != nil {
		return newRefusal(kerr.InvalidConfig, "%.400s", err.Error())
	}
	if !validateOnly {
		_, err = s.submitRequest(ctx, controller.Request{ChangeSettings: change})
	}
	if errors.Is(err, metadata.ErrInvalidSetting) {
		return translateError(err, nil, kerr.InvalidConfig)
	}
	return translateControllerError(err)
}

func parseClusterChanges(view *metadata.View, update *resourceUpdate) (*metadata.ChangeSettings, error) {
	change := &metadata.ChangeSettings{TopicDefaults: &metadata.AlterTopic{}}
	if update.resetsOthers {
		change.AutoCreation, change.TopicDefaults = new(metadata.Override[bool]), newReset()
		change.TopicDefaults.PartitionCount, change.TopicDefaults.ReplicaCount = new(int), new(int)
	}
	var topicChanges []settingChange
	for _, entry := range update.changes {
		name := normalizeSettingName(entry.name)
		if index := slices.IndexFunc(topicSettings, func(setting topicSetting) bool { return setting.brokerName == name }); index >= 0 {
			entry.name = topicSettings[index].name
			topicChanges = append(topicChanges, entry)
		} else if err := storeClusterSetting(change, name, entry); err != nil {
			return change, fmt.Errorf("%.64q: %w", name, err)
		}
	}
	current := view.ApplyDefaults(view.Settings.TopicDefaults.ApplyChanges(change.TopicDefaults).Settings)
	return change, parseChanges(view, change.TopicDefaults, current, topicChanges)
}

func storeClusterSetting(change *metadata.ChangeSettings, name string, entry settingChange) error {
	isReset, value := entry.operation == kmsg.IncrementalAlterConfigOpDelete, strings.TrimSpace(decodeNullable(entry.value))
	parseCount := func(maximum int64) (*int, error) {
		if isReset {
			return new(0), nil
		}
		count, err := parseInteger(value, 1, maximum)
		return new(int(count)), err
	}
	var err error
	switch {
	case !isReset && entry.operation != kmsg.IncrementalAlterConfigOpSet:
		err = fmt.Errorf("operation %v applies only to lists", entry.operation)
	case name == partitionCountName:
		change.TopicDefaults.PartitionCount, err = parseCount(metadata.MaxPartitionCount)
	case name == replicaCountName:
		change.TopicDefaults.ReplicaCount, err = parseCount(metadata.MaxReplicaCount)
	case name != autoCreationName:
		err = errors.New("churnlog can alter only " + autoCreationName + " and the defaults of topics")
	case isReset:
		change.AutoCreation = new(metadata.Override[bool])
	default:
		isEnabled, parseErr := strconv.ParseBool(strings.ToLower(value))
		if change.AutoCreation = new(metadata.NewOverride(isEnabled)); parseErr != nil {
			err = errors.New("expected true or false")
		}
	}
	return err
}
