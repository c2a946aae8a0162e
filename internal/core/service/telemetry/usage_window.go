package telemetry

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
)

const (
	// UsageInterval is the time that one report of a node's usage covers.
	UsageInterval = 10 * time.Second
	usageSlots    = slot(UsageInterval / Interval)
	// Windows that are older than coarseInterval are merged into one for each multiple of it.
	coarseInterval = 2 * time.Minute
	coarseSlots    = slot(coarseInterval / Interval)
)

// usageWindow has the usage of all nodes from the samples of some consecutive slots.
type usageWindow struct {
	FirstSlot slot `cbor:"1,keyasint"`
	LastSlot  slot `cbor:"2,keyasint"`
	// Encoded is a usage. It never changes.
	Encoded []byte `cbor:"3,keyasint"`
}

func newUsageWindow(first, last slot, u *usage) usageWindow {
	u.truncateTables(MaxRowCount)
	return usageWindow{FirstSlot: first, LastSlot: last, Encoded: slices.Clone(codec.Marshal(u))}
}

// getStart and getEnd bound the requests of w. A late sample is in a slot after the end of its period.
func (w *usageWindow) getStart() slot { return w.FirstSlot - w.FirstSlot%usageSlots - usageSlots }
func (w *usageWindow) getEnd() slot   { return w.LastSlot - w.LastSlot%usageSlots }

// usageWindows is sorted, and no two of its elements share a slot.
type usageWindows []usageWindow

// sumUsages skips a window that it cannot decode.
func (windows usageWindows) sumUsages() *usage {
	sum := &usage{}
	for _, window := range windows {
		if decoded, err := codec.Unmarshal[usage](window.Encoded); err == nil {
			sum.add(&decoded)
		}
	}
	return sum
}

// merge adds the windows of other that share no slot with those that it has.
func (windows *usageWindows) merge(other usageWindows) {
	for _, added := range other {
		index, _ := slices.BinarySearchFunc(*windows, added.FirstSlot, func(w usageWindow, first slot) int { return cmp.Compare(w.LastSlot, first) })
		if index == len(*windows) || (*windows)[index].FirstSlot > added.LastSlot {
			*windows = slices.Insert(*windows, index, added)
		}
	}
}

// compact drops the expired windows, and merges the old ones. It keeps fewer than 50 unless samples were late.
func (windows *usageWindows) compact(now slot) {
	getCoarseNumber := func(w usageWindow) slot { return (w.getEnd() - 1) / coarseSlots }
	var compacted usageWindows
	for remaining := *windows; len(remaining) > 0; {
		number, count := getCoarseNumber(remaining[0]), 1
		for (number+2)*coarseSlots <= now && count < len(remaining) && getCoarseNumber(remaining[count]) == number {
			count++
		}
		window := remaining[0]
		if count > 1 {
			window = newUsageWindow(window.FirstSlot, remaining[count-1].LastSlot, remaining[:count].sumUsages())
		}
		if window.LastSlot > now-slot(Retention/Interval) {
			compacted = append(compacted, window)
		}
		remaining = remaining[count:]
	}
	*windows = compacted
}
