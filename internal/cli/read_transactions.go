package cli

import (
	"context"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func (o *readOptions) getIsolationLevel() kgo.IsolationLevel {
	if o.isUncommitted {
		return kgo.ReadUncommitted()
	}
	return kgo.ReadCommitted()
}

func (o *readOptions) getEndQuery() offsetQuery {
	if o.isUncommitted {
		return (*kadm.Client).ListEndOffsets
	}
	return (*kadm.Client).ListCommittedOffsets
}

// skipAbortedRecords advances the partitions whose next records are aborted, because the client drops
// those without a sign. It reports whether it has advanced any. The next call repeats what fails.
func (r *topicReader) skipAbortedRecords() (hasAdvanced bool) {
	ctx, cancel := context.WithTimeout(r.command.Context(), topicCheckInterval)
	defer cancel()
	topics, err := kadm.NewClient(r.client).ListTopics(ctx, r.topic)
	if err != nil {
		return false
	}
	for partition, unread := range r.unread {
		fetched, err := r.fetchFromLeader(ctx, topics[r.topic].ID, partition, unread.start)
		if err != nil {
			continue
		}
		options := kgo.ProcessFetchPartitionOpts{Offset: unread.start, IsolationLevel: r.getIsolationLevel()}
		decoded, nextOffset := kgo.ProcessFetchPartition(options, fetched, kgo.DefaultDecompressor(), nil)
		if len(decoded.Records) > 0 {
			nextOffset = decoded.Records[0].Offset
		}
		if decoded.Err == nil && nextOffset > unread.start {
			r.advanceToOffset(partition, nextOffset)
			hasAdvanced = true
		}
	}
	return hasAdvanced
}
