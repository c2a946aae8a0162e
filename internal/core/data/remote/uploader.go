package remote

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	maxRunningUploadCount = 4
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
	appendBytesPerSecond float64
	waiting              deque.Deque[*upload]
	runningCount         int
}

// upload is the transfer of one segment file.
type upload struct {
	ctx   context.Context
	store *objectstore.Store
	// key has its digest once done has received nil.
	key       objectstore.SegmentKey
	sizeBytes int64
	// hasBacklog means that further segments of the partition are due.
	hasBacklog bool
	// readFile fills buffer with verified bytes of the file. It blocks.
	readFile func(position int64, buffer []byte) error
	// done receives nil only after the object was read back intact from the cluster's store.
	done func(error)
}

func (u *uploader) enqueue(next *upload) {
	u.waiting.PushBack(next)
	u.startUploads()
}

func (u *uploader) startUploads() {
	for u.runningCount < maxRunningUploadCount && u.waiting.Len() > 0 {
		u.runningCount++
		next := u.waiting.PopFront()
		u.computeDigest(next, newFileHasher(next, u.chunkBytes))
	}
}

func (u *uploader) finishUpload(finished *upload, err error) {
	u.runningCount--
	u.startUploads()
	finished.done(err)
}

// chooseSteadyRate spreads an upload for which no other waits, because a burst would delay appends. Otherwise it returns 0.
func (u *uploader) chooseSteadyRate(current *upload) (bytesPerSecond float64) {
	if current.hasBacklog || u.waiting.Len() > 0 {
		return 0
	}
	return minUploadBytesPerSecond + steadyAppendRateFactor*u.appendBytesPerSecond
}

// computeDigest is the only pass under limiter, because a request must not wait for the loop. It sets the average rate of the others.
func (u *uploader) computeDigest(current *upload, file *fileHasher) {
	if pause := u.limiter.GetPause(u.loop.Now()); pause > 0 {
		u.loop.PostAfter(pause, func() { u.computeDigest(current, file) })
		return
	}
	var chunk []byte
	readChunk := func(*objectstore.Session) (err error) {
		chunk, err = file.readChunk()
		return err
	}
	u.pool.Run(current.ctx, current.store, readChunk, func(err error) {
		if err != nil {
			u.finishUpload(current, err)
			return
		}
		u.limiter.ChargeStep(int64(len(chunk)), minUploadBytesPerSecond+appendRateFactor*u.appendBytesPerSecond, u.observeTransfer, u.loop.Now())
		if !file.isAtEnd() {
			var pause time.Duration
			if bytesPerSecond := u.chooseSteadyRate(current); bytesPerSecond > 0 {
				pause = time.Duration(float64(len(chunk)) / bytesPerSecond * float64(time.Second))
			}
			u.loop.PostAfter(pause, func() { u.computeDigest(current, file) })
			return
		}
		current.key.Digest = file.getDigest()
		file.rewind()
		u.putObject(current, file)
	})
}

func (u *uploader) putObject(current *upload, file *fileHasher) {
	put := func(session *objectstore.Session) error {
		return session.PutStream(current.key.String(), &objectBody{file: file, expectedDigest: current.key.Digest}, current.sizeBytes)
	}
	verify := func(session *objectstore.Session) error { return verifyUpload(session, current.key, current.sizeBytes) }
	u.pool.Run(objectstore.WithRate(current.ctx, u.chooseSteadyRate(current)), current.store, put, func(err error) {
		if err != nil {
			u.finishUpload(current, err)
			return
		}
		u.pool.Run(objectstore.WithRate(current.ctx, u.chooseSteadyRate(current)), current.store, verify, func(err error) { u.finishUpload(current, err) })
	})
}

// verifyUpload returns nil only if the cluster's store has the intact object. It checks store-id between the write and
// the read, because both could otherwise reach a wrong location, such as a volume that is then mounted again.
func verifyUpload(session *objectstore.Session, key objectstore.SegmentKey, sizeBytes int64) error {
	if err := session.CheckStoreID(); err != nil {
		return err
	}
	if err := session.VerifySegment(key, sizeBytes); err != nil {
		return fmt.Errorf("read the upload back: %w", err)
	}
	return nil
}

// fileHasher reads a file in order, and hashes what it has read.
type fileHasher struct {
	readFile            func(position int64, buffer []byte) error
	position, sizeBytes int64
	buffer              []byte
	hash                hash.Hash
}

func newFileHasher(source *upload, chunkBytes int64) *fileHasher {
	return &fileHasher{readFile: source.readFile, sizeBytes: source.sizeBytes, buffer: make([]byte, min(chunkBytes, source.sizeBytes)), hash: sha256.New()}
}

// readChunk returns bytes that are valid until its next call.
func (f *fileHasher) readChunk() ([]byte, error) {
	chunk := f.buffer[:min(int64(len(f.buffer)), f.sizeBytes-f.position)]
	if err := f.readFile(f.position, chunk); err != nil {
		return nil, err
	}
	f.position += int64(len(chunk))
	f.hash.Write(chunk)
	return chunk, nil
}

func (f *fileHasher) isAtEnd() bool { return f.position == f.sizeBytes }

func (f *fileHasher) getDigest() objectstore.Digest { return objectstore.Digest(f.hash.Sum(nil)) }

func (f *fileHasher) rewind() {
	f.position = 0
	f.hash.Reset()
}

// objectBody fails before its last chunk if the file has changed since its digest was
// computed. An intact object with the same key is thus never replaced by other bytes.
type objectBody struct {
	file           *fileHasher
	expectedDigest objectstore.Digest
	unread         []byte
	err            error
}

func (b *objectBody) Read(destination []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		b.unread, b.err = b.file.readChunk()
		if b.err == nil && b.file.isAtEnd() {
			if b.err = io.EOF; b.file.getDigest() != b.expectedDigest {
				b.unread, b.err = nil, fmt.Errorf("the file changed during its upload: expected digest %x, actual %x", b.expectedDigest, b.file.getDigest())
			}
		}
	}
	if len(b.unread) == 0 {
		return 0, b.err
	}
	copiedBytes := copy(destination, b.unread)
	b.unread = b.unread[copiedBytes:]
	return copiedBytes, nil
}
