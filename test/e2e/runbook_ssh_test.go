package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	stopCommand    = "sudo systemctl stop churnlog"
	upgradeCommand = "sudo apt-get upgrade -y"
)

func newRemoteCommands() map[string]func(*devcluster.Node) error {
	return map[string]func(*devcluster.Node) error{
		"sudo systemctl start churnlog":                   ensureRunning,
		"sudo systemctl restart churnlog":                 (*devcluster.Node).Restart,
		stopCommand:                                       stopIfRunning,
		"sudo systemctl reboot":                           rebootMachine,
		"sudo find /var/lib/churnlog -mindepth 1 -delete": (*devcluster.Node).Wipe,
		upgradeCommand:                                    func(*devcluster.Node) error { return nil },
	}
}

// runRemoteCommand mocks `ssh [-n] HOST COMMAND [&& COMMAND...]`. It executes no command line.
func (s *runbookShell) runRemoteCommand(arguments []string) error {
	hostName, commandLine, _ := strings.Cut(strings.TrimPrefix(strings.Join(arguments, " "), "-n "), " ")
	return s.operateMachine(hostName, func(node *devcluster.Node) error {
		for command := range strings.SplitSeq(commandLine, " && ") {
			apply, isKnown := s.remoteCommands[command]
			if !isKnown {
				return fmt.Errorf("remoteCommands has no entry %q", command)
			}
			if err := apply(node); err != nil {
				return err
			}
		}
		return nil
	})
}

// operateMachine runs one operation at a time on each machine, as systemd does.
func (s *runbookShell) operateMachine(hostName string, operate func(*devcluster.Node) error) error {
	index := slices.IndexFunc(s.Nodes, func(node *devcluster.Node) bool { return node.Name == hostName })
	if index < 0 {
		return fmt.Errorf("no machine has the name %q", hostName)
	}
	stored, _ := s.machineLocks.LoadOrStore(hostName, &sync.Mutex{})
	lock := stored.(*sync.Mutex)
	lock.Lock()
	defer lock.Unlock()
	return operate(s.Nodes[index])
}

func ensureRunning(node *devcluster.Node) error {
	if node.IsRunning() {
		return nil
	}
	return node.Start()
}

func stopIfRunning(node *devcluster.Node) error {
	if !node.IsRunning() {
		return nil
	}
	return node.Stop()
}

func rebootMachine(node *devcluster.Node) error {
	return errors.Join(stopIfRunning(node), os.RemoveAll(node.RuntimeDirectory), node.Start())
}
