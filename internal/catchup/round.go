package catchup

import (
	"fmt"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/sched"
	"github.com/churnlog/churnlog/internal/statemachine"
)

// round copies one snapshot from one source. Its steps are: request the manifest,
// plan the missing ranges, request and write their chunks, and sync.
type round struct {
	transfer  *Transfer
	client    *client
	replicaID identity.ReplicaID // of the source

	requestIDs   []uint64  // unanswered
	waitingSince time.Time // the last response, or the request that followed it
	timeoutCheck *sched.Trigger

	manifest       manifest
	manifestTime   time.Time
	missingRanges  []fileRange // not yet requested, in request order
	remainingBytes int64       // the size of missingRanges
	gapBytes       int64       // the initial value of remainingBytes
	// chunks are requested and not yet passed to the disk. They are written in
	// request order, so that a file is always a prefix of the source's.
	chunks        deque.Deque[*chunk]
	inFlightCount int // chunks, and those that wait for the disk
}

type chunk struct {
	fileRange
	endsFile bool
	result   response
	frame    []byte // the memory of result; nil until it arrives
}

func startRound(t *Transfer, sourceClient *client, replicaID identity.ReplicaID) *round {
	r := &round{transfer: t, client: sourceClient, replicaID: replicaID}
	r.timeoutCheck = sched.NewTrigger(t.service.config.Loop, r.checkTimeout)
	sourceClient.rounds = append(sourceClient.rounds, r)
	r.sendRequest(nil, func(result response, _ []byte) {
		if err := r.acceptManifest(result); err != nil {
			t.handleSourceFailure(err)
			return
		}
		r.planRanges()
	})
	return r
}

func (r *round) getTime() time.Time { return r.transfer.service.config.Loop.Now() }

func (r *round) sendRequest(byteRange *fileRange, done func(result response, frame []byte)) {
	if len(r.requestIDs) == 0 {
		r.waitingSince = r.getTime()
		r.timeoutCheck.ScheduleAfter(r.transfer.responseTimeout)
	}
	request := sourceRequest{GroupID: r.transfer.request.GroupID, ReplicaID: r.replicaID, Range: byteRange}
	requestID := r.client.sendRequest(request, func(result response, frame []byte) {
		r.requestIDs, r.waitingSince = deleteElement(r.requestIDs, result.requestID), r.getTime()
		done(result, frame)
	})
	r.requestIDs = append(r.requestIDs, requestID)
}

func (r *round) checkTimeout() {
	t := r.transfer
	if len(r.requestIDs) == 0 {
		return
	}
	waitTime := r.getTime().Sub(r.waitingSince)
	if waitTime < t.responseTimeout {
		r.timeoutCheck.ScheduleAfter(t.responseTimeout - waitTime)
		return
	}
	t.responseTimeout = min(2*t.responseTimeout, maxResponseTimeout)
	t.handleSourceFailure(fmt.Errorf("no response for %s: %w", waitTime, errcode.ErrUnavailable))
	r.client.closeIfIdle() // the stream may be broken, so a retry must not reuse it
}

func (r *round) acceptManifest(result response) (err error) {
	if result.err != nil {
		return result.err
	}
	if r.manifest, err = decodeManifest(result.body); err != nil {
		return err
	}
	if t := r.transfer; !t.reachesTarget(r.manifest) {
		return fmt.Errorf("applied index %d is below the minimum index %d: %w",
			r.manifest.Checkpoint.Position.Index, t.request.Target.MinIndex, errcode.ErrUnavailable)
	}
	r.manifestTime = r.getTime()
	return nil
}

