package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/service/telemetry"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func TestTopRanksTheTrafficOfClients(t *testing.T) {
	t.Parallel()
	n := nodetest.StartCluster(t, 1)[0]
	shell := newTestShell(t, n.AdminListenAddress)
	require.Contains(t, shell.requireExit(exitSuccess, "top").stdout, "No node has reported records")
	shell.requireExit(exitSuccess, "bench --topics 3 --partitions 2 --replicas 1 --rate 500 --readers 2 --warm-up 0 --duration 200ms --brokers "+n.KafkaListenAddress)

	require.NoError(t, poll.WaitUntil(nodetest.NewContext(t), func() error {
		top := requireDocument[telemetry.Top](shell, "top --last 10m --limit 20")
		seconds := float64(top.EndUnixMillis-top.StartUnixMillis) / 1000
		if appended, fetched := top.Total.AppendedBytesPerSecond*seconds, top.Total.FetchedBytesPerSecond*seconds; appended < 100*1024 || fetched < 1.99*appended {
			return fmt.Errorf("expected 100 KiB appended and twice that fetched, actual %.0f and %.0f bytes", appended, fetched)
		}
		return nil
	}))
	require.Regexp(t, `(?s)\nTOPIC .*\nbench-0 [^\n]*\n\nPARTITION .*\nbench-\d/\d .*\n\(anonymous\) [^\n]* 100%\n.*\(slowest-1%\).*\nhost-0 +100% `,
		shell.requireExit(exitSuccess, "top --limit 1").stdout)

	require.Contains(t, shell.requireExit(exitUsage, "top --last 1h").stderr, "expected 1ms to 30m")
	require.Contains(t, shell.requireExit(exitUsage, "top --limit 21").stderr, "--limit")
	require.Contains(t, shell.requireExit(exitFailure, "top --until 2h").stderr, "the history covers 30m")
}
