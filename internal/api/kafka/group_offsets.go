package kafka

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// partitionResolver translates between the names of partitions and the IDs under which
// their offsets are stored.
type partitionResolver struct {
	view *metadata.View
	// isCurrent means that view includes every change that was committed before the request.
	isCurrent bool
	// isSynced means that the controller was asked for view, even if it did not answer.
	isSynced bool
	// err is metadata.ErrStale if the request needs a more recent view.
	err error
}

// findID returns 0 for an unknown partition, and for one that exists but whose ID may still change. Neither has an offset.
func (r *partitionResolver) findID(topicName string, partitionIndex int32) (partitionID identity.GroupID, exists bool) {
	topic, ok := topicKey{name: topicName}.findServedTopic(r.view)
	exists = ok && 0 <= partitionIndex && int(partitionIndex) < len(topic.Groups)
	if exists && isGroupUsable(r.view, topic.Groups[partitionIndex]) {
		return topic.Groups[partitionIndex], true
	}
	if !r.isCurrent {
		r.err = metadata.ErrStale
	}
	return 0, exists
}

func (g *groupCall) syncResolver() *partitionResolver {
	view, isCurrent := g.server.views.syncView(g.closeContext)
	return &partitionResolver{view: view, isCurrent: isCurrent, isSynced: true}
}

// executeResolved executes a request whose partition IDs come from resolver.
func (g *groupCall) executeResolved(resolver *partitionResolver, request coordinator.Request) (coordinator.Response, error) {
	if err := cmp.Or(g.authorizeGroup(request.Group), resolver.err); err != nil {
		return coordinator.Response{}, err
	}
	if g.handover.GetProfile().FailsAfterCoordinatorExit && request.Sender.MemberID == "" && !g.handover.Member.SendsHeartbeats() {
		// Without heartbeats, nothing else redirects it, and it fails a request whose coordinator has exited.
		if g.server.isAboutToExit() && g.server.mustRedirectMembers(request.Group) {
			return coordinator.Response{}, errExiting
		}
		g.delayExit(heartbeatWaitTime)
	}
	request.ViewVersion = resolver.view.Version
	return g.executeRequest(request)
}

func (g *groupCall) commitOffsets(request *kmsg.OffsetCommitRequest) kmsg.Response {
	response := g.executeCommit(request, nil)
	g.handover.Member.RecordCommit(time.Now())
	return response
}

// transactionFinder returns the transaction of a commit, whose group and topics are authorized.
type transactionFinder func() (*participant.Transaction, error)

// executeCommit consults the controller only if the local view proves to be insufficient. findTransaction may be nil.
func (g *groupCall) executeCommit(request *kmsg.OffsetCommitRequest, findTransaction transactionFinder, overrides ...errorMapping) *kmsg.OffsetCommitResponse {
	response, err := g.tryCommit(request, &partitionResolver{view: g.server.config.Cluster.GetView()}, findTransaction)
	if errors.Is(err, metadata.ErrStale) {
		response, err = g.tryCommit(request, g.syncResolver(), findTransaction)
	}
	staleEpoch := errorMapping{consumergroup.ErrStaleEpoch, kerr.StaleMemberEpoch}
	if findTransaction != nil { // producers do not know that code
		staleEpoch.kind = kerr.IllegalGeneration
	}
	code := g.reportError(err, append(overrides, staleEpoch, errorMapping{coordinator.ErrLimitExceeded, kerr.InvalidCommitOffsetSize})...)
	for _, topic := range response.Topics {
		for index := range topic.Partitions {
			topic.Partitions[index].ErrorCode = cmp.Or(code, topic.Partitions[index].ErrorCode)
		}
	}
	return response
}

// tryCommit returns the errors of single partitions in the response, and that of the whole commit.
func (g *groupCall) tryCommit(request *kmsg.OffsetCommitRequest, resolver *partitionResolver, findTransaction transactionFinder) (*kmsg.OffsetCommitResponse, error) {
	response, commit := &kmsg.OffsetCommitResponse{}, &coordinator.CommitOffsets{}
	for _, topic := range request.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		denied := g.call.authorizePermission(access.ReadTopic, topic.Topic)
		for index, requested := range topic.Partitions {
			if results[index].Partition, results[index].ErrorCode = requested.Partition, denied.code; denied.code != 0 {
				continue
			}
			partitionID, exists := resolver.findID(topic.Topic, requested.Partition)
			offset := coordinator.Offset{
				PartitionID: partitionID, Offset: requested.Offset, LeaderEpoch: requested.LeaderEpoch, Metadata: decodeNullable(requested.Metadata),
			}
			if offset.Offset < 0 && !resolver.isSynced { // the view may lack the recovery that has caused this commit
				resolver.err = metadata.ErrStale
			}
			switch {
			case !exists:
				results[index].ErrorCode = kerr.UnknownTopicOrPartition.Code
			case partitionID == 0:
				results[index].ErrorCode = kerr.CoordinatorLoadInProgress.Code
			case len(offset.Metadata) > coordinator.MaxOffsetMetadataBytes:
				results[index].ErrorCode = kerr.OffsetMetadataTooLarge.Code
			default:
				commit.Offsets = append(commit.Offsets, offset)
			}
		}
		response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	sent := coordinator.Request{Group: request.Group, Sender: newSender(request.MemberID, request.InstanceID, request.Generation), CommitOffsets: commit}
	err := cmp.Or(g.authorizeGroup(request.Group), resolver.err)
	if err == nil && findTransaction != nil {
		sent.Transaction, err = findTransaction()
	}
	if err == nil {
		_, err = g.executeResolved(resolver, sent)
	}
	return response, err
}

