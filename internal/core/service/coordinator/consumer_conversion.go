package coordinator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// This file translates between the members of the classic protocol and those of package consumergroup.

// newClassicJoin returns false unless the metadata of protocol is a subscription.
func newClassicJoin(settings *MemberSettings, protocol Protocol) (join *consumergroup.ClassicJoin, isValid bool) {
	join = &consumergroup.ClassicJoin{Client: consumergroup.Client{
		ID: settings.ClientID, Host: settings.ClientHost, SessionTimeout: settings.SessionTimeout, RebalanceTimeout: settings.RebalanceTimeout, ClassicProtocol: protocol.Name,
	}}
	if protocol.Name == consumergroup.AssignorRange { // its application may rely on equal indexes
		join.Subscription.Assignor = protocol.Name
	}
	var reader protocolReader
	if !reader.visitTopics(protocol.Metadata, func(topic []byte) { join.Subscription.Topics = append(join.Subscription.Topics, string(topic)) }) || protocol.Name == "" {
		return nil, false
	}
	if reader.NullableBytes(); reader.version >= minOwnedPartitionsVersion {
		reader.visitTopicArray(func(topic []byte) { // kafka-go omits the array in any version
			name := string(topic)
			reader.visitPartitions(func(index int32) {
				join.Owned = append(join.Owned, consumergroup.NamedPartition{Topic: name, Partition: index})
			})
		})
	}
	return join, !reader.isOverLimit
}

func encodeSubscription(topicNames []string) []byte {
	return (&kmsg.ConsumerMemberMetadata{Topics: topicNames, UserData: []byte{}}).AppendTo(nil)
}

// encodeAssignment omits the topics to which no member subscribes, whose partitions m is about to lose.
func encodeAssignment(consumers *consumergroup.Group, m *consumergroup.Member) []byte {
	assignment := kmsg.ConsumerMemberAssignment{UserData: []byte{}}
	for topicID, indexes := range consumergroup.IterateTopics(m.Assigned) {
		if name := consumers.FindTopicName(topicID); name != "" {
			assignment.Topics = append(assignment.Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: name, Partitions: indexes})
		}
	}
	return assignment.AppendTo(nil)
}

// hasUserData reports whether a valid assignment has bytes that only its assignor can produce, as in Kafka Streams.
func hasUserData(assignment []byte) bool {
	var reader protocolReader
	reader.visitTopics(assignment, func([]byte) { reader.visitPartitions(func(int32) {}) })
	return len(reader.NullableBytes()) > 0
}

// convertMembers returns the group of the consumer protocol that continues the classic members of g. view must have every
// topic that they consume. It fails with ErrPending during their rebalance.
func (g *group) convertMembers(view *metadata.View) (*consumergroup.Group, error) {
	if g.ProtocolType != ConsumerProtocolType {
		return nil, fmt.Errorf("%w: its classic members have the protocol type %q", ErrOtherGroupType, g.ProtocolType)
	}
	if g.State != StateStable {
		return nil, errClassicRebalance
	}
	topics := map[identity.Token]consumergroup.Topic{}
	resolve := func(resolved []consumergroup.Partition, named consumergroup.NamedPartition) []consumergroup.Partition {
		topic, _ := view.GetTopic(named.Topic)
		if topic.IsInternal() || named.Partition < 0 || int(named.Partition) >= len(topic.Groups) {
			return resolved
		}
		topics[topic.ID] = consumergroup.Topic{ID: topic.ID, Name: topic.Name}
		return append(resolved, consumergroup.Partition{TopicID: topic.ID, Index: named.Partition, ID: topic.Groups[named.Partition]})
	}
	members := make([]consumergroup.Member, len(g.Members))
	for index := range g.Members {
		m := &g.Members[index]
		join, isSubscription := newClassicJoin(&m.Settings, Protocol{Name: g.Protocol, Metadata: m.getMetadata(g.Protocol)})
		assigned, isAssignment := ParseAssignment(m.Assignment)
		if !isSubscription || !isAssignment || hasUserData(m.Assignment) {
			return nil, fmt.Errorf("%w: its classic members use the assignor %q, whose data the server cannot produce", ErrOtherGroupType, g.Protocol)
		}
		converted := consumergroup.Member{ID: m.ID, InstanceID: m.InstanceID, Client: join.Client, Subscription: join.Subscription}
		for _, named := range assigned {
			converted.Assigned = resolve(converted.Assigned, consumergroup.NamedPartition(named))
		}
		for _, named := range join.Owned {
			converted.Revoking = resolve(converted.Revoking, named)
		}
		members[index] = converted
	}
	return consumergroup.ConvertMembers(g.Generation, members, slices.Collect(maps.Values(topics))), nil // it sorts the topics
}
