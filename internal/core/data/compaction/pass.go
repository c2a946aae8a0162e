package compaction

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Limits bounds the memory and the steps of a pass. A zero field selects its default.
type Limits struct {
	// KeyMapBytes bounds the key map, which needs 21.3 bytes per key, and the marks, which need a bit per record. Default: 64 MiB.
	KeyMapBytes int
	// ReadBytes is the size of one read, after which a pass yields. Default: 1 MiB.
	ReadBytes int
	// ChunkBytes is the size from which rewritten batches are proposed. Default: 256 KiB.
	ChunkBytes int
	// ReportBytes is the size of the reads after which a pass reports its progress. Default: 64 MiB.
	ReportBytes int64
}

func (l Limits) applyDefaults() Limits {
	return Limits{
		KeyMapBytes: cmp.Or(l.KeyMapBytes, 64<<20), ReadBytes: cmp.Or(l.ReadBytes, 1<<20), ChunkBytes: cmp.Or(l.ChunkBytes, 256<<10),
		ReportBytes: cmp.Or(l.ReportBytes, 64<<20),
	}
}

// getBlockBytes returns the size of a write to the spill file. The pending blocks of all buckets need a quarter of KeyMapBytes.
func (l Limits) getBlockBytes() int {
	return max(l.KeyMapBytes/4/bucketCount/entryBytes, 1) * entryBytes
}

// longRewriteDivisor is the ratio of Limits.ReportBytes to the sources of a rewrite that the next leader can continue.
const longRewriteDivisor = 16

// lookaheadCount is the number of records whose slots are loaded together.
const lookaheadCount = 64

// pass compacts the segments of one plan. Its phases are:
//
//  1. Fill the key map from the dirty records, oldest first. If they have more keys than that holds, group the
//     hashes of all records in a spill file, and mark the superseded records of one bucket at a time.
//  2. Rewrite the segments that have removable records or should merge, oldest first.
//  3. Record the result.
//
// A long pass reports that it has begun, and which segments it has filtered, so that the next leader resumes it; see resumption.go.
// A tombstone is removed only by a later pass than the one that has removed the earlier records of its key,
// so a pass can end at any step. Each of its commands is void after a rewrite that it has not made itself.
type pass struct {
	plan    *plan
	limits  Limits
	scanner scanner
	hasher  keyHasher
	keys    keyMap // zero while the pass needs no hashes
	marks   markSet
	spill   *spillFile
	builder chunkBuilder
	yielder yielder

	// Work areas for one batch.
	filter    recordbatch.Filter
	lookahead [lookaheadCount]hashedRecord
	isKept    []bool
	filtered  []byte

	// runStep is the current phase.
	runStep func() (*output, error)
	// isFiltering is set from the second phase on.
	isFiltering bool
	// reportedBytes is scanner.totalBytes at the last report.
	reportedBytes int64
	hasReported   bool
	// result.CleanedOffset is the end of the offsets that the first phase has covered so far.
	result partition.PassResult
	// groupEnd is the index after the segments that the current probe or rewrite concerns.
	groupEnd int
	// probed is the position before which its segment has no removable record.
	probed position
	// chunkStartBytes is scanner.totalBytes at the end of the previous chunk.
	chunkStartBytes int64
}

// output is a command of a pass: chunk, or else result.
type output struct {
	chunk  partition.RewriteChunk
	result *partition.PassResult
	// removesRecords is set for the chunk that installs its segment.
	removesRecords bool
	// chunkCommand lacks only its time, so that the event loop need not copy the chunk.
	chunkCommand []byte
}

// isLast reports whether the pass ends with o.
func (o *output) isLast() bool { return o.result != nil && !o.result.IsUnfinished }

func (o *output) encode(now time.Time) []byte {
	if o.result != nil {
		return partition.EncodeFinishPass(*o.result, now)
	}
	partition.SetCommandTime(o.chunkCommand, now)
	return o.chunkCommand
}

// newPass returns a pass that may create the file spillPath. Its owner must call close.
func newPass(reader *partition.Reader, planned *plan, limits Limits, salt uint64, fileSystem vfs.FS, spillPath string) *pass {
	planned.limitAttempt()
	p := &pass{
		plan: planned, limits: limits, hasher: newKeyHasher(salt),
		scanner: scanner{reader: reader, segments: planned.segments, startOffset: planned.startOffset, readBytes: limits.ReadBytes},
		spill:   &spillFile{fileSystem: fileSystem, path: spillPath, blockBytes: limits.getBlockBytes()},
		result: partition.PassResult{
			CleanedOffset: planned.targetOffset, ExpiredOffset: planned.expiredOffset, LastRewriteID: planned.lastRewriteID,
			HasTombstones: planned.resumed.HasTombstones,
		},
	}
	if firstOffset := planned.getFirstMappedOffset(); firstOffset < planned.targetOffset {
		p.beginMapping(firstOffset)
	} else {
		p.beginFiltering()
	}
	return p
}

