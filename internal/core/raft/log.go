package raft

import (
	"fmt"
	"slices"
	"sort"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/prefetch"
)

// entryOverheadBytes is the memory that an entry occupies besides its data. Counting
// it makes every limit in bytes a limit on the number of entries too.
const entryOverheadBytes = 56

// maxCapacityRatio is the ratio of an array's capacity to its length above which a compaction replaces it.
const maxCapacityRatio = 8

// entryLog is the in-memory suffix of a replica's log and the configurations in it.
type entryLog struct {
	// base is the committed entry before entries[0]. It is zero in an empty replica.
	base    Position
	entries []Entry
	// startOffsets[i] is the value of endOffset before entries[i] was appended, so the
	// size of any range is one subtraction.
	startOffsets []int64
	endOffset    int64
	// baseOffset and lastTerm repeat both ends of the arrays, which are rarely in the CPU's cache.
	baseOffset int64
	lastTerm   Term
	// configurations is ordered by index and never empty. Its first element is committed.
	configurations []indexedConfiguration
	recoveries     recoveryTable
	// Compactions from a base at or after lastTableIndex leave those two as they are.
	lastTableIndex Index
}

// indexedConfiguration is a configuration that is in effect from index on.
type indexedConfiguration struct {
	Configuration
	index Index
}

func newEntryLog(checkpoint Checkpoint) entryLog {
	return entryLog{
		base:           checkpoint.Position,
		lastTerm:       checkpoint.Position.Term,
		configurations: []indexedConfiguration{{checkpoint.Configuration, checkpoint.Position.Index}},
		recoveries:     slices.Clone(checkpoint.Recoveries),
		lastTableIndex: checkpoint.Position.Index + 1,
	}
}

func (l *entryLog) getLastIndex() Index { return l.base.Index + Index(len(l.entries)) }

func (l *entryLog) getLastPosition() Position { return l.getPosition(l.getLastIndex()) }

// getPosition requires an index from base.Index to the last index.
func (l *entryLog) getPosition(index Index) Position {
	switch index {
	case l.base.Index:
		return l.base
	case l.getLastIndex():
		return Position{Index: index, Term: l.lastTerm}
	default:
		return l.entries[index-l.base.Index-1].getPosition()
	}
}

func (l *entryLog) hasPosition(position Position) bool {
	return l.base.Index <= position.Index && position.Index <= l.getLastIndex() && l.getPosition(position.Index) == position
}

// findPossibleMatch returns the last position whose index and term are both at or
// below those of limit, or zero. No later one can be in a log that ends at limit.
func (l *entryLog) findPossibleMatch(limit Position) Position {
	if l.base.Index > limit.Index || l.base.Term > limit.Term {
		return Position{}
	}
	count := sort.Search(len(l.entries), func(offset int) bool {
		return l.entries[offset].Index > limit.Index || l.entries[offset].Term > limit.Term
	})
	return l.getPosition(l.base.Index + Index(count))
}

// getEntries returns the entries in (afterIndex, lastIndex]. The result aliases the log.
func (l *entryLog) getEntries(afterIndex, lastIndex Index) []Entry {
	return slices.Clip(l.entries[afterIndex-l.base.Index : lastIndex-l.base.Index])
}

// getBatch returns the entry after afterIndex, and as many more as fit into maxBytes.
func (l *entryLog) getBatch(afterIndex Index, maxBytes int64) []Entry {
	lastIndex := afterIndex + 1
	for lastIndex < l.getLastIndex() && l.countBytes(afterIndex, lastIndex+1) <= maxBytes {
		lastIndex++
	}
	return l.getEntries(afterIndex, lastIndex)
}

// countBytes returns the size of the entries in (afterIndex, lastIndex] that are in memory.
func (l *entryLog) countBytes(afterIndex, lastIndex Index) int64 {
	return max(0, l.getOffsetAfter(lastIndex)-l.getOffsetAfter(afterIndex))
}

func (l *entryLog) getOffsetAfter(index Index) int64 {
	switch {
	case index <= l.base.Index:
		return l.baseOffset
	case index >= l.getLastIndex():
		return l.endOffset
	default:
		return l.startOffsets[index-l.base.Index]
	}
}

// getLatestConfiguration returns the configuration in effect, committed or not.
// The pointer is valid until the log changes.
func (l *entryLog) getLatestConfiguration() *indexedConfiguration {
	return &l.configurations[len(l.configurations)-1]
}

// getConfigurationAt requires an index at or after base.Index.
func (l *entryLog) getConfigurationAt(index Index) Configuration {
	return l.configurations[l.findConfiguration(index)].Configuration
}

