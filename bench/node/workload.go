//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	valueBytes = 1024
	// maxInFlightCount is the limit of Kafka's idempotent producers.
	maxInFlightCount = 5
)

// workload is a closed loop of requests. Its counts are totals over all nodes.
type workload struct {
	name              string
	partitionCount    int
	connectionCount   int
	batchesPerRequest int
	recordsPerBatch   int
	// partitionsPerConnection, if set, limits each producer to a random range of its leader's partitions.
	partitionsPerConnection int
	// partitionsPerReader, if set, divides each tailing reader into connections with that many partitions.
	partitionsPerReader int
	// rampTime, if set, replaces minRampTime.
	rampTime time.Duration
	// pause, if set, precedes each request of a connection.
	pause time.Duration
	// newCaller, if set, replaces the producers.
	newCaller func(ctx context.Context, t *topic, address string, load workload, callerIndex int) (*caller, error)
}

var workloads = []workload{
	{name: "requests", partitionCount: 96, connectionCount: 192, batchesPerRequest: 1, recordsPerBatch: 1},
	{name: "batches", partitionCount: 96, connectionCount: 48, batchesPerRequest: 24, recordsPerBatch: 1},
	{name: "bytes", partitionCount: 96, connectionCount: 48, batchesPerRequest: 1, recordsPerBatch: 64},
	{name: "hot", partitionCount: 1, connectionCount: 48, batchesPerRequest: 1, recordsPerBatch: 16},
	{name: "spread", partitionCount: 4800, connectionCount: 960, batchesPerRequest: 1, recordsPerBatch: 1, partitionsPerConnection: 25, pause: 10 * time.Millisecond, rampTime: 8 * time.Second},
	{
		name: "dense", partitionCount: 4800, connectionCount: 1920, batchesPerRequest: 1, recordsPerBatch: 1,
		partitionsPerConnection: 10, partitionsPerReader: 5, pause: 19 * time.Millisecond, rampTime: 8 * time.Second,
	},
	{name: "light", partitionCount: 96, connectionCount: 24, batchesPerRequest: 1, recordsPerBatch: 1, pause: 10 * time.Millisecond},
	{name: "idle", partitionCount: 96},
	{name: "commits", partitionCount: 96, connectionCount: 192, newCaller: newCommitCaller},
	{name: "metadata", partitionCount: 96, connectionCount: 48, newCaller: newMetadataCaller},
}

func listWorkloadNames() (names []string) {
	for _, load := range workloads {
		names = append(names, load.name)
	}
	return names
}

func selectWorkloads(names []string) (selected []workload, err error) {
	for _, name := range names {
		index := slices.Index(listWorkloadNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("--workloads: expected any of %q, actual %q", listWorkloadNames(), name)
		}
		selected = append(selected, workloads[index])
	}
	return selected, nil
}
