package sched

// Forker is a Queue whose tasks can use further cores for parts that share no mutable state. The
// result then does not depend on the order of the parts, so a simulation runs them one after another.
type Forker interface {
	// CanFork reports whether the queue is busy enough for Fork to be worth its wake-ups.
	CanFork() bool
	// Fork calls runPart once for each index below partCount, possibly concurrently, and returns after all calls.
	// Only a task of the queue calls it. runPart must not block.
	Fork(partCount int, runPart func(index int))
}
