package remote

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// The store's latency limits the rate of small uploads, and the bandwidth of a connection that of large ones. So a further
	// upload starts while the running ones are below both their number and their size in Limits.ChunkBytes.
	maxRunningUploadCount = 32
	maxRunningChunkCount  = 512
	// maxBufferedChunkCount is the size up to which a segment is read only once.
	maxBufferedChunkCount = 2
	// uploadProgressTimeout covers the time in which a store makes a whole segment durable.
	uploadProgressTimeout = time.Minute
	// The reserved rate is minUploadBytesPerSecond, plus appendRateFactor times the rate at which the node's leaders append.
	minUploadBytesPerSecond = 16 << 20
	appendRateFactor        = 2
	// steadyAppendRateFactor replaces it for each of the three passes of an upload without a backlog, which then keeps up alone.
	steadyAppendRateFactor = 4
)

// uploader copies segment files to the store, in FIFO order. It never deletes an object, because the
// command of an upload whose outcome is unknown may still commit. Garbage collection removes the others.
type uploader struct {
	loop       sched.Queue
	pool       *objectstore.Pool
	chunkBytes int64
	// observeTransfer is pacing.Meter.ObserveTransfer.
	observeTransfer func(exceedsReservation bool) bool

	limiter              pacing.Limiter
	trigger              *sched.Trigger // runs readChunks
	appendBytesPerSecond float64
	// waiting have not started. hashing have, and wait for the limiter before their next chunk.
	waiting, hashing deque.Deque[*upload]
	runningCount     int
	runningBytes     int64
}

// upload is the transfer of one segment file.
type upload struct {
	ctx     context.Context
	cancel  context.CancelFunc
	segment segment.Segment
	idCheck *idCheck // has the store
	// key has its digest once done has received nil.
	key objectstore.SegmentKey
	// hasBacklog means that the uploads of the partition are behind.
	hasBacklog            bool
	isStarted, isVerified bool
	// readFile fills buffer with verified bytes of the file. It blocks.
	readFile func(position int64, buffer []byte) error
	// done receives nil only after the object was read back intact from the cluster's store. It may be omitted after cancel.
	done func(error)

	file   *chunkReader
	digest hash.Hash
}

func (u *uploader) enqueue(next *upload) {
	u.waiting.PushBack(next)
	u.trigger.Schedule()
}

// readChunks runs the first pass of uploads, which computes their digests. It is the only pass under
// limiter, because a request must not wait for the loop. It sets the average rate of the others.
func (u *uploader) readChunks() {
	for u.hashing.Len() > 0 || u.canStartUpload() {
		if pause := u.limiter.GetPause(u.loop.Now()); pause > 0 {
			u.trigger.ScheduleAfter(pause)
			return
		}
		if u.hashing.Len() > 0 {
			u.readChunk(u.hashing.PopFront())
		} else if next := u.waiting.PopFront(); next.ctx.Err() == nil {
			u.runningCount, u.runningBytes = u.runningCount+1, u.runningBytes+next.segment.FileBytes
			next.isStarted, next.file, next.digest = true, newChunkReader(next, u.chunkBytes), sha256.New()
			u.readChunk(next)
		}
	}
}

func (u *uploader) canStartUpload() bool {
	return u.waiting.Len() > 0 && u.runningCount < maxRunningUploadCount && u.runningBytes < maxRunningChunkCount*u.chunkBytes
}

func (u *uploader) finishUpload(finished *upload, err error) {
	u.runningCount, u.runningBytes = u.runningCount-1, u.runningBytes-finished.segment.FileBytes
	finished.file = nil
	u.trigger.Schedule()
	finished.done(err)
}

// chooseSteadyRate spreads an upload that is not behind, because a burst would delay appends. Otherwise it returns 0.
func (u *uploader) chooseSteadyRate(current *upload) (bytesPerSecond float64) {
	if current.hasBacklog || u.waiting.Len() > 0 {
		return 0
	}
	return minUploadBytesPerSecond + steadyAppendRateFactor*u.appendBytesPerSecond
}

func (u *uploader) readChunk(current *upload) {
	file, sizeBytes := current.file, current.file.countNextBytes()
	u.limiter.ChargeStep(sizeBytes, minUploadBytesPerSecond+appendRateFactor*u.appendBytesPerSecond, u.observeTransfer, u.loop.Now())
	hashChunk := func(*objectstore.Session) error {
		chunk, err := file.readChunk()
		current.digest.Write(chunk)
		return err
	}
	u.runStep(current.ctx, current, hashChunk, func() {
		if file.isAtEnd() {
			u.putObject(current)
			return
		}
		var pause time.Duration
		if bytesPerSecond := u.chooseSteadyRate(current); bytesPerSecond > 0 {
			pause = time.Duration(float64(sizeBytes) / bytesPerSecond * float64(time.Second))
		}
		u.loop.PostAfter(pause, func() {
			u.hashing.PushBack(current)
			u.readChunks()
		})
	})
}

// runStep calls next if operation succeeds, and otherwise ends the upload.
func (u *uploader) runStep(ctx context.Context, current *upload, operation func(*objectstore.Session) error, next func()) {
	u.pool.Run(ctx, current.idCheck.store, operation, func(err error) {
		if err != nil {
			u.finishUpload(current, err)
		} else {
			next()
		}
	})
}

// putObject checks store-id between the write and the read-back, because both could otherwise
// reach a wrong location, such as a volume that is then mounted again.
func (u *uploader) putObject(current *upload) {
	current.key.Digest = objectstore.Digest(current.digest.Sum(nil))
	key, body, sizeBytes := current.key.String(), current.file.newBody(), current.segment.FileBytes
	checksum := body.expectedChecksum
	put := func(session *objectstore.Session) error { return session.PutStream(key, body, sizeBytes) }
	verify := func(session *objectstore.Session) error {
		if err := session.VerifyChecksum(key, sizeBytes, checksum); err != nil {
			return fmt.Errorf("read the upload back: %w", err)
		}
		return nil
	}
	u.runStep(objectstore.WithRate(current.ctx, u.chooseSteadyRate(current)), current, put, func() {
		current.idCheck.checkStoreID(func(err error) {
			if err != nil {
				u.finishUpload(current, err)
				return
			}
			u.runStep(objectstore.WithRate(current.ctx, u.chooseSteadyRate(current)), current, verify, func() { u.finishUpload(current, nil) })
		})
	})
}
