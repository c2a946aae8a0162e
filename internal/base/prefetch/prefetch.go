// Package prefetch starts to load memory into the CPU's cache, without waiting for it.
//
// A miss takes 120 to 380 ns if the next load depends on it, and under 20 ns if it overlaps with
// others. The functions read nothing that the program can observe, so they accept nil, and memory
// that another goroutine writes. journal/many-partitions.md has the measurements.
package prefetch

import "unsafe"

// Object prefetches all of *object.
func Object[Value any](object *Value) {
	if object != nil {
		prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Range prefetches the bytes of *object from start to end.
func Range[Value any](object *Value, start, end uintptr) {
	if object != nil {
		prefetchRange(unsafe.Add(unsafe.Pointer(object), start), end-start)
	}
}

// Start prefetches the first element.
func Start[Element any](elements []Element) { Elements(elements[:min(len(elements), 1)]) }

// Interface prefetches the first cache line of the object to which the dynamic value of reference points.
func Interface(reference any) {
	prefetchRange((*[2]unsafe.Pointer)(unsafe.Pointer(&reference))[1], 1)
}

// Elements prefetches all elements.
func Elements[Element any](elements []Element) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// End prefetches the last element, and the one that the next append writes.
func End[Element any](elements []Element) {
	Elements(elements[max(len(elements)-1, 0):min(len(elements)+1, cap(elements))])
}
