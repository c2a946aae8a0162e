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

func (s *server) trimTopic(request *http.Request) (TrimResult, error) {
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
	if result.LogStartOffset, err = s.commitTrim(request.Context(), groupID, *body.BeforeOffset); err != nil {
		return TrimResult{}, fmt.Errorf("trim partition %d of topic %q: %w", result.Partition, topic.Name, err)
	}
	s.getRequestLogger(request).Info("committed a trim", "topic", topic.Name, "partition", result.Partition, "start_offset", result.LogStartOffset)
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

func (s *server) commitTrim(ctx context.Context, groupID identity.GroupID, beforeOffset int64) (startOffset int64, err error) {
	startOffset, err = sched.Await(ctx, s.Loop, func(done func(int64, error)) {
		trim := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(beforeOffset, s.Core.Clock.GetCommandTime()), IgnoresDiskLimit: true}
		s.Core.Router.Propose([]*replica.Proposal{trim}, requestTimeout, func() {
			done(int64(trim.Result.Value), cmp.Or(trim.Err, trim.Result.Err))
		})
	})
	if errors.Is(err, partition.ErrSealed) {
		return 0, metadata.ErrTopicNotFound
	}
	return startOffset, err
}
