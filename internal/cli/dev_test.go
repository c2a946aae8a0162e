package cli

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain makes the test binary a node when dev or demo starts it as one.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		exitStatus := Run(ctx, Process{Arguments: os.Args[1:], Getenv: os.Getenv, Stdout: os.Stdout, Stderr: os.Stderr})
		stop()
		os.Exit(exitStatus)
	}
	m.Run()
}

func TestDevResumesItsDataDirectory(t *testing.T) {
	t.Parallel()
	shell := testShell{t: t, environment: map[string]string{"CHURNLOG_DATA_DIR": t.TempDir(), "CHURNLOG_BASE_PORT": "0"}}
	for index, commandLine := range []string{"dev --nodes 2", "dev"} {
		dev := shell.startCommand(commandLine)
		shell.environment["CHURNLOG_BROKERS"] = strings.Fields(dev.waitForLine("host-2"))[2]
		require.Empty(t, dev.waitForLine(""), "host-2 is not the last node")
		shell.requireAppend(exitSuccess, "", "a")
		require.Equal(t, strings.Repeat("a\n", index+1), shell.requireExit(exitSuccess, "read events").stdout)
		dev.cancel()
		dev.waitForExit(exitSuccess)
	}
	require.Contains(t, shell.requireExit(exitFailure, "dev --nodes 1").stderr, "a cluster of 2 nodes")
}

func TestDevResumesWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	shell := testShell{t: t, environment: map[string]string{"CHURNLOG_DATA_DIR": t.TempDir(), "CHURNLOG_BASE_PORT": "0"}}
	dev := shell.startCommand("dev --nodes 2")
	operator := newTestShell(t, strings.Fields(dev.waitForLine("host-2"))[4])
	operator.requireExit(exitSuccess, "topic alter events --replicas 1 --yes")
	operator.requireExit(exitSuccess, "node remove host-1 --wait")
	dev.cancel()
	dev.waitForExit(exitSuccess)

	dev = shell.startCommand("dev")
	firstRow := strings.Fields(dev.waitForLine("host-"))
	require.Equal(t, "host-2", firstRow[0])
	shell.requireAppend(exitSuccess, "--brokers "+firstRow[2], "a")
	dev.cancel()
	require.Contains(t, (<-dev.outcomes).stderr, "host-1 was removed from the cluster")
}

func TestDevPrintsTheLogOfAFailedNodeOnSeparateLines(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "host-1", "data", "unrelated"), 0o755))
	stderr := testShell{t: t}.requireExit(exitFailure, "dev --base-port 0 --data-dir "+directory).stderr
	require.Contains(t, stderr, "serve.log are:\n  - churnlog serve: ")
}
