package bench

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// blockOffsetCount is the granularity at which a reread can start.
const blockOffsetCount = 1024

// blockIndex has the digests of the acknowledged records by range of offsets, so that a
// read can be checked which starts after retention has deleted some of them.
type blockIndex map[blockKey]block

type blockKey struct {
	partition   int32
	startOffset int64 // a multiple of blockOffsetCount
}

type block struct {
	digest
	minDueTime time.Duration
}

func (b blockIndex) addRecord(record *kgo.Record, dueTime time.Duration) {
	key := blockKey{record.Partition, record.Offset - record.Offset%blockOffsetCount}
	current, exists := b[key]
	if !exists || dueTime < current.minDueTime {
		current.minDueTime = dueTime
	}
	current.addHash(hashRecord(record))
	b[key] = current
}

// skipBlocks returns startOffsets, advanced past every block with a record that was due before minDueTime.
func (b blockIndex) skipBlocks(startOffsets []int64, minDueTime time.Duration) []int64 {
	offsets := slices.Clone(startOffsets)
	for key, block := range b {
		if block.minDueTime < minDueTime {
			offsets[key.partition] = max(offsets[key.partition], key.startOffset+blockOffsetCount)
		}
	}
	return offsets
}

// sumDigests returns, by partition, the digest of the records from a result of skipBlocks on.
func (b blockIndex) sumDigests(startOffsets []int64) []digest {
	digests := make([]digest, len(startOffsets))
	for key, block := range b {
		if key.startOffset+blockOffsetCount > startOffsets[key.partition] {
			digests[key.partition].addDigest(block.digest)
		}
	}
	return digests
}

// reread finds records that were lost or changed after the tailing readers had received them.
// It omits those that retention may delete within config.Timeout.
func (r *run) reread(ctx context.Context) error {
	if !r.config.Rereads {
		return nil
	}
	var minDueTime time.Duration
	if r.config.RetentionTime > 0 {
		minDueTime = r.workload.getElapsed() + r.config.Timeout - r.config.RetentionTime
	}
	startOffsets := r.appends.blocks.skipBlocks(r.startOffsets, minDueTime)
	expected := r.appends.blocks.sumDigests(startOffsets)
	readers := newReaderSet(r.config, r.workload)
	recorder := readers.addRecorder("rereader", startOffsets, false)
	readers.includesPartition = func(partition int) bool { return expected[partition].recordCount > 0 }
	if err := readers.startReader(recorder, 1, kgo.NoResetOffset()); err != nil {
		return err
	}
	err := r.waitForZero(ctx, func() int64 { return readers.countUnreadOffsets(r.appends.endOffsets) })
	readers.close()
	for partition := range expected {
		recorder.history.comparePartition(partition, expected[partition])
	}
	r.rereadCount = recorder.history.recordCount
	return err
}
