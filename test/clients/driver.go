package clients

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// TimeLayout formats the times in logs and reports.
const TimeLayout = "15:04:05.000"

// driver is a running producer or consumer process.
type driver struct {
	input   io.WriteCloser
	layout  layout
	logPath string
	exited  chan struct{} // closed after the last event

	mutex  sync.Mutex
	events []event // only appended to
}

// startDriver starts a command of exec.CommandContext. Its events and diagnostics go
// to logPath. An exit status other than 0 becomes an event of kind failed.
func startDriver(command *exec.Cmd, layout layout, logPath string) (*driver, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		logFile.Close()
		return nil, err
	}
	started := &driver{input: input, layout: layout, logPath: logPath, exited: make(chan struct{})}
	go func() {
		defer close(started.exited)
		defer logFile.Close()
		for lines := bufio.NewScanner(output); lines.Scan(); {
			started.recordEvent(lines.Text(), logFile)
		}
		if err := command.Wait(); err != nil {
			started.recordEvent(fmt.Sprintf("%s the driver ended: %v", failed, err), logFile)
		}
	}()
	return started, nil
}

func (d *driver) recordEvent(line string, log io.Writer) {
	now := time.Now()
	fmt.Fprintln(log, now.Format(TimeLayout), line)
	parsed := parseEvent(line, now)
	parsed.position.partition = d.layout.getPartitionIndex(parsed.key, parsed.position.partition)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.events = append(d.events, parsed)
}

// getEvents returns the events so far, which the caller must not modify.
func (d *driver) getEvents() []event {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.events
}
