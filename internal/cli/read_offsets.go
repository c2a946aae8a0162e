package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

type offsetRange struct{ start, end int64 }

type offsetQuery func(client *kadm.Client, ctx context.Context, topics ...string) (kadm.ListedOffsets, error)

func (r *topicReader) listOffsets(query offsetQuery) (map[int32]kadm.ListedOffset, error) {
	var listed kadm.ListedOffsets
	err := r.retryRequest(r.command, func(ctx context.Context) (err error) {
		listed, err = query(kadm.NewClient(r.client), ctx, r.topic)
		// kadm lists an unknown topic as partition -1. An unknown partition above 0 may be that of a deleted predecessor.
		if errors.Is(cmp.Or(listed[r.topic][-1].Err, listed[r.topic][0].Err), kerr.UnknownTopicOrPartition) {
			return fmt.Errorf("topic %q: %w", r.topic, metadata.ErrTopicNotFound)
		}
		if selected, exists := listed.Lookup(r.topic, r.partition); r.hasPartition && exists {
			// The other partitions need not be available.
			listed[r.topic] = map[int32]kadm.ListedOffset{r.partition: selected}
			return selected.Err
		}
		followsAddedPartitions := r.isFollowing && !r.hasPartition
		if listedCount := len(listed[r.topic]); cmp.Or(err, listed.Error()) == nil && !followsAddedPartitions && listedCount < int(r.partitionCount) {
			return fmt.Errorf("a node lists %d of %d partitions", listedCount, r.partitionCount)
		}
		return cmp.Or(err, listed.Error())
	})
	return listed[r.topic], err
}

// newStartQuery returns the query for the first record at or after startTime, which may be zero.
func newStartQuery(startTime time.Time) offsetQuery {
	if startTime.IsZero() {
		return (*kadm.Client).ListStartOffsets
	}
	return func(client *kadm.Client, ctx context.Context, topics ...string) (kadm.ListedOffsets, error) {
		return client.ListOffsetsAfterMilli(ctx, max(startTime.UnixMilli(), 0), topics...) // negative times have special meanings
	}
}

func (r *topicReader) assignPartitions() error {
	ends, err := r.listOffsets(r.getEndQuery())
	if err != nil {
		return err
	}
	starts, err := r.listOffsets(newStartQuery(r.startTime))
	if err != nil {
		return err
	}
	assigned := map[int32]kgo.Offset{}
	for partition, end := range ends {
		if partition < r.assignedCount {
			continue
		}
		available := offsetRange{start: min(starts[partition].Offset, end.Offset), end: end.Offset}
		if unread := r.selectRange(available); unread.start < unread.end {
			// A fetch outside the available offsets would fail. printPartition reports or skips the difference.
			fetchOffset := min(max(unread.start, available.start), available.end)
			r.unread[partition], assigned[partition] = unread, kgo.NewOffset().At(fetchOffset)
			if r.fetchOffsets[partition] = fetchOffset; fetchOffset == end.Offset {
				// Without an epoch, the client detects no truncation until it has read a record.
				assigned[partition] = assigned[partition].WithEpoch(end.LeaderEpoch)
			}
		}
	}
	r.assignedCount = int32(len(ends))
	r.client.AddConsumePartitions(map[string]map[int32]kgo.Offset{r.topic: assigned})
	return nil
}

// selectRange returns the offsets to print from a partition that has the given ones.
func (r *topicReader) selectRange(offsets offsetRange) offsetRange {
	switch flags := r.command.Flags(); {
	case flags.Changed("start-offset"):
		offsets.start = r.startOffset
	case flags.Changed("tail"):
		offsets.start = max(offsets.start, offsets.end-r.tailCount)
	}
	if r.isFollowing {
		offsets.end = math.MaxInt64
	}
	return offsets
}

// assignAddedPartitions follows the partitions that the topic has gained, from their start.
func (r *topicReader) assignAddedPartitions() {
	ctx, cancel := context.WithTimeout(r.command.Context(), topicCheckInterval)
	defer cancel()
	if r.checkTopic(ctx, r.client) != nil {
		return // the next check tries again
	}
	assigned := map[int32]kgo.Offset{}
	for partition := range r.partitionCount {
		if _, isAssigned := r.unread[partition]; !isAssigned {
			r.unread[partition], assigned[partition] = r.selectRange(offsetRange{}), kgo.NewOffset().AtStart()
		}
	}
	if len(assigned) > 0 {
		r.client.AddConsumePartitions(map[string]map[int32]kgo.Offset{r.topic: assigned})
	}
}
