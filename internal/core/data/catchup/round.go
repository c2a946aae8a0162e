package catchup

import (
	"fmt"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// round copies the snapshot of one source. Its steps are: request the manifest, plan the
// missing ranges, request and write their chunks, and sync. A large gap is striped over
// further sources, which divides their load and lets the fastest contribute most.
type round struct {
	transfer *Transfer
	// sources is ordered from the least recently used. One of them has all of manifest.
	sources   []*source
	isStriped bool

	manifest       manifest
	manifestTime   time.Time
	missingRanges  []fileRange // not yet requested, in request order
	remainingBytes int64       // the size of missingRanges
	gapBytes       int64       // the initial value of remainingBytes
	// freedBytes is the size of the local files that manifest lacks, such as uploaded ones. Only an exhausted disk sets it.
	freedBytes int64
	// chunks are requested and not yet passed to the disk. They are written in
	// request order, so that a file is always a prefix of the source's.
	chunks        deque.Deque[*chunk]
	inFlightBytes int64       // of chunks, and of those that wait for the disk
	lastWrite     *chunkWrite // nil once it has finished
}

type chunk struct {
	fileRange
	source   *source
	endsFile bool
	result   response
	frame    []byte // the memory of result; nil until it arrives
}

func startRound(t *Transfer, first *source) *round {
	r := &round{transfer: t, sources: []*source{first}}
	first.requestManifest(func(received manifest) {
		if !t.reachesTarget(received) {
			first.reportFailure(fmt.Errorf("applied index %d is below the minimum index %d: %w",
				received.Checkpoint.Position.Index, t.request.Target.MinIndex, errcode.ErrUnavailable))
			return
		}
		r.manifest, r.manifestTime = received, t.getTime()
		r.planRanges()
	})
	return r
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
		if err := t.destination.prepare(local, r.manifest.Files); err != nil {
			return err
		}
		t.destination.observeLocalFiles(local.Files())
		missingRanges = t.destination.listMissingRanges(r.manifest.Files)
		return t.destination.deleteObsoleteFiles(r.manifest)
	}, func() {
		r.missingRanges = missingRanges
		for _, missing := range missingRanges {
			r.remainingBytes += missing.SizeBytes
		}
		r.gapBytes, t.largestGapBytes = r.remainingBytes, max(t.largestGapBytes, r.remainingBytes)
		if needsSpace {
			r.freedBytes = sumUnlistedBytes(local.Files(), r.manifest.Files)
		}
		t.progress.recordGap(r.gapBytes)
		t.hasLargeGap = r.remainingBytes > smallGapChunks*t.service.config.ChunkBytes
		if t.hasLargeGap && t.stagnantRoundCount+1 < maxStagnantRounds {
			r.manifest.MachineState = nil // this round cannot be the last, and may wait long for admission
		}
		if t.hasLargeGap {
			t.releaseStartSlot()
		}
		t.updateRank()
		t.service.admission.trigger.Schedule()
		r.completeIfWritten()
	})
}

// sumUnlistedBytes returns the size of the elements of files whose names listed lacks.
func sumUnlistedBytes(files, listed []statemachine.File) (sizeBytes int64) {
	isListed := make(map[string]bool, len(listed))
	for _, file := range listed {
		isListed[file.Name] = true
	}
	for _, file := range files {
		if !isListed[file.Name] {
			sizeBytes += file.SizeBytes
		}
	}
	return sizeBytes
}

// addStripeSources asks the other followers which ranges they have, unless it has done so.
// It asks the leader if there are none, and the only source may be loaded.
func (r *round) addStripeSources() {
	if r.isStriped {
		return
	}
	r.isStriped = true
	t, first := r.transfer, r.sources[0]
	members := t.sources.listStripeSources(t.request.Target.Sources)
	needsReserve := len(members) == 0 && first.client.loadBytes > minLoadedBytes
	if needsReserve {
		members = t.sources.selectUnused(t.request.Target.Sources)
	}
	for _, member := range members {
		if added, err := openSource(t, member); err == nil {
			r.sources, added.isReserve = append(r.sources, added), needsReserve
			added.requestManifest(func(manifest) {})
		}
	}
}

// requestChunk requests the start of the first missing range and returns its size.
func (r *round) requestChunk() int64 {
	missing := &r.missingRanges[0]
	next := &chunk{fileRange: *missing}
	next.SizeBytes = min(missing.SizeBytes, r.transfer.service.window.getRequestBytes())
	missing.Offset += next.SizeBytes
	missing.SizeBytes -= next.SizeBytes
	if next.endsFile = missing.SizeBytes == 0; next.endsFile {
		r.missingRanges = r.missingRanges[1:]
	}
	r.remainingBytes -= next.SizeBytes
	r.inFlightBytes += next.SizeBytes
	r.chunks.PushBack(next)
	next.source = r.chooseChunkSource(next.fileRange)
	next.source.sendRequest(sourceRequest{Range: &next.fileRange}, func(result response, frame []byte) {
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
			r.transfer.handleReadFailure(first.source.member, first.Name, first.result.err)
			return
		}
		r.writeChunk(r.chunks.PopFront())
	}
}

func (r *round) writeChunk(arrived *chunk) {
	t := r.transfer
	t.service.stats.ReceivedBytes += uint64(arrived.SizeBytes)
	t.progress.recordChunk(arrived.SizeBytes, t.getTime())
	t.service.silence.recordChunk(arrived.SizeBytes)
	t.sampleRate()
	delaysLocalAppends := t.service.config.observeChunk(t.service.admission.ExceedsReservation())
	t.service.admission.RecordTransfer(arrived.SizeBytes, delaysLocalAppends || arrived.result.delaysAppends)
	if last := r.lastWrite; last != nil && t.disk.isLastWaiting(&last.diskTask) && last.canAppend(arrived) {
		last.chunks = append(last.chunks, arrived)
		return
	}
	write := &chunkWrite{chunks: []*chunk{arrived}}
	write.run = func() error { return write.writeTo(t.destination) }
	write.done = func(err error) { r.finishWrite(write, err) }
	r.lastWrite = write
	t.disk.submit(&write.diskTask)
}

func (r *round) finishWrite(write *chunkWrite, err error) {
	t, s := r.transfer, r.transfer.service
	if r.lastWrite == write {
		r.lastWrite = nil
	}
	for _, written := range write.chunks {
		r.inFlightBytes -= written.SizeBytes
		s.releaseChunk(written.SizeBytes)
		s.schedule.leadBytes += float64(written.SizeBytes)
	}
	if t.checkDiskResult(r, err) {
		for _, written := range write.chunks {
			s.spareFrames.recycleBuffer(written.frame)
		}
		t.retryDelay, t.failureCount = 0, 0
		r.completeIfWritten()
	}
}

func (r *round) completeIfWritten() {
	if t := r.transfer; r.remainingBytes == 0 && r.inFlightBytes == 0 {
		t.runOnDisk(t.destination.syncAll, func() { t.handleRoundCompletion(r.manifest, t.getTime().Sub(r.manifestTime)) })
	}
}

// abandon releases what the round holds, except for chunks that wait for the disk.
func (r *round) abandon() {
	for _, used := range r.sources {
		used.close()
	}
	for r.chunks.Len() > 0 {
		r.transfer.service.releaseChunk(r.chunks.PopFront().SizeBytes)
	}
}
