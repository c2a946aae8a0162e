package forward

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// remoteWaitTimeout bounds the wait of a request for remote segments. Their loads continue, and serve its repetition.
const remoteWaitTimeout = time.Second

// fileRead is the part of a query that may block.
type fileRead struct {
	reader *partition.Reader
	query  Query
	result *readResult
	// miss is set while the read waits for a remote segment.
	miss *chunkcache.Miss
}

// fileOperation executes the file reads of one request. It waits for remote segments off the read queue.
type fileOperation struct {
	server        *server
	maxBytes      int
	isLimitStrict bool

	// pending are the reads without a final result.
	pending    []fileRead
	totalBytes int
	hasBatches bool
	deadline   time.Time
	// repetition is nil until a read has missed.
	repetition *sched.Trigger
	isQueued   bool
	done       func()
}

// start begins at a random element of reads, so that maxBytes starves no partition.
func (o *fileOperation) start(reads []fileRead, done func()) {
	config := &o.server.config
	firstIndex := config.Random.IntN(len(reads))
	o.pending, o.done = slices.Concat(reads[firstIndex:], reads[:firstIndex]), done
	o.deadline = config.Loop.Now().Add(remoteWaitTimeout)
	o.server.queuedReadCount++
	o.queueReads()
}

func (o *fileOperation) queueReads() {
	if o.isQueued {
		return
	}
	o.isQueued = true
	o.server.readQueue.Post(func() {
		var newMisses []*chunkcache.Miss
		for index := range o.pending {
			if read := &o.pending[index]; read.miss == nil || read.miss.IsFinished() {
				if o.executeRead(read); read.miss != nil {
					newMisses = append(newMisses, read.miss)
				}
			}
		}
		o.server.config.Loop.Post(func() { o.handleReads(newMisses) })
	})
}

func (o *fileOperation) executeRead(read *fileRead) {
	var err error
	if reservedBytes := read.query.ReservedBytes; reservedBytes > 0 {
		err = read.execute(0, true)
		read.result.withholdBatchAbove(reservedBytes)
	} else {
		err = read.execute(o.maxBytes-o.totalBytes, o.totalBytes == 0)
		if o.totalBytes += len(read.result.Batches); o.isLimitStrict {
			read.result.withholdBatchAbove(o.maxBytes)
		}
	}
	o.hasBatches = o.hasBatches || len(read.result.Batches) > 0
	if read.miss = chunkcache.GetMiss(err); read.miss != nil && read.query.TimestampMillis == nil {
		err = nil // as for a partition that maxBytes has no room for
	}
	read.result.Err = encodeError(err)
}

// handleReads lets no partition with batches wait for the remote segment of another.
func (o *fileOperation) handleReads(newMisses []*chunkcache.Miss) {
	loop := o.server.config.Loop
	o.isQueued = false
	o.pending = slices.DeleteFunc(o.pending, func(read fileRead) bool { return read.miss == nil })
	isLookup := func(read fileRead) bool { return read.query.TimestampMillis != nil }
	if len(o.pending) == 0 || sched.IsDue(o.deadline, loop.Now()) || o.hasBatches && !slices.ContainsFunc(o.pending, isLookup) {
		if o.server.queuedReadCount--; o.repetition != nil {
			o.repetition.Stop()
		}
		o.done()
		return
	}
	if o.repetition == nil {
		o.repetition = sched.NewTrigger(loop, o.queueReads)
	}
	o.repetition.ScheduleAfter(o.deadline.Sub(loop.Now()))
	for _, miss := range newMisses {
		miss.Notify(o.repetition.Schedule)
	}
	if slices.ContainsFunc(o.pending, func(read fileRead) bool { return read.miss.IsFinished() }) {
		o.repetition.Schedule()
	}
}

func (r *readResult) withholdBatchAbove(maxBytes int) {
	if len(r.Batches) > maxBytes {
		r.Batches, r.Aborted, r.WithheldBytes = nil, nil, len(r.Batches)
	}
}

func (r *fileRead) execute(maxBytes int, allowOversizedBatch bool) (err error) {
	query, result := r.query, r.result
	if query.TimestampMillis != nil {
		result.FoundOffset, result.FoundMillis, err = r.reader.FindOffsetByTime(*query.TimestampMillis)
	}
	if err == nil && query.needsBatches(result) {
		maxBytes = max(min(maxBytes, query.MaxBytes), recordbatch.HeaderBytes)
		if query.IsCommittedOnly {
			result.Batches, result.Aborted, err = r.reader.ReadCommitted(nil, query.Offset, result.getOffsets().GetStable(), maxBytes, allowOversizedBatch, false)
		} else {
			result.Batches, err = r.reader.Read(nil, query.Offset, result.EndOffset, maxBytes, allowOversizedBatch)
		}
	}
	if result.IsStoreError = objectstore.IsStoreError(err) || chunkcache.GetMiss(err) != nil; err != nil && !errors.Is(err, partition.ErrOffsetOutOfRange) {
		// The replica has moved since the confirmation, its file awaits repair, or the object store has failed.
		return fmt.Errorf("%w: %w", errcode.ErrUnavailable, err)
	}
	return err
}
