package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startGroups reads from the cursors of recorder with the members of new consumer groups.
func (s *readerSet) startGroups(ctx context.Context, recorder *readRecorder) error {
	topics, firstIndex := s.workload.listTopics(), len(s.groupNames)
	subscriptions := slices.Collect(slices.Chunk(topics, cmp.Or(s.config.TopicsPerGroup, len(topics))))
	for range subscriptions {
		s.groupNames = append(s.groupNames, fmt.Sprintf("churnlog-bench-%016x-%d", s.workload.runID, len(s.groupNames)))
	}
	names, committedCount := s.groupNames[firstIndex:], 0
	recorder.isGroup = true
	err := retryAdminRequest(ctx, s.config, "commit the start offsets of", func(ctx context.Context, admin *kadm.Client) error {
		for ; committedCount < len(names); committedCount++ {
			if err := admin.CommitAllOffsets(ctx, names[committedCount], s.listCursors(recorder, subscriptions[committedCount])); err != nil {
				return err
			}
		}
		return nil
	})
	for index := 0; index < len(names)*s.config.ConsumerCount && err == nil; index++ {
		groupIndex := index / s.config.ConsumerCount
		err = s.startConsumer(recorder, kgo.ConsumerGroup(names[groupIndex]), kgo.ConsumeTopics(subscriptions[groupIndex]...),
			kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.BlockRebalanceOnPoll())
	}
	return err
}

func (s *readerSet) listCursors(recorder *readRecorder, topics []string) kadm.Offsets {
	offsets, set := kadm.Offsets{}, &s.workload.topics
	for _, topic := range topics {
		for partitionIndex := range int32(set.partitionCount) {
			offsets.AddOffset(topic, partitionIndex, recorder.cursors[set.getNumber(topic, partitionIndex)].nextOffset, -1)
		}
	}
	return offsets
}

// deleteGroups follows close. A group that remains expires like any unused one, so errors are ignored.
func (s *readerSet) deleteGroups(ctx context.Context) {
	if len(s.groupNames) > 0 {
		_ = retryAdminRequest(ctx, s.config, "delete the consumer groups of", func(ctx context.Context, admin *kadm.Client) error {
			_, err := admin.DeleteGroups(ctx, s.groupNames...)
			return err
		})
	}
}
