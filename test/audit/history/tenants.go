package history

import (
	"cmp"
	"slices"
	"time"
)

// quotaBurstTime is for how long a client may have saved its rate.
const quotaBurstTime = time.Second

// checkTransfers allows the rate, a burst, and the one request that a node serves before it throttles.
func (c *checker) checkTransfers() {
	for _, transfer := range c.Transfers {
		if allowedBytes := (transfer.End - transfer.Start + quotaBurstTime).Seconds() * float64(transfer.BytesPerSecond); float64(transfer.Bytes-transfer.LargestBytes) > allowedBytes {
			c.violations.Add("exceeded-quota", "%+v", transfer)
		}
	}
}

// checkOwnerships requires that no partition has two owners at once.
func (c *checker) checkOwnerships() {
	latest := map[Partition]Ownership{} // by End
	for _, ownership := range slices.SortedFunc(slices.Values(c.Ownerships), func(a, b Ownership) int { return cmp.Compare(a.Start, b.Start) }) {
		previous := latest[ownership.Partition]
		if ownership.Start < min(previous.End, ownership.End) {
			c.violations.Add("two-owners", "%+v and %+v", previous, ownership)
		}
		if ownership.End > previous.End {
			latest[ownership.Partition] = ownership
		}
	}
}
