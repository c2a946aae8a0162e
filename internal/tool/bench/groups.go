package bench

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startGroup reads from the cursors of recorder with the members of a new consumer group.
func (s *readerSet) startGroup(ctx context.Context, recorder *readRecorder) error {
	name := fmt.Sprintf("churnlog-bench-%016x-%d", s.workload.runID, len(s.groupNames))
	offsets := kadm.Offsets{}
	for number, position := range recorder.cursors {
		topic, partitionIndex := s.workload.topics.getPartition(number)
		offsets.AddOffset(topic, partitionIndex, position.nextOffset, -1)
	}
	s.groupNames, recorder.isGroup = append(s.groupNames, name), true
	err := retryAdminRequest(ctx, s.config, "commit the start offsets of", func(ctx context.Context, admin *kadm.Client) error {
		return admin.CommitAllOffsets(ctx, name, offsets)
	})
	for range s.config.ConsumerCount {
		if err == nil {
			err = s.startConsumer(recorder, kgo.ConsumerGroup(name), kgo.ConsumeTopics(s.workload.topics.names...),
				kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.BlockRebalanceOnPoll())
		}
	}
	return err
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
