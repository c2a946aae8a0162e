package devcluster

import (
	"os"
	"os/exec"
	"runtime"
)

// process is one run of a node.
type process struct {
	handle *os.Process
	exited chan struct{}
	state  *os.ProcessState // valid once exited is closed
}

func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = newProcessAttributes()
	started := &process{exited: make(chan struct{})}
	startErr := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that forked ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started.handle = command.Process
		if startErr <- err; err != nil {
			return
		}
		_ = command.Wait() // ProcessState has the outcome
		started.state = command.ProcessState
		close(started.exited)
	}()
	if err := <-startErr; err != nil {
		return nil, err
	}
	return started, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
