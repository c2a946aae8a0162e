package ossched

import "syscall"

// YieldThread lets the threads that wait for the caller's core run first. The goroutine keeps its processor.
func YieldThread() {
	_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // always succeeds
}
