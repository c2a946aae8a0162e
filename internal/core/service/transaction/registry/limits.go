package registry

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// MaxBytes bounds the sum of Row.GetSizeBytes.
	MaxBytes = 4 << 20
	// idRetention is how long an ID lasts without a transaction.
	idRetention = 7 * 24 * time.Hour
)

// usage is the size of the idle and of the active rows.
type usage struct{ idleBytes, activeBytes int }

func (u usage) getSizeBytes() int { return u.idleBytes + u.activeBytes }

// add accepts a nil row.
func (u usage) add(row *Row, sign int) usage {
	switch {
	case row == nil:
	case row.State.IsActive():
		u.activeBytes += sign * row.GetSizeBytes()
	default:
		u.idleBytes += sign * row.GetSizeBytes()
	}
	return u
}

func (r *Registry) addUsage(row *Row, sign int) {
	r.total = r.total.add(row, sign)
	if r.userUsage[row.OwnerName] = r.userUsage[row.OwnerName].add(row, sign); r.userUsage[row.OwnerName] == (usage{}) {
		delete(r.userUsage, row.OwnerName)
	}
}

// GetSizeBytes returns the sum of Row.GetSizeBytes.
func (r *Registry) GetSizeBytes() int { return r.total.getSizeBytes() }

// putRowWithinLimits is putRow that evicts idle IDs to stay within MaxBytes: the oldest of the user that has the most.
// Active rows cannot be evicted, so those of one user may take only half of what the others leave.
func (r *Registry) putRowWithinLimits(row *Row) error {
	replaced, owned := r.GetRow(row.ID), r.userUsage[row.OwnerName]
	if replaced != nil && replaced.OwnerName == row.OwnerName {
		owned = owned.add(replaced, -1)
	}
	availableBytes := MaxBytes - r.total.add(replaced, -1).activeBytes
	if row.OwnerName != "" && row.State == StateOngoing {
		availableBytes = (availableBytes+owned.activeBytes)/2 - owned.activeBytes
	}
	if row.GetSizeBytes() > availableBytes {
		return fmt.Errorf("%w: transactional ID %q needs %d bytes, and %d are available", ErrFull, row.ID, row.GetSizeBytes(), max(availableBytes, 0))
	}
	for r.putRow(row); r.GetSizeBytes() > MaxBytes; {
		r.deleteRow(r.chooseEvictedRow(row))
	}
	return nil
}

// chooseEvictedRow requires an idle row other than kept.
func (r *Registry) chooseEvictedRow(kept *Row) (evicted *Row) {
	for _, userName := range slices.Sorted(maps.Keys(r.userUsage)) {
		if evicted == nil || r.userUsage[userName].idleBytes > r.userUsage[evicted.OwnerName].idleBytes {
			r.visitIdleRows(userName, math.MinInt64, func(row *Row) bool {
				if row != kept {
					evicted = row
				}
				return row == kept
			})
		}
	}
	return evicted
}

// visitIdleRows visits the idle rows of a user from minMillis on, oldest first, until visit returns false.
func (r *Registry) visitIdleRows(userName string, minMillis int64, visit func(*Row) bool) {
	r.idleRows.AscendGreaterOrEqual(&Row{OwnerName: userName, UpdatedMillis: minMillis}, func(row *Row) bool {
		return row.OwnerName == userName && visit(row)
	})
}

// listAgingRows returns the idle rows that have expired at nowMillis, or have no time.
func (r *Registry) listAgingRows(nowMillis int64) (rows []*Row) {
	collect := func(row *Row) bool {
		isAging := row.UpdatedMillis == statemachine.UnknownMillis || nowMillis-row.UpdatedMillis >= idRetention.Milliseconds()
		if isAging {
			rows = append(rows, row)
		}
		return isAging
	}
	for _, userName := range slices.Sorted(maps.Keys(r.userUsage)) {
		r.visitIdleRows(userName, math.MinInt64, func(row *Row) bool { return row.UpdatedMillis != statemachine.UnknownMillis && collect(row) })
		r.visitIdleRows(userName, statemachine.UnknownMillis, collect)
	}
	return rows
}

// NeedsExpiry reports whether an Expire at nowMillis would change r.
func (r *Registry) NeedsExpiry(nowMillis int64) bool { return len(r.listAgingRows(nowMillis)) > 0 }

func (r *Registry) expireRows(nowMillis int64) {
	for _, row := range r.listAgingRows(nowMillis) {
		if row.UpdatedMillis != statemachine.UnknownMillis {
			r.deleteRow(row)
			continue
		}
		changed := *row
		changed.UpdatedMillis = nowMillis
		r.putRow(&changed)
	}
}
