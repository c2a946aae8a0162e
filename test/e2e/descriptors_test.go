package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// writeScript uses a child process, because a fork of this one could hold the file open and cause ETXTBSY.
func writeScript(t *testing.T, path, script string) {
	write := exec.Command("sh", "-c", `cat > "$0" && chmod +x "$0"`, path)
	write.Stdin = strings.NewReader(script)
	require.NoError(t, write.Run())
}

// writeLimitedBinary returns a script that runs the binary with a hard RLIMIT_NOFILE.
func writeLimitedBinary(t *testing.T, descriptorLimit int) string {
	path := filepath.Join(t.TempDir(), "churnlog")
	writeScript(t, path, fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, binaryPath))
	return path
}

func TestIdleConnectionsBeyondTheDescriptorLimitLockOutNobody(t *testing.T) {
	var ownLimit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &ownLimit))
	// This process holds the connections to all three listeners, so a low limit of its own scales the test down.
	idleConnectionCount := int(min(ownLimit.Cur/4, 1124))
	descriptorLimit := max(idleConnectionCount-100, 256)
	for name, secretFile := range map[string]string{"plaintext": "", "secured": authtest.GenerateSecretFile(t)} {
		t.Run(name, func(t *testing.T) {
			limitedPath := writeLimitedBinary(t, descriptorLimit)
			c := startClusterWith(t, clusterLayout{
				nodeCount: 3, partitionCount: 200, replicaCount: 3, secretFile: secretFile,
				configure: func(_ int, node *devcluster.Node) { node.BinaryPath = limitedPath },
			})
			flooded := c.Nodes[0]
			for _, address := range []string{flooded.KafkaAddress, flooded.PeerAddress, flooded.AdminAddress} {
				for range idleConnectionCount {
					socket, err := net.Dial("tcp", address)
					require.NoError(t, err)
					defer socket.Close()
				}
			}

			// A peer, an operator and a client each need a new connection.
			require.NoError(t, c.Nodes[1].Restart())
			for _, arguments := range []string{"topic create other --partitions 3 --replicas 3", "append other", "status --wait-healthy"} {
				command := exec.CommandContext(c.ctx, binaryPath, append(strings.Fields(arguments), "--timeout", "2m")...)
				command.Env = []string{"CHURNLOG_ADMIN=" + flooded.AdminAddress, "CHURNLOG_BROKERS=" + flooded.KafkaAddress, "CHURNLOG_SECRET_FILE=" + secretFile}
				command.Stdin = strings.NewReader("record\n")
				require.NoError(t, flooded.CheckRunning())
				output, err := command.CombinedOutput()
				require.NoError(t, err, "churnlog %s: %s", arguments, output)
			}
			c.finish()
			log, err := os.ReadFile(flooded.LogPath)
			require.NoError(t, err)
			require.NotContains(t, string(log), "too many open files")
		})
	}
}

func TestTooLowDescriptorLimitIsRefusedAtStart(t *testing.T) {
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: writeLimitedBinary(t, 100), Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	require.ErrorContains(t, cluster.Start(newTestContext(t)), "(RLIMIT_NOFILE) is 100, and a node needs at least 256")
}
