//go:build linux

package main

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// ledger summarizes the batches of one partition, in any order. The checksum of a batch
// covers its producer, sequence and records.
type ledger struct {
	recordCount int64
	hashSum     uint64
}

func (l *ledger) addBatch(baseOffset int64, checksum uint32, recordCount int) {
	var identity [12]byte
	binary.LittleEndian.PutUint64(identity[:], uint64(baseOffset))
	binary.LittleEndian.PutUint32(identity[8:], checksum)
	l.addLedger(ledger{recordCount: int64(recordCount), hashSum: xxhash.Sum64(identity[:])})
}

func (l *ledger) addLedger(other ledger) {
	l.recordCount += other.recordCount
	l.hashSum += other.hashSum
}

// partitionChecker checks the batches that a reader receives from offset 0 on.
type partitionChecker struct {
	ledger
	nextSequences map[int64]int32 // by producer ID
}

// checkBatches returns the size of the whole batches in input. Kafka may truncate the last one.
func (c *partitionChecker) checkBatches(input []byte) (checkedBytes int, err error) {
	for len(input)-checkedBytes >= recordbatch.HeaderBytes {
		batch := recordbatch.Header(input[checkedBytes:])
		sizeBytes := batch.GetSizeBytes()
		if sizeBytes > len(batch) {
			break
		}
		if err := c.checkBatch(batch[:max(sizeBytes, recordbatch.HeaderBytes)]); err != nil {
			return 0, fmt.Errorf("batch at offset %d: %w", c.recordCount, err)
		}
		checkedBytes += sizeBytes
	}
	return checkedBytes, nil
}

func (c *partitionChecker) checkBatch(batch recordbatch.Header) error {
	if actual := batch.GetBaseOffset(); actual != c.recordCount {
		return fmt.Errorf("base offset is %d", actual)
	}
	if expected, actual := batch.GetChecksum(), recordbatch.ComputeChecksum(batch); actual != expected {
		return fmt.Errorf("checksum: expected %08x, actual %08x", expected, actual)
	}
	if expected, actual := c.nextSequences[batch.GetProducerID()], batch.GetBaseSequence(); actual != expected {
		return fmt.Errorf("sequence of producer %d: expected %d, actual %d", batch.GetProducerID(), expected, actual)
	}
	c.nextSequences[batch.GetProducerID()] = batch.GetEndSequence()
	c.addBatch(batch.GetBaseOffset(), batch.GetChecksum(), int(batch.GetRecordCount()))
	return nil
}

// compareLedgers fails unless a reader has received exactly the acknowledged batches, at their acknowledged offsets.
func compareLedgers(acknowledged, read ledger) error {
	if acknowledged != read {
		return fmt.Errorf("expected %d records with hash sum %016x, actual %d with %016x",
			acknowledged.recordCount, acknowledged.hashSum, read.recordCount, read.hashSum)
	}
	return nil
}
