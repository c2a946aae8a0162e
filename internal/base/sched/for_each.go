package sched

// RunForEach starts an operation per element, and calls done when all have called finish,
// which may be before it returns. All calls must run on one Queue.
func RunForEach[T any](elements []T, start func(index int, element T, finish func()), done func()) {
	pendingCount := len(elements) + 1
	finish := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for index, element := range elements {
		start(index, element, finish)
	}
	finish()
}
