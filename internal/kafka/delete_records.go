package kafka

import (
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/partition"
	"github.com/churnlog/churnlog/internal/replica"
	"github.com/churnlog/churnlog/internal/sched"
)

func (c *connection) serveDeleteRecords(current *call, request *kmsg.DeleteRecordsRequest) error {
	var targets []target
	var trims []replica.Proposal // parallel to targets
	now := c.server.config.GetCommandTime()
	for _, topic := range request.Topics {
		for _, requested := range topic.Partitions {
			targets = append(targets, target{topic: topicKey{name: topic.Topic}, partitionIndex: requested.Partition})
			trims = append(trims, replica.Proposal{Command: partition.EncodeTrim(requested.Offset, now), IgnoresDiskLimit: true})
		}
	}
	c.resolveTargets(targets)
	if err := c.commitTrims(targets, trims, clampMillis(request.TimeoutMillis, minProduceTimeout, maxProduceTimeout)); err != nil {
		return err
	}

	response := request.ResponseKind().(*kmsg.DeleteRecordsResponse)
	index := 0
	for _, topic := range request.Topics {
		listed := kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic}
		for range topic.Partitions {
			listed.Partitions = append(listed.Partitions, describeTrim(&targets[index], &trims[index]))
			index++
		}
		response.Topics = append(response.Topics, listed)
	}
	return c.output.writeResponse(current.header, response)
}

// commitTrims gives an outcome to the trim of each target that has no error. It fails
// only if the connection closes.
func (c *connection) commitTrims(targets []target, trims []replica.Proposal, timeout time.Duration) error {
	var proposals []*replica.Proposal
	for index, t := range targets {
		if t.errorCode == 0 {
			trims[index].GroupID = t.groupID
			proposals = append(proposals, &trims[index])
		}
	}
	if len(proposals) == 0 {
		return nil
	}
	_, err := sched.Await(c.closeContext, c.server.config.Loop, func(done func(struct{}, error)) {
		c.server.config.Router.Propose(proposals, timeout, func() { done(struct{}{}, nil) })
	})
	return err
}

func describeTrim(t *target, trim *replica.Proposal) kmsg.DeleteRecordsResponseTopicPartition {
	result := kmsg.DeleteRecordsResponseTopicPartition{Partition: t.partitionIndex, LowWatermark: noValue, ErrorCode: t.errorCode}
	switch {
	case t.errorCode != 0:
	case trim.Err == nil && trim.Result.Err == nil:
		result.LowWatermark = int64(trim.Result.Value)
	case trim.Err == nil && errors.Is(trim.Result.Err, partition.ErrOffsetOutOfRange):
		result.ErrorCode = kerr.OffsetOutOfRange.Code
	case errors.Is(trim.Err, errcode.ErrUnknownOutcome):
		result.ErrorCode = kerr.RequestTimedOut.Code
	default: // includes a sealed partition, whose name may belong to a new topic
		result.ErrorCode = kerr.NotLeaderForPartition.Code
	}
	return result
}
