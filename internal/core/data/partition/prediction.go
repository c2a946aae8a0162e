package partition

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/core/raft"
)

// PredictEndOffset returns the end offset that m would have after applying entries, and changes nothing.
// It ignores a seal among entries, after which all records are deleted.
func (m *Machine) PredictEndOffset(entries []raft.Entry) int64 {
	if len(entries) == 0 {
		return m.GetOffsets().End
	}
	dryRun := Machine{attributes: m.attributes, dryRunEndOffset: m.GetOffsets().End, producers: producerTable{
		producerList: m.producers.clone(), slotsByID: maps.Clone(m.producers.slotsByID), freeSlots: slices.Clone(m.producers.freeSlots),
	}}
	dryRun.producers.evicted, dryRun.transactions = slices.Clone(m.producers.evicted), m.transactions.Clone()
	for _, entry := range entries {
		if entry.Kind == raft.EntryCommand {
			dryRun.Apply(uint64(entry.Term), entry.Data)
		}
	}
	return dryRun.dryRunEndOffset
}

// isDryRun reports whether m is the copy of PredictEndOffset, which has no log and supports only Apply.
func (m *Machine) isDryRun() bool { return m.log == nil }
