// Package registry is the replicated state of the transactional IDs in one coordinator shard: the current
// producer of each, and the participants and the decision of its last transaction.
//
// Each transaction gets a number from the shard's counter. A decision is final, and its participants stay in the
// registry until all have applied it. Only then can the next transaction of the ID begin.
//
// The package performs no I/O and is not safe for concurrent use.
package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/codec"
)

const btreeDegree = 16

// Registry is one replica's copy.
type Registry struct {
	// rows shares its nodes and rows with snapshots.
	rows         *btree.BTreeG[*Row]
	lastNumber   uint64
	lastRecovery AbortAll

	// The remaining fields are derived. activeRows has the rows whose State.IsActive, by number, and idleRows the others.
	activeRows map[uint64]*Row
	idleRows   *btree.BTreeG[*Row]
	total      usage
	userUsage  map[string]usage
	// OnChange, unless nil, receives each row whose transaction is or was active. Apply calls it.
	OnChange func(*Row)
}

// New returns an empty Registry.
func New() *Registry {
	return &Registry{
		rows: btree.NewG(btreeDegree, func(a, b *Row) bool { return a.ID < b.ID }),
		idleRows: btree.NewG(btreeDegree, func(a, b *Row) bool {
			return cmp.Or(cmp.Compare(a.OwnerName, b.OwnerName), cmp.Compare(a.UpdatedMillis, b.UpdatedMillis), cmp.Compare(a.ID, b.ID)) < 0
		}),
		activeRows: map[uint64]*Row{}, userUsage: map[string]usage{},
	}
}

// GetRow returns nil for an unknown ID.
func (r *Registry) GetRow(id string) *Row {
	row, _ := r.rows.Get(&Row{ID: id})
	return row
}

// GetActiveRow returns the row whose transaction has number and may be open at a participant, or nil.
func (r *Registry) GetActiveRow(number uint64) *Row { return r.activeRows[number] }

// CountRows returns the number of IDs.
func (r *Registry) CountRows() int { return r.rows.Len() }

// ListRows returns all rows by ascending ID.
func (r *Registry) ListRows() []*Row { return listRows(r.rows) }

func listRows(rows *btree.BTreeG[*Row]) []*Row {
	return slices.Collect(func(yield func(*Row) bool) { rows.Ascend(yield) })
}

// ListActiveRows returns the rows whose State.IsActive, by ascending number.
func (r *Registry) ListActiveRows() []*Row {
	return slices.SortedFunc(maps.Values(r.activeRows), func(a, b *Row) int { return cmp.Compare(a.Number, b.Number) })
}

// putRow adds row, or replaces the one with its ID.
func (r *Registry) putRow(row *Row) {
	replaced, isReplaced := r.rows.ReplaceOrInsert(row)
	if isReplaced {
		r.unindexRow(replaced)
	}
	if r.addUsage(row, 1); row.State.IsActive() {
		r.activeRows[row.Number] = row
	} else {
		r.idleRows.ReplaceOrInsert(row)
	}
	if r.OnChange != nil && (row.State.IsActive() || isReplaced && replaced.State.IsActive()) {
		r.OnChange(row)
	}
}

func (r *Registry) deleteRow(row *Row) {
	r.rows.Delete(row)
	r.unindexRow(row)
}

func (r *Registry) unindexRow(row *Row) {
	if r.addUsage(row, -1); row.State.IsActive() {
		delete(r.activeRows, row.Number)
	} else {
		r.idleRows.Delete(row)
	}
}

// Document is the stored form of a Registry. It is zero for one that has applied no command.
type Document struct {
	Rows         []*Row   `cbor:"1,keyasint,omitempty"`
	LastNumber   uint64   `cbor:"2,keyasint,omitempty"`
	LastRecovery AbortAll `cbor:"3,keyasint,omitzero"`
}

// TakeSnapshot takes constant time. Its result is safe for concurrent use.
func (r *Registry) TakeSnapshot() (buildDocument func() Document) {
	rows, lastNumber, lastRecovery := r.rows.Clone(), r.lastNumber, r.lastRecovery
	return func() Document {
		return Document{Rows: listRows(rows), LastNumber: lastNumber, LastRecovery: lastRecovery}
	}
}

// Restore returns the Registry of document.
func Restore(document Document) (*Registry, error) {
	r := New()
	r.lastNumber, r.lastRecovery = document.LastNumber, document.LastRecovery
	for index, row := range document.Rows {
		if row == nil || r.GetRow(row.ID) != nil || row.State > StateAborted || row.Number > r.lastNumber || row.State.IsActive() && r.activeRows[row.Number] != nil {
			return nil, fmt.Errorf("transactional ID %d of %d is duplicate or inconsistent: %w", index, len(document.Rows), codec.ErrMalformed)
		}
		r.putRow(row)
	}
	return r, nil
}
