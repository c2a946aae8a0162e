package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// SearchOffsets returns the index of a partition in offsets, which is sorted by PartitionID.
// It is safe for concurrent use.
func SearchOffsets(offsets []Offset, partitionID identity.GroupID) (index int, isFound bool) {
	return slices.BinarySearchFunc(offsets, Offset{PartitionID: partitionID}, compareOffsets)
}

func compareOffsets(a, b Offset) int { return cmp.Compare(a.PartitionID, b.PartitionID) }

// sortCommit reorders offsets. Of two offsets for one partition, the later one counts.
func sortCommit(offsets []Offset) []Offset {
	slices.Reverse(offsets)
	slices.SortStableFunc(offsets, compareOffsets)
	return slices.CompactFunc(offsets, func(a, b Offset) bool { return a.PartitionID == b.PartitionID })
}

func (g *group) applyCommit(sender Sender, offsets []Offset, freeBytes int) error {
	if err := g.checkCommitter(sender, offsets); err != nil {
		return err
	}
	offsets = sortCommit(offsets)
	if err := checkSize("commit", g.measureGrowth(offsets), freeBytes); err != nil {
		return err
	}
	g.storeOffsets(offsets)
	g.dropPending(func(pending Offset) bool {
		_, isCommitted := SearchOffsets(offsets, pending.PartitionID)
		return isCommitted
	})
	return nil
}

// measureGrowth returns the bytes that storeOffsets adds.
func (g *group) measureGrowth(offsets []Offset) int {
	addedBytes := sumSizes(offsets, (*Offset).getSizeBytes)
	for _, offset := range offsets {
		if index, isFound := SearchOffsets(g.Offsets, offset.PartitionID); isFound {
			addedBytes -= g.Offsets[index].getSizeBytes()
		}
	}
	return addedBytes
}

// storeOffsets takes a result of sortCommit.
func (g *group) storeOffsets(offsets []Offset) {
	g.offsetBytes += g.measureGrowth(offsets)
	g.dropMarks(func(marked Offset) bool {
		_, isCommitted := SearchOffsets(offsets, marked.PartitionID)
		return isCommitted
	})
	sortedCount := len(g.Offsets)
	for _, offset := range offsets {
		if index, isFound := SearchOffsets(g.Offsets[:sortedCount], offset.PartitionID); isFound {
			g.Offsets[index] = offset
		} else {
			g.Offsets = append(g.Offsets, offset)
		}
	}
	if len(g.Offsets) > sortedCount {
		slices.SortFunc(g.Offsets, compareOffsets)
	}
}

// checkCommitter accepts a member in StateJoining, which commits before it gives up its
// partitions, but not in StateSyncing, where the generation has no assignment yet.
func (g *group) checkCommitter(sender Sender, offsets []Offset) error {
	if g.hasConsumers() {
		return g.checkConsumerCommit(sender, offsets)
	}
	if sender.Generation < 0 && g.State == StateEmpty {
		return nil
	}
	err := g.checkSender(sender)
	if err == nil && g.State == StateSyncing {
		return ErrRebalanceInProgress
	}
	return err
}

func (g *group) applyOffsetDeletion(sender Sender, partitionIDs []identity.GroupID) error {
	if sender.Generation != g.Generation {
		return fmt.Errorf("%w: generation %d has started since the check of its subscriptions", ErrGroupNotEmpty, g.Generation)
	}
	g.removeOffsets(newPartitionFilter(partitionIDs))
	return nil
}

// newPartitionFilter sorts partitionIDs, and returns a predicate for their offsets.
func newPartitionFilter(partitionIDs []identity.GroupID) func(Offset) bool {
	slices.Sort(partitionIDs)
	return func(offset Offset) bool {
		_, isListed := slices.BinarySearch(partitionIDs, offset.PartitionID)
		return isListed
	}
}

func (g *group) removeOffsets(isRemoved func(Offset) bool) {
	g.Offsets = slices.Clone(slices.DeleteFunc(g.Offsets, isRemoved)) // releases the capacity
	g.offsetBytes = sumSizes(g.Offsets, (*Offset).getSizeBytes)
	g.dropPending(isRemoved)
	g.dropMarks(isRemoved)
}

// selectOffsets sorts fetch.PartitionIDs. The result is valid until the next command.
func (g *group) selectOffsets(fetch *FetchOffsets) (selected []Offset) {
	if fetch.IncludesAll {
		return g.Offsets
	}
	slices.Sort(fetch.PartitionIDs)
	fetch.PartitionIDs = slices.Compact(fetch.PartitionIDs)
	for _, partitionID := range fetch.PartitionIDs {
		if index, isFound := SearchOffsets(g.Offsets, partitionID); isFound {
			selected = append(selected, g.Offsets[index])
		}
	}
	return selected
}
