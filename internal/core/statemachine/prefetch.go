package statemachine

// MaxPrefetchDepth is the highest argument of Prefetcher.PrefetchState.
const MaxPrefetchDepth = 5

// MaxReaderPrefetchDepth is the highest argument of Prefetcher.PrefetchReader.
const MaxReaderPrefetchDepth = 2

// Prefetcher is implemented by a Machine of which a node has more instances than the CPU's cache holds.
// Its methods only start to load memory.
type Prefetcher interface {
	// PrefetchState loads what Apply uses at depth pointers from the machine. Each depth reads the
	// memory of the previous one, so the caller passes all its machines through one depth before the next.
	PrefetchState(depth int)
	// PrefetchReader is PrefetchState for what the start of a read uses, up to MaxReaderPrefetchDepth. It is safe for concurrent use.
	PrefetchReader(depth int)
	// PrefetchCommand loads the state that only command uses. It reads the first CommandPrefixBytes of that.
	PrefetchCommand(command []byte)
}

// CommandPrefixBytes covers what a Prefetcher reads of a command, also in Apply.
const CommandPrefixBytes = 96
