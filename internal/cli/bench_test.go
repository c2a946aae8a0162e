package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/bench"
)

func TestBenchReportsAfterAnInterruptAndTheLossOfItsSeedBroker(t *testing.T) {
	t.Parallel()
	const commandLine = "bench --partitions 2 --rate 100 --producers 1 --readers 1 --warm-up 0 "
	shell, nodes := startTopic(t, 3)
	report := requireDocument[bench.Report](shell, commandLine+"--duration 500ms --client Default")
	require.EqualValues(t, 50, report.Check.ReadCount)
	require.True(t, report.UsesClientDefaults)
	for _, flags := range []string{"--rate 0", "--duration 0", "--client fast", "--replicas 10", "--value-size 1"} {
		shell.requireExit(exitUsage, commandLine+flags)
	}

	running := shell.startCommand(commandLine + "--topic events --duration 1h")
	for output := ""; output == "" && len(running.outcomes) == 0; {
		output = shell.requireExit(exitSuccess, "read events").stdout
	}
	nodes[0].Stop()
	running.cancel()
	running.waitForLine("passed")
	running.waitForExit(exitSuccess)
}
