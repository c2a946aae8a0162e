package stall

import "time"

const (
	// A group may change its leader for stalls while it has had fewer than maxChangeBurst changes beyond one per changeInterval.
	changeInterval = 15 * time.Second
	maxChangeBurst = 4
)

// ChangeBudget bounds the rate of a group's handovers, even if its own load causes the stalls of each
// leader. Every replica counts all leader changes, so the bound outlasts them. The zero value is full.
type ChangeBudget struct{ refilledAt time.Time }

// RecordChange takes the election of a leader. One that needs no budget, such as the return of the preferred leader, can overdraw it by one.
func (b *ChangeBudget) RecordChange(now time.Time) {
	b.refilledAt = now.Add(min(max(b.refilledAt.Sub(now), 0)+changeInterval, (maxChangeBurst+1)*changeInterval))
}

// AllowsChange reports whether the budget has a further change.
func (b *ChangeBudget) AllowsChange(now time.Time) bool {
	return b.refilledAt.Sub(now) <= (maxChangeBurst-1)*changeInterval
}
