package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func (s *coordinatorService) callCoordinator(ctx context.Context, request coordinator.Request) (coordinator.Response, error) {
	return sched.Await(ctx, s.Loop, func(done func(coordinator.Response, error)) { s.Core.Groups.Execute(request, done) })
}

func (s *coordinatorService) listConsumerGroups(request *http.Request) (ConsumerGroupList, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return ConsumerGroupList{}, err
	}
	summaries := []ConsumerGroupSummary{}
	for _, shardID := range coordinator.ListShards(view) {
		response, err := s.callCoordinator(request.Context(), coordinator.Request{List: &coordinator.List{ShardID: shardID}})
		if err != nil {
			return ConsumerGroupList{}, err
		}
		for _, group := range response.Groups {
			if getCaller(request).mayList(access.DescribeGroup, group.Name) {
				summaries = append(summaries, summarizeConsumerGroup(group))
			}
		}
	}
	slices.SortFunc(summaries, func(a, b ConsumerGroupSummary) int { return cmp.Compare(a.Name, b.Name) })
	return ConsumerGroupList{ConsumerGroups: summaries}, nil
}

func summarizeConsumerGroup(group coordinator.Summary) ConsumerGroupSummary {
	return ConsumerGroupSummary{
		Name: group.Name, Type: group.GetType(), State: group.State.String(), Generation: group.Generation,
		ProtocolType: group.ProtocolType, Protocol: group.Protocol, MemberCount: group.MemberCount,
	}
}

func (s *coordinatorService) deleteConsumerGroup(request *http.Request) (struct{}, error) {
	name := request.PathValue("name")
	_, err := commitChange(s.backend, request, func(isAbandoned func() bool, done func(coordinator.Response, error)) {
		s.Core.Groups.Execute(coordinator.Request{Group: name, Delete: &coordinator.Delete{}, IsAbandoned: isAbandoned}, done)
	}, "consumer_group", name)
	return struct{}{}, err
}

func (s *coordinatorService) getConsumerGroup(request *http.Request) (ConsumerGroup, error) {
	group, err := s.loadConsumerGroup(request.Context(), request.PathValue("name"))
	if err != nil {
		return ConsumerGroup{}, err
	}
	group.Partitions = slices.DeleteFunc(group.Partitions, func(partition ConsumerGroupPartition) bool {
		return !getCaller(request).mayList(access.DescribeTopic, partition.Topic)
	})
	groups := []ConsumerGroup{group}
	err = s.measureLags(request.Context(), groups)
	return groups[0], err
}

