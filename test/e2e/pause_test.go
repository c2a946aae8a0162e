package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// Each --timeout is below the 20 s after which franz-go and peers abandon a request, so a
// command fails if it waits for the paused node.
func TestCommandsContinueWhileANodeIsPaused(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, clusterLayout{nodeCount: 3, partitionCount: 3, replicaCount: 3})
	c.cancelLoad()
	newCommand := func(commandLine string) *exec.Cmd {
		command := exec.CommandContext(c.ctx, binaryPath, strings.Fields(commandLine)...)
		command.Stderr = t.Output()
		command.Env = []string{
			"CHURNLOG_ADMIN=" + strings.Join(c.ListAdminAddresses(), ","),
			"CHURNLOG_BROKERS=" + strings.Join(c.ListKafkaAddresses(), ","),
		}
		return command
	}
	require.NoError(t, newCommand("topic create lines --partitions 3").Run())
	appender, reader := newCommand("append lines --spread --timeout 15s"), newCommand("read lines --follow")
	input, err := appender.StdinPipe()
	require.NoError(t, err)
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, appender.Start())
	require.NoError(t, reader.Start())
	const lines = "a\nb\nc\n" // one for each partition
	scanner := bufio.NewScanner(output)
	requireLines := func() {
		var actual []string
		for len(actual) < 3 && scanner.Scan() {
			actual = append(actual, scanner.Text())
		}
		require.ElementsMatch(t, strings.Fields(lines), actual)
	}
	fmt.Fprint(input, lines)
	requireLines()

	topic, err := c.client.GetTopic(c.ctx, "lines")
	require.NoError(t, err)
	leader := c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Name == topic.Partitions[0].Leader })]
	require.NoError(t, leader.Signal(syscall.SIGSTOP))
	defer leader.Kill()
	_, err = io.WriteString(input, lines)
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.NoError(t, appender.Wait())
	requireLines()
	require.NoError(t, reader.Process.Signal(syscall.SIGTERM))
	require.NoError(t, reader.Wait())

	stored, err := newCommand("read lines --timeout 15s").Output()
	require.NoError(t, err)
	require.ElementsMatch(t, strings.Fields(lines+lines), strings.Fields(string(stored)))
	require.NoError(t, newCommand("upgrade status --timeout 15s").Run())
}
