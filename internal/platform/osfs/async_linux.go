package osfs

import (
	"io/fs"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// threadWriter is a vfs.AsyncWriter whose system calls run on a thread that stays outside the Go
// scheduler. That takes a third of the CPU time of a goroutine, each of whose calls wakes other
// threads. Linux AIO needs no thread, but io_submit blocks on a frozen file system even with
// RWF_NOWAIT; see journal/wal-commit-path.md.
//
// The loop and the thread pass the ownership of request back and forth through two eventfds.
type threadWriter struct {
	fallback                 vfs.AsyncWriter
	submissions, completions eventDescriptor
	stopWatching             func()
	finished                 chan struct{}

	request writeRequest
}

// writeRequest is zero while no write is running.
type writeRequest struct {
	file       osFile
	descriptor uintptr
	data       []byte
	offset     int64
	done       vfs.Completion

	// The thread sets these. It syncs only after a complete write.
	writtenBytes          uintptr
	writeErrno, syncErrno syscall.Errno
	startTime, endTime    unix.Timespec
}

// The bits of the counter of threadWriter.submissions.
const (
	commandWrite = 1 << iota
	commandExit
)

func (osFS) NewAsyncWriter(queue sched.Queue, fallback vfs.AsyncWriter) vfs.AsyncWriter {
	loop, canWatch := queue.(*eventloop.Loop)
	// On 32-bit processors, the offset of pwrite64 takes two arguments.
	if !canWatch || unix.SizeofPtr < 8 {
		return fallback
	}
	submissions, submissionsErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	completions, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	w := &threadWriter{
		fallback: fallback, submissions: eventDescriptor(submissions), completions: eventDescriptor(completions),
		finished: make(chan struct{}),
	}
	if submissionsErr == nil && err == nil {
		if w.stopWatching, err = loop.Watch(completions, func(eventloop.Events) { w.collectResult() }); err == nil {
			go func() {
				defer close(w.finished)
				w.serveRequests()
			}()
			return w
		}
	}
	w.closeDescriptors()
	return fallback
}

func (w *threadWriter) StartOperation(operation func() error, done vfs.Completion) {
	w.fallback.StartOperation(operation, done)
}

func (w *threadWriter) StartSyncedWrite(file vfs.File, data []byte, offset int64, done vfs.Completion) {
	target, isOSFile := file.(osFile)
	if !isOSFile {
		w.fallback.StartSyncedWrite(file, data, offset, done)
		return
	}
	w.request = writeRequest{file: target, descriptor: target.Fd(), data: data, offset: offset, done: done}
	w.submissions.addCount(commandWrite)
}

func (w *threadWriter) collectResult() {
	if w.request.done == nil || w.completions.takeCount() == 0 {
		return
	}
	result := w.request
	w.request = writeRequest{}
	var err error
	switch {
	case result.writeErrno != 0 && result.writeErrno != unix.EINVAL:
		err = &fs.PathError{Op: "write", Path: result.file.Name(), Err: result.writeErrno}
	case result.writtenBytes != uintptr(len(result.data)):
		// osFile.WriteAt handles a refused alignment, and finds the cause of a short write.
		w.fallback.StartSyncedWrite(result.file, result.data, result.offset, result.done)
		return
	case result.syncErrno != 0:
		err = &fs.PathError{Op: "fdatasync", Path: result.file.Name(), Err: result.syncErrno}
	}
	result.done(time.Duration(result.endTime.Nano()-result.startTime.Nano()), err)
}

func (w *threadWriter) Close() {
	w.submissions.addCount(commandExit)
	<-w.finished
	w.collectResult()
	w.stopWatching()
	w.closeDescriptors()
	w.fallback.Close()
}

func (w *threadWriter) closeDescriptors() {
	_ = unix.Close(int(w.submissions))
	_ = unix.Close(int(w.completions))
}

// The runtime keeps these two for other modules; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// serveRequests is one long system call to the runtime. So it and its callees must
// not allocate, grow the stack or store a pointer.
//
//go:nosplit
//go:norace
func (w *threadWriter) serveRequests() {
	enterBlockingSyscall()
	for commands := uint64(0); commands&commandExit == 0; {
		if commands = w.submissions.takeCount(); commands&commandWrite != 0 {
			w.request.writeSynced()
			w.completions.addCount(1)
		}
	}
	exitSyscall()
}

//go:nosplit
//go:norace
func (r *writeRequest) writeSynced() {
	readMonotonicClock(&r.startTime)
	for r.writeErrno = unix.EINTR; r.writeErrno == unix.EINTR; {
		r.writtenBytes, _, r.writeErrno = syscall.RawSyscall6(unix.SYS_PWRITE64,
			r.descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(r.data))), uintptr(len(r.data)), uintptr(r.offset), 0, 0)
	}
	if r.writtenBytes == uintptr(len(r.data)) {
		for r.syncErrno = unix.EINTR; r.syncErrno == unix.EINTR; {
			_, _, r.syncErrno = syscall.RawSyscall(unix.SYS_FDATASYNC, r.descriptor, 0, 0)
		}
	}
	readMonotonicClock(&r.endTime)
}

//go:nosplit
//go:norace
func readMonotonicClock(destination *unix.Timespec) {
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(destination)), 0)
}

// eventDescriptor is an eventfd.
type eventDescriptor int

// addCount cannot fail, because the counter stays far below its limit.
//
//go:nosplit
//go:norace
func (d eventDescriptor) addCount(count uint64) {
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(d), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

// takeCount returns the counter and resets it. It returns 0 if the read is interrupted or would block.
//
//go:nosplit
//go:norace
func (d eventDescriptor) takeCount() (count uint64) {
	_, _, _ = syscall.RawSyscall(unix.SYS_READ, uintptr(d), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return count
}