// advance reads about Limits.ReadBytes, and processes them. It blocks. An output is valid until the next call, and
// must commit before a later one is proposed. The pass ends with an error, or with the output that isLast.
func (p *pass) advance() (*output, error) {
	if !p.isFiltering && !p.hasReported && p.isReportDue() {
		return p.reportProgress(p.plan.targetOffset, p.plan.resumed.ResumeOffset, p.plan.resumed.AttemptCount+1), nil
	}
	return p.runStep()
}

// close removes the spill file. It blocks.
func (p *pass) close() { p.spill.remove() }

func (p *pass) isReportDue() bool {
	return p.scanner.totalBytes-p.reportedBytes >= p.limits.ReportBytes
}

func (p *pass) reportProgress(targetOffset, resumeOffset int64, attemptCount int) *output {
	report := p.result
	report.IsUnfinished, report.CleanedOffset, report.ResumeOffset, report.AttemptCount = true, targetOffset, resumeOffset, attemptCount
	report.PolicyDigest, report.PlannedMillis = p.plan.policyDigest, p.plan.plannedAt.UnixMilli()
	p.reportedBytes, p.hasReported = p.scanner.totalBytes, true
	return &output{result: &report}
}

// visitBuffer reads batches if none are unread, and calls visitBatch for each until visit returns false.
func (p *pass) visitBuffer(visit func(*hashedRecord) bool) (isStopped bool, err error) {
	for err = p.scanner.fillBuffer(); err == nil && !isStopped; {
		batch, firstNumber := p.scanner.takeBatch()
		if batch == nil {
			break
		}
		isStopped, err = p.visitBatch(batch, firstNumber, visit)
	}
	return isStopped, err
}

// visitBatch loads batch into p.filter, and calls visit for each record until that returns false.
func (p *pass) visitBatch(batch []byte, firstNumber int, visit func(*hashedRecord) bool) (isStopped bool, err error) {
	if err := p.filter.Load(batch); err != nil {
		return false, err
	}
	pending, isAborted, isMarker := p.lookahead[:0], p.scanner.isAborted(batch), recordbatch.Header(batch).IsMarker()
	visitPending := func() {
		if p.yielder.yieldIfDue(); p.keys.slots != nil {
			p.keys.loadSlots(pending)
		}
		for index := 0; index < len(pending) && !isStopped; index++ {
			isStopped = !visit(&pending[index])
		}
		pending, firstNumber = pending[:0], firstNumber+len(pending)
	}
	err = p.filter.VisitKeys(func(record recordbatch.Record) bool {
		next := hashedRecord{
			offset: record.Offset, number: firstNumber + len(pending), hasKey: record.Key != nil && !isAborted && !isMarker, isTombstone: record.IsTombstone,
			isObsolete: isAborted || isMarker && record.Offset < p.plan.lastOffset,
		}
		if p.keys.slots != nil && next.hasKey {
			next.hash = p.hasher.hashKey(record.Key)
		}
		if pending = append(pending, next); len(pending) == len(p.lookahead) {
			visitPending()
		}
		return !isStopped
	})
	visitPending()
	return isStopped, err
}

// isRemovable concerns a record of the scanner's segment. A committed record without a key is never removable.
//
// A marker goes in the same pass as the aborted records before it. A consumer gets records and aborted transactions
// from one state of the log, so it needs the marker only as long as one of those records.
func (p *pass) isRemovable(record *hashedRecord) bool {
	return record.isObsolete || record.isTombstone && record.hasKey && record.offset < p.plan.expiredOffset ||
		p.marks.isMarked(p.scanner.segmentIndex, record.number) || record.hasKey && p.keys.slots != nil && p.keys.isSuperseded(record.hash, record.offset)
}

// beginFiltering starts the second phase at the first unfiltered segment.
func (p *pass) beginFiltering() {
	p.isFiltering, p.result.CleanedOffset = true, min(p.result.CleanedOffset, p.plan.targetOffset)
	if staged := p.plan.staged; staged != nil {
		p.runAfterReport(p.plan.resumeIndex, func() { p.continueRewrite(*staged) })
	} else {
		p.beginGroup(p.plan.resumeIndex)
	}
}

