package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

// logTailBytes bounds the part of a log that an error quotes.
const logTailBytes = 1024

// Node is one machine of a Cluster. It runs at most one process at a time.
type Node struct {
	Name             string
	KafkaAddress     string
	PeerAddress      string
	AdminAddress     string
	DataDirectory    string
	RuntimeDirectory string
	LogPath          string
	// PeerProxyAddress, if set, is what the node advertises and other nodes join through.
	PeerProxyAddress string
	// JoinAddresses, if set, replace the peer addresses of all nodes as --join.
	JoinAddresses []string
	// BinaryPath, if set, overrides that of the Config from the next Start on.
	BinaryPath string
	// ServeArguments follow those of the Config, from the next Start on.
	ServeArguments []string

	cluster *Cluster
	ports   ports.Block
	process atomic.Pointer[process] // the latest; nil before the first Start
}

// Start starts a process and does not wait for it to listen. The command line is
// the same for the first start, a restart and a rebuild.
func (n *Node) Start() error {
	if n.IsRunning() {
		return fmt.Errorf("start %s: it is already running", n.Name)
	}
	if err := os.MkdirAll(filepath.Dir(n.LogPath), 0o755); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer logFile.Close()

	command := exec.Command(cmp.Or(n.BinaryPath, n.cluster.config.BinaryPath), n.listArguments()...)
	command.Stdout, command.Stderr = logFile, logFile
	// The parent's variables configure the parent's command, not `serve`.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "CHURNLOG_") })
	started, err := startProcess(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process.Store(started)
	return nil
}

func (n *Node) listArguments() []string {
	joinAddresses := n.JoinAddresses
	if joinAddresses == nil {
		joinAddresses = n.cluster.ListPeerAddresses()
	}
	arguments := []string{
		"serve",
		"--name", n.Name,
		"--data-dir", n.DataDirectory,
		"--runtime-dir", n.RuntimeDirectory,
		"--kafka-listen", n.KafkaAddress,
		"--peer-listen", n.PeerAddress,
		"--peer-advertise", n.getAdvertisedPeerAddress(),
		"--admin-listen", n.AdminAddress,
		"--join", strings.Join(joinAddresses, ","),
	}
	if secretFile := n.cluster.config.SecretFile; secretFile != "" {
		arguments = append(arguments, "--secret-file", secretFile)
	}
	return slices.Concat(arguments, n.cluster.config.ServeArguments, n.ServeArguments)
}

// GetCredentials returns Cluster.Credentials.
func (n *Node) GetCredentials() *auth.Credentials { return n.cluster.Credentials }

func (n *Node) getAdvertisedPeerAddress() string { return cmp.Or(n.PeerProxyAddress, n.PeerAddress) }

// IsRunning reports whether the node has a process that has not exited.
func (n *Node) IsRunning() bool {
	current := n.process.Load()
	return current != nil && !current.hasExited()
}

// HasExitStatus reports whether the latest process has exited with exitStatus.
func (n *Node) HasExitStatus(exitStatus int) bool {
	current := n.process.Load()
	return current != nil && current.hasExited() && current.state.ExitCode() == exitStatus
}

// GetProcessID returns the ID of the latest process, or 0 if there was none.
func (n *Node) GetProcessID() int {
	if current := n.process.Load(); current != nil {
		return current.handle.Pid
	}
	return 0
}

// Signal sends signal to the process. The error wraps os.ErrProcessDone if none runs.
func (n *Node) Signal(signal os.Signal) error {
	err := os.ErrProcessDone
	if current := n.process.Load(); current != nil {
		err = current.handle.Signal(signal)
	}
	if err != nil {
		return fmt.Errorf("send signal %q to %s: %w", signal, n.Name, err)
	}
	return nil
}

// WaitForExit returns the exit status of the latest process, or -1 if a signal ended it.
func (n *Node) WaitForExit(ctx context.Context) (exitStatus int, err error) {
	current := n.process.Load()
	if current == nil {
		return 0, fmt.Errorf("wait for %s to exit: it was never started", n.Name)
	}
	select {
	case <-current.exited:
		return current.state.ExitCode(), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for %s to exit: %w", n.Name, context.Cause(ctx))
	}
}

// Kill ends the process, if one runs, with SIGKILL and waits for its exit.
func (n *Node) Kill() {
	if current := n.process.Load(); current != nil {
		_ = current.handle.Kill() // fails only if the process has exited
		<-current.exited
	}
}

// GetCPUTime returns the user and system time of the last process, or 0 unless that has exited.
func (n *Node) GetCPUTime() time.Duration {
	last := n.process.Load()
	if last == nil || n.IsRunning() {
		return 0
	}
	return last.state.UserTime() + last.state.SystemTime()
}

// Stop ends the process with SIGTERM, or with SIGKILL after stopTimeout. It fails unless the
// exit status is 0.
func (n *Node) Stop() error {
	defer n.Kill()
	if err := n.Signal(syscall.SIGTERM); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	exitStatus, err := n.WaitForExit(ctx)
	if err == nil && exitStatus != 0 {
		return n.CheckRunning()
	}
	return err
}

// Restart calls Stop and then Start.
func (n *Node) Restart() error {
	if err := n.Stop(); err != nil {
		return err
	}
	return n.Start()
}

// Wipe deletes the data and runtime directories of a node that is not running.
func (n *Node) Wipe() error {
	if n.IsRunning() {
		return fmt.Errorf("wipe %s: it is running", n.Name)
	}
	return errors.Join(n.cluster.fileSystem.RemoveAll(n.DataDirectory), os.RemoveAll(n.RuntimeDirectory))
}

// CheckRunning returns nil if the node runs. Otherwise the error says how its process
// ended and quotes the end of its log, which Cluster.Close may delete.
func (n *Node) CheckRunning() error {
	current := n.process.Load()
	switch {
	case current == nil:
		return fmt.Errorf("%s was never started", n.Name)
	case !current.hasExited():
		return nil
	}
	tail, err := readLastLines(n.LogPath)
	if err != nil {
		return fmt.Errorf("%s ended (%s): %w", n.Name, current.state, err)
	}
	return &ExitError{Summary: fmt.Sprintf("%s ended (%s); the last lines of %s are:", n.Name, current.state, n.LogPath), LogTail: tail}
}

// ExitError reports that the process of a node has ended.
type ExitError struct {
	Summary string
	// LogTail has several lines.
	LogTail string
}

func (e *ExitError) Error() string { return e.Summary + "\n" + e.LogTail }

func readLastLines(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	start := max(info.Size()-logTailBytes, 0)
	tail, err := io.ReadAll(io.NewSectionReader(file, start, logTailBytes))
	text := strings.TrimSpace(string(tail))
	if _, wholeLines, hasNewline := strings.Cut(text, "\n"); start > 0 && hasNewline {
		text = wholeLines
	}
	return text, err
}
