package cli

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func (s testShell) waitForStatusOutput(pattern string) {
	s.t.Helper()
	require.NoError(s.t, poll.WaitUntil(nodetest.NewContext(s.t), func() error {
		if output := s.requireExit(exitSuccess, "status --allow-stale").stdout; !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("expected a match of %q, actual:\n%s", pattern, output)
		}
		return nil
	}))
}

func TestStatusSaysWhetherWritesWork(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 4 --replicas 3")
	shell.waitForStatusOutput(`Writes: +working: all partitions accept appends\n`)

	shell.requireExit(exitSuccess, "config set disk-limit=1%")
	shell.waitForStatusOutput(`(?s)Writes: +FAILING: 4 of 4 partitions refuse appends \(4 out of disk space\)\n.*Healthy: +no\n.*disk-full\n`)

	shell.requireExit(exitSuccess, "config set disk-limit=97%")
	require.True(t, requireDocument[admin.Cluster](shell, "status --wait-healthy").Writes.IsWorking)

	nodes[1].Stop()
	nodes[2].Stop()
	shell.waitForStatusOutput(`Writes: +FAILING: 4 of 4 partitions refuse appends \(4 without a leader\), as far as this node knows\n`)
}

func TestCommandsFailWithoutAControllerUnlessStaleDataIsAllowed(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "status --wait-healthy")
	nodes[1].Stop()
	nodes[2].Stop()
	shell.waitForStatusOutput(`Controller: +unreachable`)

	require.Contains(t, shell.requireExit(exitFailure, "status").stdout, "host-2")
	refused := shell.requireExit(exitFailure, "node list --json --timeout 5s")
	require.Empty(t, refused.stdout)
	require.Contains(t, refused.stderr, "--allow-stale")
	require.Len(t, requireDocument[admin.NodeList](shell, "node list --allow-stale").Nodes, 3)

	client := admin.NewClient(admin.ClientConfig{})
	defer client.Close()
	request := admin.Request{Method: http.MethodGet, Path: "/v1/nodes"}
	require.ErrorIs(t, client.CallNode(nodetest.NewContext(t), nodes[0].AdminListenAddress, request, &admin.NodeList{}), errcode.ErrUnavailable)
}
