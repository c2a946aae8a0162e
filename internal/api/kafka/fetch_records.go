package kafka

import (
	"errors"
	"math/bits"
	"math/rand/v2"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// maxFetchBytes bounds the records of one response, unless its only batch is larger.
	maxFetchBytes            = wire.MaxMediumBytes
	recordBufferGrowthFactor = 4
	// maxLoopReadBytes is the largest buffer that is filled on the loop, which takes about 50 µs.
	maxLoopReadBytes = 256 << 10
)

// fetchSummary is what a connection remembers about its last response with records.
type fetchSummary struct {
	recordBytes int
	// isBufferFull means that the server's limit, not the client's, ended the response.
	isBufferFull bool
	// hasMoreRecords means that any limit did.
	hasMoreRecords bool
}

// recordBuffer is a buffer and its share of the response memory. The zero value is empty.
type recordBuffer struct {
	buffer *wire.Buffer
	memory wire.Reservation
}

// replace releases the current buffer and allocates one of the size of memory.
func (b *recordBuffer) replace(memory wire.Reservation) {
	b.release()
	b.buffer, b.memory = wire.AllocateBuffer(memory.GetSizeBytes()), memory
}

func (b *recordBuffer) release() {
	if b.buffer != nil {
		b.buffer.Release()
		b.memory.Release()
		b.buffer = nil
	}
}

// readRecords reads the batches of all partitions, up to the offsets of the last
// refreshOffsets. Their size is not known in advance, so it starts with a buffer that
// suits the previous response, and repeats with larger ones while memory is free.
func (f *fetch) readRecords() error {
	f.records.release()
	if f.resetBatches(); !f.hasUnreadRecords() {
		return nil
	}
	defer f.call.trace.EndStage(stage.Read)
	previous := &f.connection.previousFetch
	// Clients reorder partitions for fairness under their own limit, but not under ours.
	firstIndex := 0
	if previous.isBufferFull {
		firstIndex = rand.IntN(len(f.partitions))
	}
	expectedBytes := min(1<<bits.Len(uint(previous.recordBytes)), maxFetchBytes)
	if expectedBytes <= wire.MaxSmallBytes || !f.tryReplaceBuffer(expectedBytes) {
		if err := f.replaceBuffer(wire.MaxSmallBytes); err != nil {
			return err
		}
	}

	for {
		isBufferFull := f.fillBuffer(firstIndex)
		*previous = fetchSummary{recordBytes: f.recordBytes, isBufferFull: isBufferFull, hasMoreRecords: f.hasMoreRecords}
		if !isBufferFull {
			return nil
		}
		if hasGrown, err := f.growBuffer(); !hasGrown {
			return err
		}
	}
}

// growBuffer waits for a larger buffer only if the current one holds no batch at all.
func (f *fetch) growBuffer() (hasGrown bool, err error) {
	sizeBytes := f.records.memory.GetSizeBytes()
	largerBytes := min(sizeBytes*recordBufferGrowthFactor, maxFetchBytes)
	switch {
	case f.recordBytes > 0 || sizeBytes == metadata.MaxBatchBytesLimit:
		return largerBytes > sizeBytes && f.tryReplaceBuffer(largerBytes), nil
	case sizeBytes == maxFetchBytes:
		largerBytes = metadata.MaxBatchBytesLimit
	}
	err = f.replaceBuffer(largerBytes)
	return err == nil, err
}

func (f *fetch) tryReplaceBuffer(sizeBytes int) bool {
	memory, ok := f.connection.server.responseMemory.SelectPool(sizeBytes).TryReserve(f.connection.closeContext, sizeBytes)
	if ok {
		f.records.replace(memory)
	}
	return ok
}

func (f *fetch) replaceBuffer(sizeBytes int) error {
	f.records.release() // waiting while holding response memory could deadlock
	memory, err := f.connection.server.responseMemory.SelectPool(sizeBytes).Reserve(f.connection.closeContext, f.connection.writer, sizeBytes)
	if err == nil {
		f.records.replace(memory)
	}
	return err
}

func (f *fetch) resetBatches() {
	f.recordBytes, f.hasMoreRecords, f.hasMiss = 0, false, false
	for index := range f.partitions {
		f.partitions[index].batches, f.partitions[index].aborted, f.partitions[index].miss = nil, nil, nil
	}
}

func (f *fetch) hasUnreadRecords() bool {
	for index := range f.partitions {
		if f.isReadable(index) {
			return true
		}
	}
	return false
}

func (f *fetch) isReadable(index int) bool {
	fetched := &f.partitions[index]
	return f.targets[index].errorCode == 0 && fetched.offset < f.getLimit(fetched.offsets) && fetched.miss == nil && !f.throttle.omitsRecords
}

