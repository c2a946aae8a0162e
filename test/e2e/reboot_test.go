package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestAllNodesRestartAndRebootWithoutSomeUnderLoad(t *testing.T) {
	commandDirectory := t.TempDir()
	t.Setenv("PATH", commandDirectory)
	setSystemState := func(state string) {
		require.NoError(t, os.WriteFile(filepath.Join(commandDirectory, "systemctl"), []byte("#!/bin/sh\necho "+state+"\nexit 1\n"), 0o755))
	}
	c := startLoadedCluster(t)

	// After a restart of the processes, three of five voters suffice.
	setSystemState("degraded")
	c.stopNodes(syscall.SIGTERM)
	c.resumeWithout(2)

	// After a reboot, four do. Half of the nodes learn of it in each way.
	setSystemState("stopping")
	c.stopNodes(syscall.SIGTERM, syscall.SIGUSR1)
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
	}
	c.resumeWithout(1)
	c.finish()
}

// stopNodes sends each node one of signals in turn, and requires exit status 0.
func (c *loadedCluster) stopNodes(signals ...os.Signal) {
	c.t.Helper()
	for index, node := range c.Nodes {
		require.NoError(c.t, node.Signal(signals[index%len(signals)]))
	}
	for _, node := range c.Nodes {
		exitStatus, err := node.WaitForExit(c.ctx)
		require.NoError(c.t, err)
		require.Zero(c.t, exitStatus)
	}
}

// resumeWithout requires that a stopped cluster serves before its first absentCount nodes start.
func (c *loadedCluster) resumeWithout(absentCount int) {
	c.t.Helper()
	for _, node := range c.Nodes[absentCount:] {
		require.NoError(c.t, node.Start())
	}
	c.waitFor(admin.Available)
	c.waitForAppends()
	require.NoError(c.t, c.Start(c.ctx))
}
