package node

import (
	"context"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
)

const systemctlTimeout = time.Second

// machineWatcher tells a shutdown of the machine from a restart of the process. Only the
// former may leave a shutdown record, which makes a majority too few to restart a group. A
// wrong answer costs availability and never data.
type machineWatcher struct {
	// exitCtx ends with its parent, or on SIGUSR1.
	exitCtx context.Context
	// isStopping reports whether exitCtx has ended because the machine shuts down.
	isStopping func() bool
	stop       context.CancelFunc
}

func watchMachine(parent context.Context) machineWatcher {
	signalCtx, stopSignal := signal.NotifyContext(context.WithoutCancel(parent), syscall.SIGUSR1)
	exitCtx, cancel := context.WithCancel(parent)
	context.AfterFunc(signalCtx, cancel)
	// systemd is asked at once, because its bus may be gone by the end of the handover.
	querySystemd := sync.OnceValue(func() bool { return isSystemdStopping(context.WithoutCancel(parent)) })
	stopQuery := context.AfterFunc(parent, func() { querySystemd() })
	return machineWatcher{
		exitCtx:    exitCtx,
		isStopping: func() bool { return signalCtx.Err() != nil || parent.Err() != nil && querySystemd() },
		stop: func() {
			stopQuery()
			stopSignal()
		},
	}
}

func isSystemdStopping(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, systemctlTimeout)
	defer cancel()
	// The exit status is nonzero in every state but "running". Without systemd there is no output.
	state, _ := exec.CommandContext(ctx, "systemctl", "is-system-running").Output()
	return strings.TrimSpace(string(state)) == "stopping"
}