// fillBuffer offloads readPartitions unless the buffer is small and all records are in memory.
func (f *fetch) fillBuffer(firstIndex int) bool {
	if f.records.memory.GetSizeBytes() <= maxLoopReadBytes && !f.needsFiles {
		if isBufferFull := f.readPartitions(true, firstIndex); !f.needsFiles {
			return isBufferFull
		}
	}
	var isBufferFull bool
	f.connection.writer.Offload(func() { isBufferFull = f.readPartitions(false, firstIndex) })
	return isBufferFull
}

// readPartitions reads each partition once, starting at firstIndex, and reports whether a
// larger buffer could hold more. As in Kafka, the first batch of a response may exceed
// the request's limits, so that a consumer always advances.
func (f *fetch) readPartitions(isBuffered bool, firstIndex int) (isBufferFull bool) {
	f.resetBatches()
	for step := range f.partitions {
		index := (firstIndex + step) % len(f.partitions)
		if !f.isReadable(index) {
			continue
		}
		fetched := &f.partitions[index]
		free := f.records.buffer.Bytes[f.recordBytes:]
		requestedBytes := min(fetched.maxBytes, int(f.request.MaxBytes)-f.recordBytes)
		permittedBytes := min(len(free), maxFetchBytes-f.recordBytes)
		f.readPartition(isBuffered, index, free[:max(min(requestedBytes, permittedBytes), 0)])
		if f.recordBytes == 0 && len(fetched.batches) == 0 && min(requestedBytes, permittedBytes) < len(free) {
			if f.readPartition(isBuffered, index, free); len(fetched.batches) > 0 {
				fetched.batches = fetched.batches[:recordbatch.Header(fetched.batches).GetSizeBytes()]
			}
		}
		f.recordBytes += len(fetched.batches)

		if f.isReadable(index) && fetched.getNextOffset() < f.getLimit(fetched.offsets) {
			f.hasMoreRecords = true
			if (requestedBytes > permittedBytes || f.recordBytes == 0) && !fetched.isSourceExhausted {
				return true
			}
		}
	}
	return false
}

// readPartition reads the whole batches that fit into destination.
func (f *fetch) readPartition(isBuffered bool, index int, destination []byte) {
	t, fetched := &f.targets[index], &f.partitions[index]
	if !f.isReadable(index) || len(destination) < recordbatch.HeaderBytes {
		return
	}
	source := &f.sources[index]
	if source.reader == nil {
		fetched.batches, fetched.aborted = copyBatches(destination[:0], source.forwarded.Batches, len(destination)), source.forwarded.Aborted
		fetched.isSourceExhausted = len(fetched.batches) == len(source.forwarded.Batches)
		return
	}
	batches, aborted, err := f.readReplica(source.reader, fetched, isBuffered, destination)
	switch {
	case err == nil:
		fetched.batches, fetched.aborted = batches, aborted
		fetched.isSourceExhausted = !source.isLeader() && fetched.getNextOffset() >= f.getLimit(source.reader.GetOffsets())
	case errors.Is(err, partition.ErrNotBuffered):
		f.needsFiles = true
	case errors.Is(err, partition.ErrClosed) && (f.policy != clientprofile.FetchRefused || source.isInZone):
		fetched.isSourceExhausted = true // the replica has moved, so the next request is forwarded
	case errors.Is(err, partition.ErrOffsetOutOfRange) && !source.isLeader():
		fetched.isSourceExhausted = true // the leader decides the next request
	case chunkcache.GetMiss(err) != nil:
		fetched.miss, f.hasMiss = chunkcache.GetMiss(err), true
	default:
		t.errorCode = f.connection.server.translateReadError(t, source, err)
	}
}

// readReplica blocks unless isBuffered.
func (f *fetch) readReplica(
	reader *partition.Reader, fetched *fetchedPartition, isBuffered bool, destination []byte,
) (batches []byte, aborted []partition.AbortedRange, err error) {
	switch endOffset := f.getLimit(fetched.offsets); {
	case f.isCommittedOnly():
		return reader.ReadCommitted(destination[:0], fetched.offset, endOffset, len(destination), false, isBuffered)
	case isBuffered:
		batches, err = reader.ReadBuffered(destination[:0], fetched.offset, endOffset, len(destination), false)
	default:
		batches, err = reader.Read(destination[:0], fetched.offset, endOffset, len(destination), false)
	}
	return batches, nil, err
}

// getNextOffset returns the offset that follows the last record of batches.
func (p *fetchedPartition) getNextOffset() int64 {
	offset := p.offset
	for rest := recordbatch.Header(p.batches); len(rest) > 0; rest = rest[rest.GetSizeBytes():] {
		offset = rest.GetEndOffset()
	}
	return offset
}
