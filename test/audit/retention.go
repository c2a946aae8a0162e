package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/history"
)

func (t topic) getFinalPolicy() history.Policy {
	policy := t.policies[len(t.policies)-1]
	policy.RetentionTime = min(policy.RetentionTime, 2*time.Second)
	return policy
}

// checkRetentionDeletes requires that each limit eventually deletes what it must, also beside wrong clocks. No client may write any more.
func (r *run) checkRetentionDeletes(ctx context.Context) (err error) {
	p := r.newProber(r.testbed.endpoint, false)
	defer p.close()
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, changed := range topics {
		if changed.isTrimmed {
			err = errors.Join(err, poll.WaitUntil(ctx, func() error {
				return p.setPolicy(changed.name, changed.getFinalPolicy(), attemptTimeout)
			}))
		}
	}
	for _, changed := range topics {
		if !changed.isTrimmed || err != nil {
			continue
		}
		for index := range getPartitionCount(changed.name) {
			partition := history.Partition{Topic: changed.name, Index: index}
			minOffset := r.getMinStartOffset(partition, changed.getFinalPolicy())
			if err := poll.WaitUntil(ctx, func() error { return p.checkStartOffset(partition, minOffset) }); err != nil {
				r.addViolation("late-deletion", "%v", err)
				return nil
			}
			r.addCount("partitions that retention has shortened", 1)
		}
	}
	return err
}

// getMinStartOffset returns the start offset that policy must reach without further appends.
func (r *run) getMinStartOffset(partition history.Partition, policy history.Policy) int64 {
	endOffset := r.getEndOffset(partition)
	if policy.RetentionTime > 0 {
		return endOffset
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sizes, maxSize := map[int64]int64{}, int64(segmentBytes)
	for _, event := range r.history.Appends {
		if event.Partition == partition && event.Outcome == history.Succeeded && event.Bytes > 0 {
			sizes[event.Offset], maxSize = event.Bytes, max(maxSize, event.Bytes)
		}
	}
	excessBytes := max(maxSize, r.getMaxSegmentBytes())
	for offset, retainedBytes := endOffset-1, int64(0); offset >= 0; offset-- {
		if retainedBytes += sizes[offset]; retainedBytes > policy.RetentionBytes+excessBytes {
			return offset + 1
		}
	}
	return 0
}

// getMaxSegmentBytes allows for the segments from before an upgrade, which had no segment.bytes.
func (r *run) getMaxSegmentBytes() int64 {
	if r.PreviousBinaryPath != "" {
		return 64 << 20
	}
	return segmentBytes
}

func (p *prober) checkStartOffset(partition history.Partition, minOffset int64) error {
	listed, request := kmsg.NewListOffsetsRequestTopicPartition(), kmsg.NewPtrListOffsetsRequest()
	listed.Partition, listed.Timestamp = partition.Index, earliestTimestamp
	request.ReplicaID, request.Topics = -1, []kmsg.ListOffsetsRequestTopic{{Topic: partition.Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{listed}}}
	start := p.run.getTime()
	response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.ListOffsetsResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	if err != nil {
		return err
	}
	offset := response.Topics[0].Partitions[0].Offset
	p.addOffsetRead(p.run.endInterval(start), history.Register{Partition: partition, Kind: history.StartOffset}, offset)
	if offset < minOffset {
		return fmt.Errorf("%v starts at offset %d, expected at least %d", partition, offset, minOffset)
	}
	return nil
}
