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

// maxRoundCount bounds the key maps of a pass, and so the reads that a change of leader wastes.
const maxRoundCount = 8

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

// advance makes at most one read, and processes it. It blocks. If it returns a command, that must
// commit before the next call. The pass ends with an error, or with the output that has its result.
func (p *pass) advance() (*output, error) { return p.runStep() }

// visitBuffer reads batches if none are unread, and calls visit for each record until that returns false.
func (p *pass) visitBuffer(visit func(record recordbatch.Record, recordNumber int) bool) (isStopped bool, err error) {
	for err = p.scanner.fillBuffer(); err == nil && !isStopped; {
		batch, recordNumber := p.scanner.takeBatch()
		if batch == nil {
			break
		}
		err = recordbatch.VisitKeys(batch, func(record recordbatch.Record) bool {
			isStopped = !visit(record, recordNumber)
			recordNumber++
			return !isStopped
		})
	}
	return isStopped, err
}

func (p *pass) beginRound() {
	p.roundCount++
	p.keys.reset(p.result.CleanedOffset)
	p.scanner.seekOffset(p.result.CleanedOffset)
	p.runStep = p.fillKeyMap
}

func (p *pass) fillKeyMap() (*output, error) {
	isFull, err := p.visitBuffer(func(record recordbatch.Record, _ int) bool {
		if record.Offset < p.keys.baseOffset || record.Key == nil {
			return true
		}
		p.result.CleanedOffset, p.result.HasTombstones = record.Offset, p.result.HasTombstones || record.IsTombstone
		return p.keys.addKey(p.hasher.hashKey(record.Key), record.Offset)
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
	_, err := p.visitBuffer(func(record recordbatch.Record, recordNumber int) bool {
		if !p.marks.isMarked(p.scanner.segmentIndex, recordNumber) && p.isSupersededInMap(record) {
			p.marks.addMark(p.scanner.segmentIndex, recordNumber)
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

func (p *pass) isSupersededInMap(record recordbatch.Record) bool {
	return record.Key != nil && p.keys.keyCount > 0 && record.Offset < p.result.CleanedOffset &&
		p.keys.isSuperseded(p.hasher.hashKey(record.Key), record.Offset)
}

// isRemovable concerns a record of the scanner's segment. A record without a key is never removable.
func (p *pass) isRemovable(record recordbatch.Record, recordNumber int) bool {
	return record.IsTombstone && record.Key != nil && record.Offset < p.plan.expiredOffset ||
		p.marks.isMarked(p.scanner.segmentIndex, recordNumber) || p.isSupersededInMap(record)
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
	isFound, err := p.visitBuffer(func(record recordbatch.Record, recordNumber int) bool { return !p.isRemovable(record, recordNumber) })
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
		batch, recordNumber := p.scanner.takeBatch()
		if batch == nil {
			return nil, nil
		}
		err := p.builder.addBatch(batch, func(record recordbatch.Record) bool {
			recordNumber++
			return !p.isRemovable(record, recordNumber-1)
		})
		if err != nil {
			return nil, err
		}
	}
	next := &output{removesRecords: p.builder.isComplete(), chunk: p.builder.takeChunk()}
	if next.removesRecords {
		p.beginGroup(p.groupEnd)
	}
	return next, nil
}
