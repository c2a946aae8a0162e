package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const timestampFetchBytes = 1 << 20

// restoreTimestamps corrects the timestamps above maxTimestampMillis, which overflow in franz-go.
func (r *topicReader) restoreTimestamps(topic kgo.FetchTopic) error {
	overflowOffsets, err := r.findOverflowOffsets(topic)
	if err != nil {
		return err
	}
	for _, partition := range topic.Partitions {
		offset, hasOverflow := overflowOffsets[partition.Partition]
		firstIndex := slices.IndexFunc(partition.Records, func(record *kgo.Record) bool {
			// A fraction of a millisecond also reveals an overflow in a record that has been deleted since.
			return hasOverflow && record.Offset >= offset || record.Timestamp.Nanosecond()%int(time.Millisecond) != 0
		})
		if firstIndex < 0 {
			continue
		}
		for remaining := partition.Records[firstIndex:]; len(remaining) > 0; {
			if err := r.retryRequest(r.command, func(ctx context.Context) error {
				restoredCount, err := r.fetchTimestamps(ctx, topic.TopicID, remaining)
				remaining = remaining[restoredCount:]
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// findOverflowOffsets returns the first offset with a timestamp above maxTimestampMillis, for each
// partition that has one and has records in topic.
func (r *topicReader) findOverflowOffsets(topic kgo.FetchTopic) (map[int32]int64, error) {
	offsets, requested := map[int32]int64{}, kmsg.ListOffsetsRequestTopic{Topic: r.topic}
	for _, partition := range topic.Partitions {
		if len(partition.Records) > 0 {
			query := kmsg.NewListOffsetsRequestTopicPartition()
			query.Partition, query.Timestamp = partition.Partition, maxTimestampMillis+1
			requested.Partitions = append(requested.Partitions, query)
		}
	}
	if len(requested.Partitions) == 0 {
		return offsets, nil
	}
	return offsets, r.retryRequest(r.command, func(ctx context.Context) error {
		request := kmsg.NewPtrListOffsetsRequest()
		request.Topics = append(request.Topics, requested)
		response, err := request.RequestWith(ctx, r.client)
		if err != nil {
			return err
		}
		for _, listed := range response.Topics {
			for _, partition := range listed.Partitions {
				if err = cmp.Or(err, kerr.ErrorForCode(partition.ErrorCode)); err == nil && partition.Offset >= 0 {
					offsets[partition.Partition] = partition.Offset
				}
			}
		}
		return err
	})
}

// fetchTimestamps sets the timestamps of a prefix of records from their stored batches. It fails if that prefix is empty.
func (r *topicReader) fetchTimestamps(ctx context.Context, topicID [16]byte, records []*kgo.Record) (restoredCount int, err error) {
	partition, offset := records[0].Partition, records[0].Offset
	defer func() {
		if err != nil {
			r.client.ForceMetadataRefresh()
			err = fmt.Errorf("read the timestamp of offset %d in partition %d: %w", offset, partition, err)
		}
	}()
	fetched, err := r.fetchFromLeader(ctx, topicID, partition, offset)
	if err != nil {
		return 0, err
	}
	batches, err := recordbatch.Split(fetched.RecordBatches)
	for _, batch := range batches {
		err = cmp.Or(err, recordbatch.VisitRecords(batch, func(offset, timestampMillis int64) bool {
			if restoredCount < len(records) && records[restoredCount].Offset == offset {
				records[restoredCount].Timestamp = time.UnixMilli(timestampMillis)
				restoredCount++
			}
			return true
		}))
	}
	if restoredCount == 0 {
		return 0, cmp.Or(kerr.ErrorForCode(fetched.ErrorCode), err, error(kerr.OffsetNotAvailable))
	}
	return restoredCount, nil
}

// fetchFromLeader sends one Fetch beside those of the client's consumer.
func (r *topicReader) fetchFromLeader(ctx context.Context, topicID [16]byte, partition int32, offset int64) (*kmsg.FetchResponseTopicPartition, error) {
	query, request := kmsg.NewFetchRequestTopicPartition(), kmsg.NewPtrFetchRequest()
	query.Partition, query.FetchOffset, query.PartitionMaxBytes = partition, offset, timestampFetchBytes
	request.Topics = []kmsg.FetchRequestTopic{{Topic: r.topic, TopicID: topicID, Partitions: []kmsg.FetchRequestTopicPartition{query}}}
	if !r.isUncommitted {
		request.IsolationLevel = 1
	}
	leaderID, _, err := r.client.PartitionLeader(r.topic, partition)
	if err != nil {
		return nil, err
	}
	response, err := request.RequestWith(ctx, r.client.Broker(int(leaderID)))
	if err != nil || len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return nil, cmp.Or(err, error(kerr.UnknownServerError))
	}
	return &response.Topics[0].Partitions[0], nil
}
