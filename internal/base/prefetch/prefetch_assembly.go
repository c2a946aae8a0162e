//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches each line of 64 bytes that overlaps the range. No address causes a fault.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, sizeBytes uintptr)
