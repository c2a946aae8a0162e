//go:build linux

package main

import (
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	partitionCount = 250
	recordBytes    = 1 << 10
	keyCount       = 1_000_000
	zipfExponent   = 1.1
	// maxCommitRecords bounds a group commit. At saturation every commit has this size.
	maxCommitRecords = 2048
	// cycleRecords is the length after which a workload repeats. Drawing records
	// in advance keeps that cost out of the measurement.
	cycleRecords = 128 * maxCommitRecords
)

var getRandomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, cycleRecords*recordBytes)
	mustGet(rand.NewChaCha8([32]byte{}).Read(data))
	return data
})

// batch is a sequence of records in arrival order.
type batch struct {
	partitions []int
	payload    []byte
}

func (b batch) getRecord(index int) []byte { return b.payload[index*recordBytes:][:recordBytes] }

// removePartition filters b in place.
func (b batch) removePartition(removed int) batch {
	kept := batch{partitions: b.partitions[:0], payload: b.payload[:0]}
	for index, partition := range b.partitions {
		if partition != removed {
			kept.partitions = append(kept.partitions, partition)
			kept.payload = append(kept.payload, b.getRecord(index)...)
		}
	}
	return kept
}

// workload yields incompressible records whose partitions are the hashes of Zipf keys.
type workload struct {
	cycle     batch
	nextIndex int
}

func newWorkload(seed uint64, writerIndex int) *workload {
	keys := rand.NewZipf(rand.New(rand.NewPCG(seed, uint64(writerIndex))), zipfExponent, 1, keyCount-1)
	partitions := make([]int, cycleRecords)
	for index := range partitions {
		partitions[index] = int(xxhash.Sum64String(strconv.FormatUint(keys.Uint64(), 10)) % partitionCount)
	}
	return &workload{cycle: batch{partitions: partitions, payload: getRandomBytes()}}
}

func (w *workload) takeBatch(recordCount int) batch {
	if w.nextIndex+recordCount > cycleRecords {
		w.nextIndex = 0
	}
	start, end := w.nextIndex, w.nextIndex+recordCount
	w.nextIndex = end
	return batch{partitions: w.cycle.partitions[start:end], payload: w.cycle.payload[start*recordBytes : end*recordBytes]}
}
