package bench

import "runtime"

// heapReserveBytes is the least that a process allocates between two garbage collections.
const heapReserveBytes = 256 << 20

// ReserveHeap makes garbage collections rare until release is called. The Kafka clients
// keep little memory but allocate for each request, so they would otherwise collect many
// times a second. Unlike a higher GOGC, it does not multiply a backlog reader's buffers.
func ReserveHeap() (release func()) {
	reserve := make([]byte, heapReserveBytes) // never written, so not resident
	return func() { runtime.KeepAlive(reserve) }
}
