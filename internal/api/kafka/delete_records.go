package kafka

import (
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func (c *connection) serveDeleteRecords(current *call, request *kmsg.DeleteRecordsRequest) error {
	targets, trims, err := c.prepareTrims(current, request)
	if err != nil {
		return err
	}
	if err := c.commitTrims(targets, trims, clampMillis(request.TimeoutMillis, minProduceTimeout, maxProduceTimeout)); err != nil {
		return err
	}

	response := request.ResponseKind().(*kmsg.DeleteRecordsResponse)
	index := 0
	for _, topic := range request.Topics {
		listed := kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic}
		for range topic.Partitions {
			result := describeTrim(&targets[index], &trims[index])
			if result.ErrorCode == kerr.RequestTimedOut.Code {
				c.abandonQueuedChanges()
			}
			listed.Partitions = append(listed.Partitions, result)
			index++
		}
		response.Topics = append(response.Topics, listed)
	}
	return c.output.WriteResponse(current.header, response)
}

// prepareTrims returns the partitions of request, and the proposal for each. No proposal exceeds
// the end offset of a moment at which the client still waited, so a trim that reaches the leader
// late deletes no later record.
func (c *connection) prepareTrims(current *call, request *kmsg.DeleteRecordsRequest) ([]target, []replica.Proposal, error) {
	var set readSet
	var offsets []int64
	for _, topic := range request.Topics {
		for _, requested := range topic.Partitions {
			set.addPartition(topicKey{name: topic.Topic}, requested.Partition, noValue)
			offsets = append(offsets, requested.Offset)
		}
	}
	if err := c.readOffsets(current, &set, func(int) forward.Query { return forward.Query{} }); err != nil {
		return nil, nil, err
	}
	isAbandoned := c.isAbandoned()
	trims, now := make([]replica.Proposal, len(offsets)), c.server.config.GetCommandTime()
	for index, offset := range offsets {
		switch t, source := &set.targets[index], &set.sources[index]; {
		case t.errorCode != 0:
		case isAbandoned:
			t.errorCode = kerr.NotLeaderForPartition.Code
		case !t.cleanupPolicy.Deletes():
			t.errorCode = kerr.PolicyViolation.Code
		case offset == partition.TrimToEnd:
			offset = source.getOffsets().End
		case offset > source.getOffsets().End:
			t.errorCode = kerr.OffsetOutOfRange.Code
		}
		trims[index] = replica.Proposal{Command: partition.EncodeTrim(offset, now), IgnoresDiskLimit: true}
	}
	return set.targets, trims, nil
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
	return c.server.core.proposeToLeaders(c.closeContext, c.writer, proposals, timeout)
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
