package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// TrimRequest is the body of POST /v1/topics/{name}/trim. Both fields are required, so
// that an omission cannot delete from partition 0.
type TrimRequest struct {
	Partition    *int32 `json:"partition"`
	BeforeOffset *int64 `json:"before_offset"`
}

// TrimResult is the response to a TrimRequest.
type TrimResult struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	// LogStartOffset exceeds the requested offset if more records were already deleted.
	LogStartOffset int64 `json:"log_start_offset"`
}

// TrimTopic deletes the records of one partition before beforeOffset.
func (c *Client) TrimTopic(ctx context.Context, name string, partitionIndex int32, beforeOffset int64) (TrimResult, error) {
	topic, err := c.GetTopic(ctx, name)
	if err != nil {
		return TrimResult{}, err
	}
	var result TrimResult
	body := TrimRequest{Partition: &partitionIndex, BeforeOffset: &beforeOffset}
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: formatTopicPath(name) + "/trim" + topic.formatQuery(), Body: body}, &result)
	return result, err
}

func (s *topicService) trimTopic(request *http.Request) (TrimResult, error) {
	body, err := decodeBody[TrimRequest](request)
	if err != nil {
		return TrimResult{}, err
	}
	view, topic, err := s.selectTopic(request)
	if err != nil {
		return TrimResult{}, err
	}
	groupID, err := body.selectGroup(view, topic)
	if err != nil {
		return TrimResult{}, err
	}
	result := TrimResult{Topic: topic.Name, Partition: *body.Partition}
	if result.LogStartOffset, err = s.commitTrim(request, groupID, *body.BeforeOffset, "topic", topic.Name, "partition", result.Partition); err != nil {
		return TrimResult{}, fmt.Errorf("trim partition %d of topic %q: %w", result.Partition, topic.Name, err)
	}
	return result, nil
}

// selectGroup validates r and returns the group that it names.
func (r TrimRequest) selectGroup(view *metadata.View, topic metadata.Topic) (identity.GroupID, error) {
	switch {
	case r.Partition == nil || r.BeforeOffset == nil:
		return 0, fmt.Errorf("%w: partition and before_offset are required", errcode.ErrInvalidArgument)
	case *r.BeforeOffset < 0:
		return 0, fmt.Errorf("%w: before_offset is %d and must not be negative", errcode.ErrInvalidArgument, *r.BeforeOffset)
	}
	group, err := selectPartition(view, topic, r.Partition)
	if err != nil {
		return 0, err
	}
	return group.ID, metadata.ValidateTopicName(topic.Name) // refuses an internal topic
}

// commitTrim proposes no offset beyond the end of a moment at which the client still waited, so a
// trim that reaches the leader late deletes no later record.
func (s *topicService) commitTrim(request *http.Request, groupID identity.GroupID, beforeOffset int64, attributes ...any) (startOffset int64, err error) {
	endOffset, err := sched.Await(request.Context(), s.Loop, func(done func(int64, error)) {
		reads := []forward.Read{{Query: forward.Query{GroupID: groupID}}}
		s.Core.Router.Read(reads, func() { done(reads[0].Offsets.End, reads[0].Err) })
	})
	switch {
	case err != nil:
		return 0, fmt.Errorf("read the end offset: %w", err)
	case beforeOffset > endOffset:
		return 0, fmt.Errorf("%w: expected at most the end offset %d, actual %d", partition.ErrOffsetOutOfRange, endOffset, beforeOffset)
	}
	startOffset, err = commitChange(s.backend, request, func(_ func() bool, done func(int64, error)) {
		trim := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(beforeOffset, s.Core.Clock.GetCommandTime()), IgnoresDiskLimit: true}
		s.Core.Router.Propose([]*replica.Proposal{trim}, requestTimeout, func() {
			done(int64(trim.Result.Value), cmp.Or(trim.Err, trim.Result.Err))
		})
	}, append(attributes, "before_offset", beforeOffset)...)
	if errors.Is(err, partition.ErrSealed) {
		return 0, metadata.ErrTopicNotFound
	}
	return startOffset, err
}
