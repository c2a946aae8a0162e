package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

func TestSystemdUnitRestartsACrashButNotAUsageError(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/debian/usr/lib/systemd/system/churnlog.service")
	require.NoError(t, err)
	finalStatuses := strings.Fields(string(regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)`).FindSubmatch(unit)[1]))

	misuse := exec.Command(binaryPath, "serve", "--unknown-flag")
	require.Error(t, misuse.Run())
	require.Contains(t, finalStatuses, strconv.Itoa(misuse.ProcessState.ExitCode()))

	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.Start(ctx))
	// The Go runtime ends the process as it does after a panic or a fatal error.
	require.NoError(t, cluster.Nodes[0].Signal(syscall.SIGQUIT))
	exitStatus, err := cluster.Nodes[0].WaitForExit(ctx)
	require.NoError(t, err)
	require.NotContains(t, append(finalStatuses, "0"), strconv.Itoa(exitStatus))
}

func TestSIGTERMDuringTheExitKeepsStatusZero(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	for range 5 {
		require.NoError(t, cluster.Start(ctx))
		for cluster.Nodes[0].IsRunning() && ctx.Err() == nil {
			_ = cluster.Nodes[0].Signal(syscall.SIGTERM) // fails once the process has ended
		}
		exitStatus, err := cluster.Nodes[0].WaitForExit(ctx)
		require.NoError(t, err)
		require.Zero(t, exitStatus)
	}
}
