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
	fetchVersion               = 12
	fetchWaitMillis            = 500
	maxFetchBytes              = 50 << 20
	defaultPartitionFetchBytes = 1 << 20
)

// reader reads and checks some partitions of one leader from offset 0, in a fetch session.
type reader struct {
	connection          *brokerConnection
	progress            *progress
	partitionFetchBytes int32
	// request lists the partitions whose offsets the server does not know.
	request  kmsg.FetchRequest
	checkers map[int32]*partitionChecker
}

func newReader(ctx context.Context, t *topic, address string, partitions []int32, partitionFetchBytes int32, progress *progress) (r *reader, err error) {
	r = &reader{progress: progress, partitionFetchBytes: partitionFetchBytes, request: kmsg.NewFetchRequest(), checkers: map[int32]*partitionChecker{}}
	r.request.Version, r.request.MaxWaitMillis, r.request.MinBytes, r.request.MaxBytes = fetchVersion, fetchWaitMillis, 1, maxFetchBytes
	r.request.SessionEpoch, r.request.Topics = 0, []kmsg.FetchRequestTopic{{Topic: t.name}}
	for _, partition := range partitions {
		r.checkers[partition] = &partitionChecker{nextSequences: map[int64]int32{}}
		r.listPartition(partition)
	}
	r.connection, err = dialBroker(ctx, address, t.credentials)
	return r, err
}

func (r *reader) listPartition(partition int32) {
	position := kmsg.NewFetchRequestTopicPartition()
	position.Partition, position.PartitionMaxBytes, position.FetchOffset = partition, r.partitionFetchBytes, r.checkers[partition].recordCount
	r.request.Topics[0].Partitions = append(r.request.Topics[0].Partitions, position)
}

// readRecords returns when a request that followed the last acknowledgement has found no records.
func (r *reader) readRecords() error {
	response := &kmsg.FetchResponse{Version: fetchVersion}
	for {
		isLogComplete := r.progress.hasAllResponses.Load()
		if isLogComplete {
			r.request.MaxWaitMillis = 0
		}
		response.Topics = response.Topics[:0]
		if err := r.connection.exchangeMessages(&r.request, response); err != nil {
			return err
		}
		if err := kerr.ErrorForCode(response.ErrorCode); err != nil {
			return fmt.Errorf("fetch: %w", err)
		}
		hasRecords, err := r.checkResponse(response)
		if err != nil || isLogComplete && !hasRecords {
			return err
		}
	}
}

// checkResponse also prepares the next request.
func (r *reader) checkResponse(response *kmsg.FetchResponse) (hasRecords bool, err error) {
	positions := r.request.Topics[0].Partitions
	r.request.Topics[0].Partitions = nil
	for _, fetchedTopic := range response.Topics {
		for index := range fetchedTopic.Partitions {
			fetched := &fetchedTopic.Partitions[index]
			checker := r.checkers[fetched.Partition]
			checkedBytes, err := checker.checkBatches(fetched.RecordBatches)
			if err = cmp.Or(kerr.ErrorForCode(fetched.ErrorCode), err); err != nil {
				return false, fmt.Errorf("fetch partition %d: %w", fetched.Partition, err)
			}
			r.progress.fetchedBytes.Add(int64(checkedBytes))
			hasRecords = hasRecords || checkedBytes > 0 || checker.recordCount < fetched.HighWatermark
			if checkedBytes > 0 && response.SessionID != 0 {
				r.listPartition(fetched.Partition)
			}
		}
	}
	if response.SessionID != 0 {
		r.request.SessionID, r.request.SessionEpoch = response.SessionID, r.request.SessionEpoch+1
		return hasRecords, nil
	}
	for _, position := range slices.Concat(positions[1:], positions[:1]) { // for fairness under maxFetchBytes
		r.listPartition(position.Partition)
	}
	return hasRecords, nil
}