// findConfiguration returns the offset in configurations of the one in effect at index.
func (l *entryLog) findConfiguration(index Index) int {
	offset := len(l.configurations) - 1
	for l.configurations[offset].index > index {
		offset--
	}
	return offset
}

// appendEntry requires a valid entry that directly follows the log.
func (l *entryLog) appendEntry(entry Entry) {
	if expected := l.getLastIndex() + 1; entry.Index != expected {
		panic(fmt.Sprintf("append to the log: expected index %d, actual %d", expected, entry.Index))
	}
	if err := l.indexEntry(&entry); err != nil {
		panic(fmt.Sprintf("append entry %d to the log: %v", entry.Index, err))
	}
	l.entries, l.lastTerm = appendDoubling(l.entries, entry), entry.Term
	l.startOffsets = appendDoubling(l.startOffsets, l.endOffset)
	l.endOffset += entryOverheadBytes + int64(len(entry.Data))
}

// indexEntry records the configuration or the recoveries that entry holds.
func (l *entryLog) indexEntry(entry *Entry) error {
	switch entry.Kind {
	case EntryConfiguration:
		configuration, err := decodeConfiguration(entry.Data)
		l.configurations = append(l.configurations, indexedConfiguration{configuration, entry.Index})
		l.lastTableIndex = max(l.lastTableIndex, entry.Index)
		return err
	case EntryRecovery:
		recoveries, err := codec.Unmarshal[[]Recovery](entry.Data)
		for _, recovery := range recoveries {
			recovery.Position = entry.getPosition()
			l.recoveries = append(l.recoveries, recovery)
		}
		l.lastTableIndex = max(l.lastTableIndex, entry.Index)
		return err
	case EntryCommand, EntryNoOp:
	}
	return nil
}

// buildCheckpoint requires an index from base.Index to the last index. The result does not alias the log.
func (l *entryLog) buildCheckpoint(index Index) Checkpoint {
	checkpoint := Checkpoint{Position: l.getPosition(index), Configuration: l.getConfigurationAt(index)}
	checkpoint.Recoveries = slices.Concat(l.recoveries.getPrefix(index)).compactThrough(index, &checkpoint.Configuration)
	return checkpoint
}

// truncateAfter drops the entries after index and reverts their configurations and recoveries.
func (l *entryLog) truncateAfter(index Index) {
	keptCount := index - l.base.Index
	l.endOffset, l.lastTerm = l.getOffsetAfter(index), l.getPosition(index).Term
	clear(l.entries[keptCount:])
	l.entries, l.startOffsets = l.entries[:keptCount], l.startOffsets[:keptCount]
	l.configurations = slices.Delete(l.configurations, l.findConfiguration(index)+1, len(l.configurations))
	l.recoveries = l.recoveries.getPrefix(index)
}

// compactThrough drops the entries up to index, which must be committed.
func (l *entryLog) compactThrough(index Index) {
	droppedCount, changesTables := int(index-l.base.Index), l.base.Index < l.lastTableIndex
	l.base, l.baseOffset = l.getPosition(index), l.getOffsetAfter(index)
	l.entries, l.startOffsets = dropPrefix(l.entries, droppedCount), dropPrefix(l.startOffsets, droppedCount)
	if !changesTables {
		return
	}
	if offset := l.findConfiguration(index); offset > 0 {
		// One always remains, and would keep the array of the last burst of changes.
		l.configurations = slices.Clone(l.configurations[offset:])
	}
	l.recoveries = l.recoveries.compactThrough(index, &l.configurations[0].Configuration)
}

// appendDoubling copies each element of a queue once, where append with its growth of a quarter would copy it four times.
func appendDoubling[Element any](elements []Element, added Element) []Element {
	if len(elements) == cap(elements) {
		elements = slices.Grow(elements, len(elements)+1)
	}
	elements = append(elements, added)
	prefetch.Elements(elements[min(len(elements)+1, cap(elements)):min(len(elements)+2, cap(elements))])
	return elements
}

// dropPrefix removes count elements in O(count) time. It releases the array when
// none remain, so that an idle group holds no buffer, and replaces one that a past burst has enlarged.
func dropPrefix[Element any](elements []Element, count int) []Element {
	switch keptCount := len(elements) - count; {
	case keptCount == 0:
		return nil
	case keptCount <= count && cap(elements) > maxCapacityRatio*len(elements):
		return slices.Clone(elements[count:])
	case keptCount <= count:
		return slices.Delete(elements, 0, count)
	default:
		clear(elements[:count])
		return elements[count:]
	}
}
