//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// These are the defaults of Kafka's consumer.
const (
	fetchVersion           = 12
	fetchWaitMillis        = 500
	maxFetchBytes          = 50 << 20
	maxPartitionFetchBytes = 1 << 20
)

// reader reads and checks some partitions of one leader from offset 0.
type reader struct {
	connection *brokerConnection
	progress   *progress
	request    kmsg.FetchRequest
	checkers   map[int32]*partitionChecker
}

func newReader(ctx context.Context, t *topic, address string, partitions []int32, progress *progress) (r *reader, err error) {
	r = &reader{progress: progress, request: kmsg.NewFetchRequest(), checkers: map[int32]*partitionChecker{}}
	r.request.Version, r.request.MaxWaitMillis, r.request.MinBytes, r.request.MaxBytes = fetchVersion, fetchWaitMillis, 1, maxFetchBytes
	requested := kmsg.FetchRequestTopic{Topic: t.name}
	for _, partition := range partitions {
		position := kmsg.NewFetchRequestTopicPartition()
		position.Partition, position.PartitionMaxBytes = partition, maxPartitionFetchBytes
		requested.Partitions = append(requested.Partitions, position)
		r.checkers[partition] = &partitionChecker{nextSequences: map[int64]int32{}}
	}
	r.request.Topics = []kmsg.FetchRequestTopic{requested}
	r.connection, err = dialBroker(ctx, address, t.credentials)
	return r, err
}

// readRecords returns when it is at the end of every partition, in a request that followed the last acknowledgement.
func (r *reader) readRecords() error {
	response := &kmsg.FetchResponse{Version: fetchVersion}
	for {
		isLogComplete, hasUnreadRecords := r.progress.hasAllResponses.Load(), false
		positions := r.request.Topics[0].Partitions
		for index := range positions {
			positions[index].FetchOffset = r.checkers[positions[index].Partition].recordCount
		}
		if err := r.connection.exchangeMessages(&r.request, response); err != nil {
			return err
		}
		if len(response.Topics) != 1 {
			return fmt.Errorf("fetch returned %d topics and error code %d", len(response.Topics), response.ErrorCode)
		}
		for index := range response.Topics[0].Partitions {
			fetched := &response.Topics[0].Partitions[index]
			checker := r.checkers[fetched.Partition]
			checkedBytes, err := checker.checkBatches(fetched.RecordBatches)
			if err = cmp.Or(kerr.ErrorForCode(fetched.ErrorCode), err); err != nil {
				return fmt.Errorf("fetch partition %d: %w", fetched.Partition, err)
			}
			r.progress.fetchedBytes.Add(int64(checkedBytes))
			hasUnreadRecords = hasUnreadRecords || checker.recordCount < fetched.HighWatermark
		}
		if isLogComplete && !hasUnreadRecords {
			return nil
		}
		r.request.Topics[0].Partitions = slices.Concat(positions[1:], positions[:1]) // for fairness under maxFetchBytes
	}
}
