package catchup

import "time"

const (
	// tailCopyTime leaves most of the 10 s of a drain with remote storage to its membership changes.
	tailCopyTime = 4 * time.Second
	// A node reserves minTailFraction for tails of any size, unless its policy allows less. It reserves
	// maxSharedTailFraction even if it shares the rate of a drain, because it may get the one hot partition.
	minTailFraction       = 1.0 / 6
	maxSharedTailFraction = 1.0 / 3
)

// chooseTailRate returns the reserved rate for copies of tailBytes with pacing.Policy.IsShortTail, whose highest
// ReservedFraction is policyFraction. The full rate would delay appends to finish sooner than anyone needs.
func chooseTailRate(tailBytes int64, policyFraction float64) (bytesPerSecond float64) {
	neededFraction := float64(tailBytes) / tailCopyTime.Seconds() / reservedBytesPerSecond
	fraction := min(max(neededFraction, min(policyFraction, minTailFraction)), max(policyFraction, maxSharedTailFraction))
	return fraction * reservedBytesPerSecond
}
