package cli

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/ossched"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

type skewedScheduler struct {
	ossched.System
	offset atomic.Int64
}

func (s *skewedScheduler) GetWallTime() time.Time {
	return s.System.GetWallTime().Add(time.Duration(s.offset.Load()))
}

func TestWrongClockIsNamedAndDeletesNoRecord(t *testing.T) {
	t.Parallel()
	const offset, recordsPerStep = 8 * 24 * time.Hour, 200
	nodes, scheduler := nodetest.StartSecuredCluster(t, 3), &skewedScheduler{}
	shell := newNodeShell(t, nodes[0], nodes[0].SecretFile)
	shell.requireExit(exitSuccess, "topic create events --partitions 3 --replicas 1 --retention-time 7d")
	countRecords := func() int { return strings.Count(shell.requireExit(exitSuccess, "read events").stdout, "\n") }
	var input strings.Builder
	for index := range recordsPerStep {
		fmt.Fprintf(&input, "%d=value\n", index)
	}

	config := nodes[2].Config
	config.Scheduler = scheduler
	scheduler.offset.Store(int64(-offset))
	nodes[2].Stop()
	nodetest.StartNode(t, config)
	for index, step := range []struct {
		offset        time.Duration
		statusPattern string
	}{
		{-offset, `(?s)Healthy: +yes\n.*Warning: .*host-2 \(ID 3\) is 192h0m0s behind\n.*clock-skew`},
		{offset, `(?s)Healthy: +yes\n.*Warning: .*host-2 \(ID 3\) is 192h0m0s ahead\n.*clock-skew`},
		{0, `Groups: .*\n\n`},
	} {
		scheduler.offset.Store(int64(step.offset))
		shell.requireAppend(exitSuccess, "--key-separator =", input.String())
		shell.waitForStatusOutput(step.statusPattern)
		require.InDelta(t, step.offset.Milliseconds(), requireDocument[admin.Cluster](shell, "status").Nodes[2].ClockSkewMillis, 60_000)
		require.Equal(t, (index+1)*recordsPerStep, countRecords())
	}

	shell.requireExit(exitSuccess, "topic alter events --retention-time 1s")
	require.NoError(t, poll.WaitUntil(nodetest.NewContext(t), func() error {
		if recordCount := countRecords(); recordCount > 0 {
			return fmt.Errorf("%d records have not expired", recordCount)
		}
		return nil
	}))
}
