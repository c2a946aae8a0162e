package kafka

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// configResource is a topic, a broker or something else that has a configuration in Kafka.
type configResource struct {
	kind kmsg.ConfigResourceType
	name string
}

type configEntry = kmsg.DescribeConfigsResponseResourceConfig

func (c *connection) serveDescribeConfigs(current *call, request *kmsg.DescribeConfigsRequest) error {
	ctx, cancel := c.newAdminContext(0)
	defer cancel()
	resourceCounts, hasTopic := make(map[configResource]int), false
	for _, resource := range request.Resources {
		resourceCounts[configResource{resource.ResourceType, resource.ResourceName}]++
		hasTopic = hasTopic || resource.ResourceType == kmsg.ConfigResourceTypeTopic
	}
	// A client that alters what it has described must not start from stale settings.
	topics := topicCatalog{view: c.server.config.Cluster.GetView()}
	if hasTopic && c.handover.GetProfile().AcceptsStaleSettings || !hasTopic && topics.view.Supports(version.TopicDefaults) {
		topics.view, _ = c.server.views.syncView(ctx)
	} else if hasTopic {
		topics = c.server.syncTopics(ctx)
	}
	if c.server.isExiting() {
		return errExiting
	}
	describedTopicCount := 0
	for resource := range resourceCounts {
		if _, refused := topics.findTopic(resource.name); refused.code == 0 {
			describedTopicCount++
		}
	}
	memory, err := c.reserveResponseElements(describedTopicCount * len(topicSettings))
	if err != nil {
		return err
	}
	defer memory.Release()

	response := request.ResponseKind().(*kmsg.DescribeConfigsResponse)
	for _, requested := range request.Resources {
		var entries []configEntry
		resource := configResource{requested.ResourceType, requested.ResourceName}
		refused := current.authorizeConfig(resource)
		switch {
		case refused.code != 0:
		case resourceCounts[resource] > 1:
			refused = duplicateResourceRefusal
		default:
			entries, refused = c.server.describeResource(topics, resource)
		}
		response.Resources = append(response.Resources, kmsg.DescribeConfigsResponseResource{
			ErrorCode: refused.code, ErrorMessage: refused.message,
			ResourceType: requested.ResourceType, ResourceName: requested.ResourceName,
			Configs: selectEntries(entries, requested.ConfigNames, request.IncludeSynonyms),
		})
	}
	return c.output.WriteResponse(current.header, response)
}

func (s *Server) describeResource(topics topicCatalog, resource configResource) ([]configEntry, refusal) {
	switch resource.kind {
	case kmsg.ConfigResourceTypeTopic:
		topic, refused := topics.findTopic(resource.name)
		if refused.code != 0 {
			return nil, refused
		}
		return describeTopicSettings(getSettingsInEffect(topics.view, topic)), refusal{}
	case kmsg.ConfigResourceTypeBroker:
		return s.describeBrokerSettings(topics.view, resource.name)
	default:
		return nil, newRefusal(kerr.InvalidRequest, "churnlog has no settings for resource type %d (%v)", resource.kind, resource.kind)
	}
}

// getSettingsInEffect lowers ReplicaCount, which is a target, until its majority exceeds that of no partition.
func getSettingsInEffect(view *metadata.View, topic metadata.Topic) metadata.TopicSettings {
	settings := topic.Settings
	for _, groupID := range topic.Groups {
		group, _ := view.GetGroup(groupID)
		settings.ReplicaCount = min(settings.ReplicaCount, 2*group.GetQuorumSize()-1)
	}
	return settings
}

// selectEntries keeps the entries that names lists. As in Kafka, no names select all.
func selectEntries(entries []configEntry, names []string, includesSynonyms bool) []configEntry {
	isSelected := make(map[string]bool)
	for _, name := range names {
		isSelected[normalizeSettingName(name)] = true
	}
	entries = slices.DeleteFunc(entries, func(entry configEntry) bool { return len(names) > 0 && !isSelected[entry.Name] })
	if includesSynonyms {
		for index, entry := range entries {
			entries[index].ConfigSynonyms = []kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{
				{Name: entry.Name, Value: entry.Value, Source: entry.Source},
			}
		}
	}
	return entries
}

func newReadOnlyEntry(name string, valueType kmsg.ConfigType, value any, source kmsg.ConfigSource) configEntry {
	return configEntry{
		Name: name, ConfigType: valueType, Value: new(fmt.Sprint(value)), ReadOnly: true,
		Source: source, IsDefault: source == kmsg.ConfigSourceDefaultConfig,
	}
}

// describeTopicSettings marks only changed settings as dynamic, because tools list
// those as the topic's own configuration and send them back in AlterConfigs.
func describeTopicSettings(settings metadata.TopicSettings) []configEntry {
	entries := make([]configEntry, len(topicSettings))
	for index, setting := range topicSettings {
		value, source := setting.getValue(settings), kmsg.ConfigSourceDefaultConfig
		if setting.isDynamic(settings) {
			source = kmsg.ConfigSourceDynamicTopicConfig
		}
		entries[index] = newReadOnlyEntry(setting.name, setting.valueType, value, source)
		entries[index].ReadOnly = !setting.isStored()
	}
	return entries
}

// describeBrokerSettings answers only for this node, as Kafka does. An empty name asks
// for the dynamic settings of all brokers.
func (s *Server) describeBrokerSettings(view *metadata.View, name string) ([]configEntry, refusal) {
	if name == "" {
		return slices.DeleteFunc(describeClusterSettings(view), func(entry configEntry) bool { return entry.IsDefault }), refusal{}
	}
	node, isMember := view.GetNode(s.config.Cluster.GetNodeID())
	if !isMember || name != strconv.Itoa(int(node.BrokerID)) {
		return nil, newRefusal(kerr.InvalidRequest, "broker %.64q is not the broker that received the request", name)
	}
	const static, fixed = kmsg.ConfigSourceStaticBrokerConfig, kmsg.ConfigSourceDefaultConfig
	entries := []configEntry{
		newReadOnlyEntry("broker.id", kmsg.ConfigTypeInt, name, static),
		newReadOnlyEntry("broker.rack", kmsg.ConfigTypeString, node.Zone, static),
		newReadOnlyEntry("connections.max.idle.ms", kmsg.ConfigTypeLong, s.config.IdleTimeout.Milliseconds(), fixed),
		newReadOnlyEntry("delete.topic.enable", kmsg.ConfigTypeBoolean, true, fixed),
		newReadOnlyEntry("log.dirs", kmsg.ConfigTypeString, s.config.DataDirectory, static),
		newReadOnlyEntry("max.connections", kmsg.ConfigTypeInt, s.config.MaxConnectionCount, fixed),
		newReadOnlyEntry("socket.request.max.bytes", kmsg.ConfigTypeInt, maxRequestBytes, fixed),
	}
	return append(entries, describeClusterSettings(view)...), refusal{}
}