// fetchOffsets always asks for a current view, because a consumer would resume a topic
// that was created again at the offsets of its predecessor.
func (g *groupCall) fetchOffsets(request *kmsg.OffsetFetchRequest) kmsg.Response {
	resolver := g.syncResolver()
	if request.Version < wire.MinBatchOffsetFetchVersion {
		return g.fetchGroupOffsets(resolver, request)
	}
	response := &kmsg.OffsetFetchResponse{}
	for _, group := range request.Groups {
		single := &kmsg.OffsetFetchRequest{Version: request.Version, Group: group.Group, RequireStable: request.RequireStable}
		if group.Topics != nil {
			single.Topics = make([]kmsg.OffsetFetchRequestTopic, len(group.Topics))
		}
		for index, topic := range group.Topics {
			single.Topics[index] = kmsg.OffsetFetchRequestTopic{Topic: topic.Topic, Partitions: topic.Partitions}
		}
		fetched := g.fetchGroupOffsets(new(*resolver), single)
		answered := kmsg.OffsetFetchResponseGroup{Group: group.Group, ErrorCode: fetched.ErrorCode}
		for _, topic := range fetched.Topics {
			partitions := make([]kmsg.OffsetFetchResponseGroupTopicPartition, len(topic.Partitions))
			for index, partition := range topic.Partitions {
				partitions[index] = kmsg.OffsetFetchResponseGroupTopicPartition(partition)
			}
			answered.Topics = append(answered.Topics, kmsg.OffsetFetchResponseGroupTopic{Topic: topic.Topic, Partitions: partitions})
		}
		response.Groups = append(response.Groups, answered)
	}
	return response
}

// fetchGroupOffsets uses the fields for a single group, whatever the version.
func (g *groupCall) fetchGroupOffsets(resolver *partitionResolver, request *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	fetch := &coordinator.FetchOffsets{IncludesAll: request.Topics == nil && request.Version >= 2}
	topicCodes := map[string]int16{} // by topic name
	for _, topic := range request.Topics {
		if denied := g.call.authorizePermission(access.DescribeTopic, topic.Topic); denied.code != 0 {
			topicCodes[topic.Topic] = denied.code
			continue
		}
		for _, partitionIndex := range topic.Partitions {
			if partitionID, _ := resolver.findID(topic.Topic, partitionIndex); partitionID != 0 {
				fetch.PartitionIDs = append(fetch.PartitionIDs, partitionID)
			}
		}
	}
	result, err := g.executeResolved(resolver, coordinator.Request{Group: request.Group, FetchOffsets: fetch})
	topics := request.Topics
	if fetch.IncludesAll && err == nil {
		listed := slices.Clone(result.Offsets)
		for _, partitionID := range result.UnstableIDs {
			if request.RequireStable {
				listed = append(listed, coordinator.Offset{PartitionID: partitionID})
			}
		}
		topics, err = listOffsetPartitions(resolver.view, listed)
		topics = slices.DeleteFunc(topics, func(topic kmsg.OffsetFetchRequestTopic) bool {
			return !g.call.mayList(access.DescribeTopic, topic.Topic)
		})
	}
	response := &kmsg.OffsetFetchResponse{ErrorCode: g.reportError(err)}
	for _, topic := range topics {
		results := make([]kmsg.OffsetFetchResponseTopicPartition, len(topic.Partitions))
		for index, partitionIndex := range topic.Partitions {
			partitionID, _ := resolver.findID(topic.Topic, partitionIndex)
			offset, code := takeOffset(result.Offsets, partitionID), cmp.Or(response.ErrorCode, topicCodes[topic.Topic])
			if _, isUnstable := slices.BinarySearch(result.UnstableIDs, partitionID); isUnstable && request.RequireStable {
				offset, code = takeOffset(nil, 0), kerr.UnstableOffsetCommit.Code
			}
			results[index] = kmsg.OffsetFetchResponseTopicPartition{
				Partition: partitionIndex, Offset: offset.Offset, LeaderEpoch: offset.LeaderEpoch, Metadata: &offset.Metadata, ErrorCode: code,
			}
		}
		response.Topics = append(response.Topics, kmsg.OffsetFetchResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}

// takeOffset returns the metadata of an offset only once, or a request that repeats a
// partition would multiply the size of its response.
func takeOffset(offsets []coordinator.Offset, partitionID identity.GroupID) coordinator.Offset {
	index, isFound := coordinator.SearchOffsets(offsets, partitionID)
	if !isFound {
		return coordinator.Offset{Offset: noValue, LeaderEpoch: noValue}
	}
	offset := offsets[index]
	offsets[index].Metadata = ""
	return offset
}

// listOffsetPartitions returns the names of the partitions of offsets, other than deleted ones.
func listOffsetPartitions(view *metadata.View, offsets []coordinator.Offset) (topics []kmsg.OffsetFetchRequestTopic, err error) {
	named, err := coordinator.NameOffsets(view, offsets)
	for _, partition := range slices.SortedFunc(maps.Keys(named), coordinator.TopicPartition.Compare) {
		if len(topics) == 0 || topics[len(topics)-1].Topic != partition.Topic {
			topics = append(topics, kmsg.OffsetFetchRequestTopic{Topic: partition.Topic})
		}
		last := &topics[len(topics)-1]
		last.Partitions = append(last.Partitions, partition.Partition)
	}
	return topics, err
}
