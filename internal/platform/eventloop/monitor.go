package eventloop

import "golang.org/x/sys/unix"

// wakeMonitorThread resumes the runtime's thread that preempts goroutines and polls sockets while
// all processors are busy. After an idle period, that sleeps until the runtime sees a system call.
func wakeMonitorThread() {
	_, _ = unix.Poll(nil, 0) // has no other effect
}