// loadConsumerGroup returns a group without its high watermarks and lags.
func (s *coordinatorService) loadConsumerGroup(ctx context.Context, name string) (ConsumerGroup, error) {
	described, err := s.callCoordinator(ctx, coordinator.Request{Group: name, Describe: &coordinator.Describe{}})
	if err != nil {
		return ConsumerGroup{}, err
	}
	fetched, err := s.callCoordinator(ctx, coordinator.Request{Group: name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
	if err != nil {
		return ConsumerGroup{}, err
	}
	view, err := s.syncView(ctx)
	if err != nil {
		return ConsumerGroup{}, err
	}
	offsets, err := coordinator.NameOffsets(view, fetched.Offsets)
	if err != nil {
		return ConsumerGroup{}, err
	}
	return describeConsumerGroup(view, &described, offsets), nil
}

func describeConsumerGroup(view *metadata.View, described *coordinator.Response, offsets map[coordinator.TopicPartition]coordinator.Offset) ConsumerGroup {
	group := ConsumerGroup{
		ConsumerGroupSummary: summarizeConsumerGroup(described.Group), Members: []ConsumerGroupMember{}, Partitions: []ConsumerGroupPartition{},
	}
	partitions := map[coordinator.TopicPartition]ConsumerGroupPartition{}
	for name := range collectConsumedTopics(view, described, offsets) {
		if topic, _ := view.GetTopic(name); !topic.IsInternal() && !topic.IsDeleting {
			for index := range topic.Groups {
				partitions[coordinator.TopicPartition{Topic: name, Partition: int32(index)}] = ConsumerGroupPartition{}
			}
		}
	}
	for key, offset := range offsets {
		partitions[key] = ConsumerGroupPartition{CommittedOffset: &offset.Offset}
	}
	for _, member := range described.Members {
		var assigned []coordinator.TopicPartition
		if group.ProtocolType == coordinator.ConsumerProtocolType {
			assigned, _ = coordinator.ParseAssignment(member.Assignment) // an invalid one assigns nothing
		}
		for _, key := range assigned {
			if findPartitionID(view, key) != 0 { // any member can name any number of others
				partitions[key] = ConsumerGroupPartition{MemberID: member.ID, CommittedOffset: partitions[key].CommittedOffset}
			}
		}
		group.Members = append(group.Members, ConsumerGroupMember{
			MemberID: member.ID, InstanceID: member.InstanceID, ClientID: member.ClientID, ClientHost: member.ClientHost, PartitionCount: len(assigned),
		})
	}
	for _, key := range slices.SortedFunc(maps.Keys(partitions), coordinator.TopicPartition.Compare) {
		partition := partitions[key]
		partition.Topic, partition.Partition = key.Topic, key.Partition
		group.Partitions = append(group.Partitions, partition)
	}
	return group
}

// collectConsumedTopics returns the names of the topics in which a group has an offset, or to which a member subscribes.
func collectConsumedTopics(view *metadata.View, described *coordinator.Response, offsets map[coordinator.TopicPartition]coordinator.Offset) map[string]bool {
	isConsumed := map[string]bool{}
	for key := range offsets {
		isConsumed[key.Topic] = true
	}
	if described.Group.ProtocolType != coordinator.ConsumerProtocolType {
		return isConsumed
	}
	for _, member := range described.Members {
		names, _ := coordinator.ParseSubscription(member.Metadata) // an invalid one names no topic
		for _, name := range names {
			if _, exists := view.GetTopic(name); exists {
				isConsumed[name] = true
			}
		}
	}
	return isConsumed
}

// measureLags sets the high watermarks and lags of groups from loadConsumerGroup, which has
// updated the view. It reads each partition once.
func (s *coordinatorService) measureLags(ctx context.Context, groups []ConsumerGroup) error {
	reads, readIndexes := planOffsetReads(s.Core.Agent.GetView(), groups)
	if len(reads) == 0 {
		return nil
	}
	_, err := sched.Await(ctx, s.Loop, func(done func(struct{}, error)) { s.Core.Router.Read(reads, func() { done(struct{}{}, nil) }) })
	if err != nil {
		return err
	}
	for groupIndex := range groups {
		group := &groups[groupIndex]
		for index := range group.Partitions {
			partition := &group.Partitions[index]
			if readIndex, exists := readIndexes[partition.getKey()]; exists && reads[readIndex].Err == nil {
				offsets := reads[readIndex].Offsets
				lag := max(offsets.End-max(dereferenceOrZero(partition.CommittedOffset), offsets.Start), 0)
				partition.HighWatermark, partition.Lag = &offsets.End, &lag
				group.Lag += lag
			}
		}
	}
	return nil
}

// planOffsetReads returns one read for each existing partition of groups, and its index.
func planOffsetReads(view *metadata.View, groups []ConsumerGroup) ([]forward.Read, map[coordinator.TopicPartition]int) {
	var reads []forward.Read
	indexes := map[coordinator.TopicPartition]int{}
	for _, group := range groups {
		for _, partition := range group.Partitions {
			if _, isPlanned := indexes[partition.getKey()]; isPlanned {
				continue
			}
			if groupID := findPartitionID(view, partition.getKey()); groupID != 0 {
				indexes[partition.getKey()] = len(reads)
				reads = append(reads, forward.Read{Query: forward.Query{GroupID: groupID}})
			}
		}
	}
	return reads, indexes
}

// findPartitionID returns 0 unless view has the partition, in a topic that is not internal.
func findPartitionID(view *metadata.View, key coordinator.TopicPartition) identity.GroupID {
	if topic, _ := view.GetTopic(key.Topic); !topic.IsInternal() && 0 <= key.Partition && int(key.Partition) < len(topic.Groups) {
		return topic.Groups[key.Partition]
	}
	return 0
}

func (p *ConsumerGroupPartition) getKey() coordinator.TopicPartition {
	return coordinator.TopicPartition{Topic: p.Topic, Partition: p.Partition}
}