func (r *round) planRanges() {
	t := r.transfer
	local := t.request.Machine.TakeSnapshot()
	editor, hasEditor := t.request.Machine.(statemachine.FileEditor)
	needsSpace := t.service.config.Volume.IsExhausted()
	var missingRanges []fileRange
	t.runOnDisk(func() error {
		// The files that retention has passed may be all that keeps the copy from fitting.
		if hasEditor && needsSpace {
			if err := editor.DiscardFiles(r.manifest.MachineState); err != nil {
				return err
			}
		}
		t.destination.observeLocalFiles(local.Files())
		missingRanges = t.destination.listMissingRanges(r.manifest.Files)
		return t.destination.deleteObsoleteFiles(r.manifest)
	}, func() {
		r.missingRanges = missingRanges
		for _, missing := range missingRanges {
			r.remainingBytes += missing.SizeBytes
		}
		r.gapBytes = r.remainingBytes
		t.progress.recordGap(r.gapBytes)
		t.hasLargeGap = r.remainingBytes > smallGapChunks*t.service.config.ChunkBytes
		if t.hasLargeGap && t.stagnantRoundCount+1 < maxStagnantRounds {
			r.manifest.MachineState = nil // this round cannot be the last, and may wait long for admission
		}
		t.service.admission.trigger.Schedule()
		r.completeIfWritten()
	})
}

// requestChunk requests the start of the first missing range and returns its size.
func (r *round) requestChunk() int64 {
	missing := &r.missingRanges[0]
	next := &chunk{fileRange: *missing}
	next.SizeBytes = min(missing.SizeBytes, r.transfer.service.config.ChunkBytes)
	missing.Offset += next.SizeBytes
	missing.SizeBytes -= next.SizeBytes
	if next.endsFile = missing.SizeBytes == 0; next.endsFile {
		r.missingRanges = r.missingRanges[1:]
	}
	r.remainingBytes -= next.SizeBytes
	r.inFlightCount++
	r.chunks.PushBack(next)
	r.sendRequest(&next.fileRange, func(result response, frame []byte) {
		if actualBytes := int64(len(result.body)); result.err == nil && actualBytes != next.SizeBytes {
			result.err = fmt.Errorf("read %q: expected %d bytes, actual %d: %w",
				next.Name, next.SizeBytes, actualBytes, codec.ErrMalformed)
		}
		next.result, next.frame = result, frame
		r.writeArrivedChunks()
	})
	return next.SizeBytes
}

// writeArrivedChunks handles errors in request order too, so a source contributes
// every byte that precedes its damage.
func (r *round) writeArrivedChunks() {
	for r.chunks.Len() > 0 && r.chunks.Front().frame != nil {
		if first := r.chunks.Front(); first.result.err != nil {
			r.transfer.handleReadFailure(first.Name, first.result.err)
			return
		}
		r.writeChunk(r.chunks.PopFront())
	}
}

func (r *round) writeChunk(arrived *chunk) {
	t := r.transfer
	t.service.stats.ReceivedBytes += uint64(arrived.SizeBytes)
	t.progress.recordChunk(arrived.SizeBytes, r.getTime())
	delaysLocalAppends := t.service.config.Replicas.ObserveBulkTransfer()
	t.service.admission.RecordTransfer(arrived.SizeBytes, delaysLocalAppends || arrived.result.delaysAppends)
	t.disk.submit(diskTask{
		run: func() error {
			return t.destination.writeRange(arrived.Name, arrived.Offset, arrived.result.body, arrived.endsFile)
		},
		done: func(err error) {
			r.inFlightCount--
			r.client.stream.RecyclePayload(arrived.frame)
			t.service.releaseChunk(arrived.SizeBytes)
			if t.checkDiskResult(r, err) {
				t.retryDelay, t.failureCount = 0, 0
				r.completeIfWritten()
			}
		},
	})
}

func (r *round) completeIfWritten() {
	if t := r.transfer; r.remainingBytes == 0 && r.inFlightCount == 0 {
		t.runOnDisk(t.destination.syncAll, func() { t.handleRoundCompletion(r.manifest, r.getTime().Sub(r.manifestTime)) })
	}
}

// abandon releases what the round holds, except for chunks that wait for the disk.
func (r *round) abandon() {
	r.timeoutCheck.Stop()
	r.client.detachRound(r)
	for r.chunks.Len() > 0 {
		r.transfer.service.releaseChunk(r.chunks.PopFront().SizeBytes)
	}
}
