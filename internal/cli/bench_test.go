package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/tool/bench"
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

func TestBenchMergeReadsTheJSONOfBenchAndBothWriteHTML(t *testing.T) {
	t.Parallel()
	const commandLine = "bench --topic events --rate 100 --producers 2 --readers 1 --warm-up 0 --duration 200ms "
	shell, _ := startTopic(t, 1)
	directory := t.TempDir()
	reportPath, pagePath := filepath.Join(directory, "report.json"), filepath.Join(directory, "report.html")
	expected := shell.requireExit(exitSuccess, commandLine+"--json --html "+pagePath).stdout
	expectedPage, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	require.Contains(t, string(expectedPage), "<polyline")

	require.NoError(t, os.WriteFile(reportPath, []byte("\ufeff"+expected), 0o600))
	require.JSONEq(t, expected, shell.requireExit(exitSuccess, "bench merge --json --html "+pagePath+".merged "+reportPath).stdout)
	actualPage, err := os.ReadFile(pagePath + ".merged")
	require.NoError(t, err)
	require.Equal(t, string(expectedPage), strings.ReplaceAll(string(actualPage), "bench merge", "bench"))

	require.Contains(t, shell.requireExit(exitSuccess, "bench merge --interval all=0-1m "+reportPath).stdout, `"all", 0 to 60 s`)
	for _, interval := range []string{"all", "=0-1s", "all=1s", "all=2s-1s", "all=0-1500ms"} {
		shell.requireExit(exitUsage, "bench merge --interval "+interval+" "+reportPath)
	}
	shell.requireExit(exitUsage, "bench merge")
	require.Contains(t, shell.requireExit(exitFailure, "bench merge "+pagePath).stderr, "is not the output of bench --json")
	require.Contains(t, shell.requireExit(exitFailure, commandLine+"--html "+directory).stderr, "--html")
	require.Contains(t, shell.requireExit(exitFailure, commandLine+"--start-at 2020-01-01T00:00:00Z").stderr, "start time has passed")
	for _, flags := range []string{"--share 1/2", "--share 3/2", "--share 2", "--share 1/3 --start-at 2100-01-01T00:00:00Z"} {
		shell.requireExit(exitUsage, commandLine+flags)
	}
}

func TestBenchMergeShowsWhereTheRecordedTimeWent(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	var compressed bytes.Buffer
	compressor, outcomes := gzip.NewWriter(&compressed), make(chan commandOutcome)
	ctx, interrupt := context.WithCancel(nodetest.NewContext(t))
	defer interrupt()
	go func() { outcomes <- shell.runWithStreams(ctx, "bench record --sample-interval 100ms", nil, compressor) }()
	report := shell.requireExit(exitSuccess, "bench --topic events --rate 100 --producers 1 --readers 1 --warm-up 0 --duration 2s --json").stdout
	interrupt()
	require.Empty(t, (<-outcomes).stderr)
	require.NoError(t, compressor.Close())
	reportPath, samplesPath := filepath.Join(t.TempDir(), "load.json"), filepath.Join(t.TempDir(), "timings.jsonl.gz")
	require.NoError(t, errors.Join(os.WriteFile(reportPath, []byte(report), 0o600), os.WriteFile(samplesPath, compressed.Bytes(), 0o600)))

	tables := shell.requireExit(exitSuccess, "bench merge --interval steady=0-2s "+reportPath+" "+samplesPath).stdout
	require.Regexp(t, `(?s)\| steady \| Append, at the client .*\| steady \| Fetch, in the node .*\| steady \| host-0 had 100% of them`, tables)

	require.NoError(t, os.WriteFile(samplesPath, []byte(report), 0o600))
	require.Contains(t, shell.requireExit(exitFailure, "bench merge "+reportPath+" "+samplesPath).stderr, "decompress")
	shell.requireExit(exitUsage, "bench record --sample-interval 1ms")
}
