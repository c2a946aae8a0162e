package admin

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

const (
	// topicIDParameter restricts a request to one topic, so that a retry cannot reach
	// a later topic of the same name.
	topicIDParameter   = "topic_id"
	maxRetentionMillis = math.MaxInt64 / int64(time.Millisecond)
)

func (s *topicService) listTopics(request *http.Request) (TopicList, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return TopicList{}, err
	}
	list := TopicList{Topics: []Topic{}}
	client := getCaller(request)
	for topic := range view.Topics() {
		if !topic.IsInternal() && client.mayList(access.DescribeTopic, topic.Name) && client.mayList(access.DescribeTopicConfigs, topic.Name) {
			list.Topics = append(list.Topics, describeTopic(view, topic))
		}
	}
	return list, nil
}

func (s *topicService) getTopic(request *http.Request) (Topic, error) {
	view, topic, err := s.selectTopic(request)
	if err != nil {
		return Topic{}, err
	}
	description := describeTopic(view, topic)
	description.Partitions, err = s.describePartitions(request.Context(), view, topic)
	return description, err
}

func (s *topicService) createTopic(request *http.Request) (Topic, error) {
	body, err := decodeBody[CreateTopicRequest](request)
	if err != nil {
		return Topic{}, err
	}
	if err := getCaller(request).authorize(request, access.CreateTopic, body.Name); err != nil {
		return Topic{}, err
	}
	topicID := newTopicID()
	if body.TopicID != "" {
		if topicID, err = parseTopicID(body.TopicID); err != nil {
			return Topic{}, err
		}
	}
	overrides, err := s.parseSettings(request.Context(), body.TopicSettings)
	if err != nil {
		return Topic{}, err
	}
	// In these, 0 selects the default too.
	overrides.PartitionCount, overrides.ReplicaCount = omitZero(&body.PartitionCount), omitZero(body.ReplicaCount)
	overrides.MaxBatchBytes = omitZero(body.MaxBatchBytes)
	return s.changeTopic(request, body.Name, topicID, controller.Request{CreateTopic: controller.NewCreateTopic(topicID, body.Name, overrides)})
}

func omitZero(count *int) *int {
	if dereferenceOrZero(count) == 0 {
		return nil
	}
	return count
}

func (s *topicService) alterTopic(request *http.Request) (Topic, error) {
	body, err := decodeBody[AlterTopicRequest](request)
	if err != nil {
		return Topic{}, err
	}
	alteration, err := s.parseSettings(request.Context(), body.TopicSettings)
	if err != nil {
		return Topic{}, err
	}
	_, topic, err := s.selectChangedTopic(request)
	if err != nil {
		return Topic{}, err
	}
	alteration.ID, alteration.PartitionCount = topic.ID, body.PartitionCount
	return s.changeTopic(request, topic.Name, topic.ID, controller.Request{AlterTopic: alteration})
}

// parseSettings returns the alteration that sets the fields which settings has.
func (s *topicService) parseSettings(ctx context.Context, settings TopicSettings) (*metadata.AlterTopic, error) {
	retentionTime, err := settings.getRetentionTime()
	if err != nil {
		return nil, err
	}
	remote, err := s.parseRemoteChange(ctx, settings.RemoteTopicSettings)
	if err != nil {
		return nil, err
	}
	alteration, err := s.parseCleanupChange(ctx, settings.CleanupSettings)
	if err != nil {
		return nil, err
	}
	alteration.ReplicaCount, alteration.MaxBatchBytes, alteration.Remote = settings.ReplicaCount, settings.MaxBatchBytes, remote
	alteration.RetentionTime, alteration.RetentionBytes = retentionTime, settings.RetentionBytes
	alteration.LeaderZone, err = s.parseLeaderZone(ctx, settings.LeaderZone)
	return &alteration, err
}

// parseLeaderZone returns nil for nil.
func (s *topicService) parseLeaderZone(ctx context.Context, text *string) (zone *string, err error) {
	if text != nil {
		var view *metadata.View
		if view, err = s.syncView(ctx); err == nil {
			zone = new(strings.TrimSpace(*text))
			err = view.ValidateLeaderZone(*zone, "")
		}
	}
	return zone, err
}

func (s *topicService) deleteTopic(request *http.Request) (Topic, error) {
	view, topic, err := s.selectChangedTopic(request)
	if err != nil {
		return Topic{}, err
	}
	_, err = s.submitChange(request, controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}, DeletedTopicName: topic.Name}, "topic", topic.Name)
	topic.IsDeleting = true // the resulting view may no longer have the topic
	return describeTopic(view, topic), err
}

func (s *topicService) changeTopic(request *http.Request, name string, topicID identity.Token, change controller.Request) (Topic, error) {
	view, err := s.submitChange(request, change, "topic", name)
	if err != nil {
		return Topic{}, err
	}
	topic, exists := view.GetTopicByID(topicID)
	if !exists {
		return Topic{}, fmt.Errorf("%w: %q was deleted concurrently", metadata.ErrTopicNotFound, name)
	}
	return describeTopic(view, topic), nil
}

// selectTopic returns a current view and the topic that the URL of request names.
func (s *topicService) selectTopic(request *http.Request) (*metadata.View, metadata.Topic, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return nil, metadata.Topic{}, err
	}
	return findRequestedTopic(view, request)
}

