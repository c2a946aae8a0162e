package segment

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// maxCombinationCount bounds the attempts per block, and so the chance that a wrong one passes the checksum.
const maxCombinationCount = 64

// ReadUnverifiedFile implements statemachine.FileEditor.
func (l *Log) ReadUnverifiedFile(name string, position int64, buffer []byte) error {
	view := l.copyLayout()
	segment, err := l.resolveRange(&view, name, fileRange{position, buffer})
	if err != nil {
		return fmt.Errorf("read segment %q: %w", name, err)
	}
	return l.classifyError(segment, l.files.readAt(aroundDamage, segment.fileKey, position, buffer), fs.ErrNotExist)
}

// PrepareMerge implements statemachine.FileEditor. It rewrites a damaged header or index, and returns whole blocks.
func (l *Log) PrepareMerge(name string, start, end int64) (mergeStart, mergeEnd int64, err error) {
	reader, index, err := l.restoreIndex(name)
	if err != nil || start >= reader.segment.end.position {
		return 0, 0, err
	}
	if _, err := reader.readFileHeader(); err != nil {
		if err := l.RepairFile(name, 0, encodeFileHeader(index.baseOffset)); err != nil {
			return 0, 0, err
		}
	}
	return index.getStart(index.findByPosition(start)).position, index.getEntry(index.findByPosition(end - 1)).end.position, nil
}

// restoreIndex returns the index of a segment, which it rewrites if that is damaged.
func (l *Log) restoreIndex(name string) (reader segmentReader, index blockIndex, err error) {
	view := l.copyLayout()
	segment, err := l.resolveRange(&view, name, fileRange{})
	if err != nil {
		return reader, index, err
	}
	reader = l.newReader(fromMemoryOrFile, &view, segment)
	if index, err = reader.getIndex(); err == nil {
		return reader, index, nil
	}
	if index, err = reader.rebuildIndex(); err != nil {
		return reader, index, err
	}
	if index.last.end != segment.end {
		return reader, index, fmt.Errorf("the index and the batch at offset %d are damaged: %w", index.last.end.offset, codec.ErrCorruption)
	}
	return reader, index, l.RepairFile(name, segment.end.position, index.encode())
}

// MergeCopies implements statemachine.FileEditor.
func (l *Log) MergeCopies(name string, mergeStart, mergeEnd int64, copies [][]byte) error {
	local := make([]byte, mergeEnd-mergeStart)
	reader, index, err := l.restoreIndex(name)
	if err = cmp.Or(err, l.ReadUnverifiedFile(name, mergeStart, local)); err != nil {
		return err
	}
	for position := mergeStart; position < mergeEnd; {
		block := index.findByPosition(position)
		start, end := index.getStart(block), index.getEntry(block).end
		if position = end.position; reader.visitBlocks(&index, block, block, acceptBatch) == nil {
			continue
		}
		if end.position > mergeEnd {
			return fmt.Errorf("the block at offset %d has grown during the merge: %w", start.offset, codec.ErrCorruption)
		}
		var blocks [][]byte
		for _, content := range append([][]byte{local}, copies...) {
			blocks = append(blocks, content[start.position-mergeStart:end.position-mergeStart])
		}
		if merged := mergeBlocks(blocks, start, end); merged != nil {
			err = cmp.Or(err, l.RepairFile(name, start.position, merged))
		} else {
			err = fmt.Errorf("the %d copies of offsets %d to %d have no intact combination: %w", len(blocks), start.offset, end.offset, codec.ErrCorruption)
		}
	}
	return err
}

func acceptBatch(recordbatch.Header) bool { return true }

// mergeBlocks returns a combination of blocks, the copies of the one from start to end, that passes its checksums, or nil.
func mergeBlocks(blocks [][]byte, start, end boundary) []byte {
	conflicts, merged, unmasked := findConflicts(blocks, start.position), bytes.Clone(blocks[0]), make([]byte, len(blocks[0]))
	for combination := range maxCombinationCount {
		for _, conflict := range conflicts {
			candidates := conflict.listCandidates()
			copy(merged[conflict.start:conflict.end], blocks[candidates[combination%len(candidates)]][conflict.start:])
			combination /= len(candidates)
		}
		if combination > 0 { // all have been tried
			break
		}
		if copy(unmasked, merged); visitBatches(unmasked, start, end, acceptBatch) == nil {
			return merged
		}
	}
	return nil
}

// conflict is a run of pages in each of which the same copies differ.
type conflict struct {
	start, end int
	// versions has, for each copy, the index of the first one that equals it.
	versions []int
}

// findConflicts compares blocks, which begin at position in their files.
func findConflicts(blocks [][]byte, position int64) (conflicts []conflict) {
	for start, end := 0, 0; start < len(blocks[0]); start = end {
		end = min(start+vfs.PageBytes-int((position+int64(start))%vfs.PageBytes), len(blocks[0]))
		versions := make([]int, len(blocks))
		for index, block := range blocks {
			versions[index] = slices.IndexFunc(blocks, func(other []byte) bool { return bytes.Equal(block[start:end], other[start:end]) })
		}
		switch last := len(conflicts) - 1; {
		case slices.Max(versions) == 0:
		case last >= 0 && conflicts[last].end == start && slices.Equal(conflicts[last].versions, versions):
			conflicts[last].end = end
		default:
			conflicts = append(conflicts, conflict{start: start, end: end, versions: versions})
		}
	}
	return conflicts
}

// listCandidates returns one copy of each version, the most frequent first.
func (c conflict) listCandidates() []int {
	counts := make([]int, len(c.versions))
	for _, version := range c.versions {
		counts[version]++
	}
	return slices.Compact(slices.SortedFunc(slices.Values(c.versions), func(left, right int) int {
		return cmp.Or(counts[right]-counts[left], left-right)
	}))
}