// runAfterReport reports that the segments before index are filtered, and then calls begin.
func (p *pass) runAfterReport(index int, begin func()) {
	p.runStep = func() (*output, error) {
		report := p.reportProgress(p.result.CleanedOffset, p.plan.segments[index].BaseOffset, 0)
		begin()
		return report, nil
	}
}

// beginGroup continues the second phase at a segment.
func (p *pass) beginGroup(index int) {
	if index == len(p.plan.segments) || p.plan.segments[index].BaseOffset >= p.result.CleanedOffset {
		p.runStep = func() (*output, error) { return &output{result: &p.result}, nil }
		return
	}
	if index > p.plan.resumeIndex && p.isReportDue() {
		p.runAfterReport(index, func() { p.beginGroup(index) })
		return
	}
	var isMergeDue bool
	if p.groupEnd, isMergeDue = p.plan.findGroupEnd(index, p.result.CleanedOffset); isMergeDue {
		p.beginRewrite(index)
		return
	}
	if p.scanner.seekSegment(index); p.probed.segmentIndex == index {
		p.scanner.seekPosition(p.probed)
	}
	p.runStep = p.probeSegment
}

// probeSegment looks for a removable record. A segment without one costs a read, and no replication.
func (p *pass) probeSegment() (*output, error) {
	isFound, err := p.visitBuffer(func(record *hashedRecord) bool { return !p.isRemovable(record) })
	switch {
	case err != nil:
	case isFound:
		p.beginRewrite(p.scanner.segmentIndex)
	case p.scanner.isAtSegmentEnd():
		p.beginGroup(p.scanner.segmentIndex + 1)
	default:
		p.probed = p.scanner.position
	}
	return nil, err
}

// beginRewrite reports first if the rewrite is long, or if the replicated state has a report, which must describe the rewrite.
func (p *pass) beginRewrite(index int) {
	var sourceBytes int64
	for _, source := range p.plan.segments[index:p.groupEnd] {
		sourceBytes += source.BatchBytes
	}
	if p.hasReported || p.plan.resumed.IsUnfinished || sourceBytes > p.limits.ReportBytes/longRewriteDivisor {
		p.runAfterReport(index, func() { p.beginChunks(index) })
	} else {
		p.beginChunks(index)
	}
}

func (p *pass) beginChunks(index int) {
	p.result.LastRewriteID++
	p.scanner.seekSegment(index)
	p.runStep = func() (*output, error) { // the previous chunk is valid until now
		p.builder.beginRewrite(p.result.LastRewriteID, p.plan.segments[index].BaseOffset, p.plan.segments[p.groupEnd-1].EndOffset)
		p.runStep = p.buildChunk
		return p.buildChunk()
	}
}

func (p *pass) buildChunk() (*output, error) {
	if err := p.scanner.fillBuffer(); err != nil {
		return nil, err
	}
	for p.builder.getChunkBytes() < p.limits.ChunkBytes && !p.builder.isComplete() {
		batch, firstNumber := p.scanner.takeBatch()
		// After an interruption, a long run of removed records must not be lost to the next one.
		if batch == nil && p.plan.resumed.IsUnfinished && p.scanner.totalBytes-p.chunkStartBytes > p.limits.ReportBytes/longRewriteDivisor {
			p.builder.closeGap(p.builder.nextOffset)
			break
		}
		if batch == nil {
			return nil, nil
		}
		kept, err := p.filterBatch(batch, firstNumber)
		if err != nil {
			return nil, err
		}
		p.builder.addBatch(batch, kept)
	}
	next := &output{removesRecords: p.builder.isComplete(), chunk: p.builder.takeChunk()}
	next.chunkCommand = partition.EncodeRewriteChunk(next.chunk, time.Time{})
	if p.chunkStartBytes = p.scanner.totalBytes; next.removesRecords {
		p.beginGroup(p.groupEnd)
	}
	return next, nil
}

// filterBatch returns batch without its removable records, or nothing if those are all. The result is valid until the next call.
func (p *pass) filterBatch(batch []byte, firstNumber int) ([]byte, error) {
	keptCount := 0
	p.isKept = p.isKept[:0]
	_, err := p.visitBatch(batch, firstNumber, func(record *hashedRecord) bool {
		isKept := !p.isRemovable(record)
		if p.isKept = append(p.isKept, isKept); isKept {
			keptCount++
		}
		return true
	})
	switch {
	case err != nil || keptCount == 0:
		return nil, err
	case keptCount == len(p.isKept):
		return batch, nil
	default:
		p.filtered = p.filter.AppendKept(p.filtered[:0], func(index int) bool { return p.isKept[index] })
		return p.filtered, nil
	}
}