// selectChangedTopic is selectTopic for a change. No abandoned change of the topic takes effect afterwards.
func (s *topicService) selectChangedTopic(request *http.Request) (*metadata.View, metadata.Topic, error) {
	name := request.PathValue("name")
	if metadata.ValidateTopicName(name) != nil {
		return s.selectTopic(request)
	}
	view, err := s.submitBarrier(request.Context(), controller.NewTopicBarrier(name))
	if err != nil {
		return nil, metadata.Topic{}, err
	}
	return findRequestedTopic(view, request)
}

func findRequestedTopic(view *metadata.View, request *http.Request) (*metadata.View, metadata.Topic, error) {
	name, query := request.PathValue("name"), request.URL.Query()
	topic, exists := view.GetTopic(name)
	if query.Has(topicIDParameter) {
		expectedID, err := parseTopicID(query.Get(topicIDParameter))
		if err != nil {
			return nil, metadata.Topic{}, err
		}
		exists = exists && topic.ID == expectedID
	}
	if !exists {
		return nil, metadata.Topic{}, fmt.Errorf("%w: %q", metadata.ErrTopicNotFound, name)
	}
	return view, topic, nil
}

func describeTopic(view *metadata.View, topic metadata.Topic) Topic {
	return Topic{
		Name:            topic.Name,
		TopicID:         formatTopicID(topic.ID),
		State:           getTopicState(view, topic),
		PartitionCount:  len(topic.Groups),
		ReplicaCount:    topic.Settings.ReplicaCount,
		RetentionMillis: topic.Settings.RetentionTime.Milliseconds(),
		RetentionBytes:  topic.Settings.RetentionBytes,
		MaxBatchBytes:   topic.Settings.MaxBatchBytes,
		LeaderZone:      topic.Settings.LeaderZone,

		CleanupSettings:     describeCleanupSettings(topic.Settings),
		RemoteTopicSettings: describeRemoteSettings(topic.Settings.Remote),
	}
}

func getTopicState(view *metadata.View, topic metadata.Topic) string {
	if topic.IsDeleting {
		return TopicDeleting
	}
	for _, groupID := range topic.Groups {
		if group, _ := view.GetGroup(groupID); group.IsCreating {
			return TopicCreating
		}
	}
	return TopicActive
}

func (s *topicService) describePartitions(ctx context.Context, view *metadata.View, topic metadata.Topic) ([]Partition, error) {
	_, err := sched.Await(ctx, s.Loop, func(done func(struct{}, error)) {
		s.Core.Agent.RefreshLeaders(topic.Groups, func() { done(struct{}{}, nil) })
	})
	if err != nil {
		return nil, err
	}
	partitions := make([]Partition, 0, len(topic.Groups))
	for _, groupID := range topic.Groups {
		// A deleting topic loses its groups one by one.
		if group, exists := view.GetGroup(groupID); exists {
			partitions = append(partitions, s.describePartition(view, group))
		}
	}
	return partitions, nil
}

func (s *topicService) describePartition(view *metadata.View, group metadata.Group) Partition {
	leader := s.Core.Agent.GetLeader(group.ID)
	partition := Partition{Partition: group.Partition, GroupID: group.ID, Term: uint64(leader.Term)}
	for member := range group.Members() {
		description := describeMember(view, member, member != group.Move.Add)
		partition.Members = append(partition.Members, description)
		if member.NodeID == leader.NodeID && !group.IsCreating && s.Core.Agent.IsLive(leader.NodeID) {
			partition.Leader, partition.LeaderNodeID = description.Name, member.NodeID
		}
	}
	for _, nodeID := range group.AssignedNodes {
		if node, exists := view.GetNode(nodeID); exists {
			partition.AssignedNodes = append(partition.AssignedNodes, node.Name)
		}
	}
	return partition
}

// describeMember leaves the name empty if view does not list the member's node.
func describeMember(view *metadata.View, member identity.Member, isVoter bool) Member {
	node, _ := view.GetNode(member.NodeID)
	return Member{ReplicaID: member.ReplicaID, NodeID: member.NodeID, Name: node.Name, IsVoter: isVoter}
}

// getRetentionTime returns nil if RetentionMillis is nil.
func (s TopicSettings) getRetentionTime() (*time.Duration, error) {
	if s.RetentionMillis == nil {
		return nil, nil
	}
	millis := *s.RetentionMillis
	if millis < 0 || millis > maxRetentionMillis {
		return nil, fmt.Errorf("%w: retention_ms: expected 0 to %d, actual %d", metadata.ErrInvalidTopicSettings, maxRetentionMillis, millis)
	}
	return new(time.Duration(millis) * time.Millisecond), nil
}

func newTopicID() identity.Token {
	var topicID identity.Token
	rand.Read(topicID[:])
	return topicID
}

func formatTopicID(topicID identity.Token) string { return hex.EncodeToString(topicID[:]) }

func parseTopicID(text string) (identity.Token, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(identity.Token{}) {
		return identity.Token{}, fmt.Errorf("%w: topic_id %q is not 32 hexadecimal digits", errcode.ErrInvalidArgument, text)
	}
	return identity.Token(decoded), nil
}

func dereferenceOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
