package compaction

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// Limits bounds the memory and the steps of a pass. A zero field selects its default.
type Limits struct {
	// KeyMapBytes bounds the key map, which needs 21.3 bytes per key. The marks get a quarter as much. Default: 64 MiB.
	KeyMapBytes int
	// ReadBytes is the size of one read, after which a pass yields. Default: 1 MiB.
	ReadBytes int
	// ChunkBytes is the size from which rewritten batches are proposed. Default: 256 KiB.
	ChunkBytes int
}

func (l Limits) applyDefaults() Limits {
	return Limits{KeyMapBytes: cmp.Or(l.KeyMapBytes, 64<<20), ReadBytes: cmp.Or(l.ReadBytes, 1<<20), ChunkBytes: cmp.Or(l.ChunkBytes, 256<<10)}
}

const (
	// maxRoundCount bounds the key maps of a pass, and so the reads that a change of leader wastes.
	maxRoundCount = 8
	// lookaheadCount is the number of records whose slots are loaded together.
	lookaheadCount = 64
)

// pass compacts the segments of one plan. Its phases are:
//
//  1. Fill the key map from the dirty records, oldest first.
//  2. If that has not reached the end: mark the records that it supersedes, and go back to 1 with an empty map.
//     Reading again is cheaper than replicating the log once per map.
//  3. Rewrite the segments that have removable records or should merge, oldest first.
//  4. Record the result.
//
// A tombstone is removed only by a later pass than the one that has removed the earlier records of its key,
// so a pass can end at any step. Each of its commands is void after a rewrite that it has not made itself.
type pass struct {
	plan    *plan
	limits  Limits
	scanner scanner
	hasher  keyHasher
	keys    keyMap
	marks   markSet
	builder chunkBuilder

	// Work areas for one batch.
	filter    recordbatch.Filter
	lookahead [lookaheadCount]hashedRecord
	isKept    []bool
	filtered  []byte

	// runStep is the current phase.
	runStep    func() (*output, error)
	roundCount int
	// result.CleanedOffset is the end of the offsets that the key maps have covered so far.
	result partition.PassResult
	// groupEnd is the index after the segments that the current probe or rewrite concerns.
	groupEnd int
}

// output is a command of a pass: chunk, or else result.
type output struct {
	chunk  partition.RewriteChunk
	result *partition.PassResult
	// removesRecords is set for the chunk that installs its segment.
	removesRecords bool
}

func (o *output) encode(now time.Time) []byte {
	if o.result != nil {
		return partition.EncodeFinishPass(*o.result, now)
	}
	return partition.EncodeRewriteChunk(o.chunk, now)
}

func newPass(reader *partition.Reader, planned *plan, limits Limits, salt uint64) *pass {
	p := &pass{
		plan: planned, limits: limits, hasher: newKeyHasher(salt),
		scanner: scanner{reader: reader, segments: planned.segments, startOffset: planned.startOffset, readBytes: limits.ReadBytes},
		keys:    newKeyMap(limits.KeyMapBytes, planned.dirtyOffset),
		marks:   newMarkSet(len(planned.segments)),
		result: partition.PassResult{
			CleanedOffset: min(planned.dirtyOffset, planned.getEndOffset()), ExpiredOffset: planned.expiredOffset, LastRewriteID: planned.lastRewriteID,
		},
	}
	if p.result.CleanedOffset < planned.getEndOffset() {
		p.beginRound()
	} else {
		p.beginGroup(0)
	}
	return p
}

// advance makes at most one read, and processes it. It blocks. An output is valid until the next call, and
// must commit before a later one is proposed. The pass ends with an error, or with the output that has its result.
func (p *pass) advance() (*output, error) { return p.runStep() }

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
	pending, needsHashes := p.lookahead[:0], p.roundCount > 0
	visitPending := func() {
		p.keys.loadSlots(pending)
		for index := 0; index < len(pending) && !isStopped; index++ {
			isStopped = !visit(&pending[index])
		}
		pending, firstNumber = pending[:0], firstNumber+len(pending)
	}
	err = p.filter.VisitKeys(func(record recordbatch.Record) bool {
		next := hashedRecord{offset: record.Offset, number: firstNumber + len(pending), hasKey: record.Key != nil, isTombstone: record.IsTombstone}
		if needsHashes && next.hasKey {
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

func (p *pass) beginRound() {
	p.roundCount++
	p.keys.reset(p.result.CleanedOffset)
	p.scanner.seekOffset(p.result.CleanedOffset)
	p.runStep = p.fillKeyMap
}

func (p *pass) fillKeyMap() (*output, error) {
	isFull, err := p.visitBuffer(func(record *hashedRecord) bool {
		if record.offset < p.keys.baseOffset || !record.hasKey {
			return true
		}
		p.result.CleanedOffset, p.result.HasTombstones = record.offset, p.result.HasTombstones || record.isTombstone
		return p.keys.addKey(record.hash, record.offset)
	})
	switch {
	case err != nil:
	case isFull && p.roundCount < maxRoundCount:
		p.scanner.seekSegment(0)
		p.runStep = p.markSuperseded
	case isFull:
		p.beginGroup(0)
	case p.scanner.offset == p.plan.getEndOffset():
		p.result.CleanedOffset = p.scanner.offset
		p.beginGroup(0)
	}
	return nil, err
}

func (p *pass) markSuperseded() (*output, error) {
	_, err := p.visitBuffer(func(record *hashedRecord) bool {
		if p.isSupersededInMap(record) {
			p.marks.addMark(p.scanner.segmentIndex, record.number)
		}
		return true
	})
	switch {
	case err != nil:
	case p.marks.getSizeBytes() > p.limits.KeyMapBytes/4: // the current map covers the unmarked rest
		p.beginGroup(0)
	case p.scanner.offset >= p.result.CleanedOffset:
		p.beginRound()
	}
	return nil, err
}

func (p *pass) isSupersededInMap(record *hashedRecord) bool {
	return record.hasKey && p.keys.isSuperseded(record.hash, record.offset)
}

// isRemovable concerns a record of the scanner's segment. A record without a key is never removable.
func (p *pass) isRemovable(record *hashedRecord) bool {
	return record.isTombstone && record.hasKey && record.offset < p.plan.expiredOffset ||
		p.marks.isMarked(p.scanner.segmentIndex, record.number) || p.isSupersededInMap(record)
}

// beginGroup continues the third phase at a segment.
func (p *pass) beginGroup(index int) {
	if index == len(p.plan.segments) || p.plan.segments[index].BaseOffset >= p.result.CleanedOffset {
		p.runStep = func() (*output, error) { return &output{result: &p.result}, nil }
		return
	}
	var isMergeDue bool
	if p.groupEnd, isMergeDue = p.plan.findGroupEnd(index, p.result.CleanedOffset); isMergeDue || p.marks.hasMarks(index) {
		p.beginRewrite(index)
		return
	}
	p.scanner.seekSegment(index)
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
	}
	return nil, err
}

func (p *pass) beginRewrite(index int) {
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
	if next.removesRecords {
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
