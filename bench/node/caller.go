//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	offsetCommitVersion = 8
	offsetFetchVersion  = 7
	metadataVersion     = 12
	// committedPartitionCount is the share of one member of a consumer group.
	committedPartitionCount = 8
)

// caller repeats one request other than Produce on one connection.
type caller struct {
	// call checks its response. checkState, if set, follows the last call.
	call, checkState func() error
	latencies        *hdrhistogram.Histogram
}

// repeatCalls returns when the run stops.
func (c *caller) repeatCalls(progress *progress) error {
	for !progress.isStopped.Load() {
		startTime := time.Now()
		if err := c.call(); err != nil {
			return err
		}
		if progress.recordRequest(0, 0); progress.isMeasuring.Load() {
			_ = c.latencies.RecordValue(time.Since(startTime).Microseconds()) // maxLatencyMicros exceeds the server's timeouts
		}
	}
	if c.checkState == nil {
		return nil
	}
	return c.checkState()
}

func newMetadataCaller(ctx context.Context, t *topic, address string, load workload, _ int) (*caller, error) {
	connection, err := dialBroker(ctx, address, t.credentials)
	request := &kmsg.MetadataRequest{Version: metadataVersion, Topics: []kmsg.MetadataRequestTopic{{Topic: &t.name}}}
	response := &kmsg.MetadataResponse{Version: metadataVersion}
	return &caller{latencies: newLatencyHistogram(), call: func() error {
		if err := connection.exchangeMessages(request, response); err != nil {
			return err
		}
		if actual := len(response.Topics[0].Partitions); actual != load.partitionCount {
			return fmt.Errorf("partitions in Metadata: expected %d, actual %d", load.partitionCount, actual)
		}
		return nil
	}}, err
}

// newCommitCaller commits increasing offsets for a group of its own.
func newCommitCaller(ctx context.Context, t *topic, _ string, _ workload, callerIndex int) (*caller, error) {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Version, request.Group = offsetCommitVersion, fmt.Sprint(t.name, "-", callerIndex)
	partitions := make([]kmsg.OffsetCommitRequestTopicPartition, committedPartitionCount)
	for index := range partitions {
		partitions[index].Default()
		partitions[index].Partition = int32(index)
	}
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: t.name, Partitions: partitions}}
	var connection *brokerConnection
	response := &kmsg.OffsetCommitResponse{Version: offsetCommitVersion}
	commitOffsets := func() error {
		for index := range partitions {
			partitions[index].Offset++
		}
		err := connection.exchangeMessages(request, response)
		for index := 0; err == nil && index < len(partitions); index++ {
			err = kerr.ErrorForCode(response.Topics[0].Partitions[index].ErrorCode)
		}
		return err
	}
	checkOffsets := func() error { return checkCommittedOffsets(connection, request) }

	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return &caller{latencies: newLatencyHistogram(), call: commitOffsets, checkState: checkOffsets}, poll.WaitUntil(startContext, func() error {
		found, err := (&kmsg.FindCoordinatorRequest{CoordinatorKey: request.Group}).RequestWith(startContext, t.client)
		if err != nil || found.ErrorCode != 0 {
			return cmp.Or(err, fmt.Errorf("found no coordinator of group %q", request.Group))
		}
		if connection, err = dialBroker(ctx, net.JoinHostPort(found.Host, strconv.Itoa(int(found.Port))), t.credentials); err != nil {
			return err
		}
		return commitOffsets()
	})
}

func checkCommittedOffsets(connection *brokerConnection, last *kmsg.OffsetCommitRequest) error {
	response := &kmsg.OffsetFetchResponse{Version: offsetFetchVersion}
	if err := connection.exchangeMessages(&kmsg.OffsetFetchRequest{Version: offsetFetchVersion, Group: last.Group}, response); err != nil {
		return err
	}
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != committedPartitionCount {
		return fmt.Errorf("offsets of group %q: expected %d, actual %+v", last.Group, committedPartitionCount, response)
	}
	for _, stored := range response.Topics[0].Partitions {
		if expected := last.Topics[0].Partitions[stored.Partition].Offset; stored.Offset != expected {
			return fmt.Errorf("offset of partition %d in group %q: expected %d, actual %d", stored.Partition, last.Group, expected, stored.Offset)
		}
	}
	return nil
}
