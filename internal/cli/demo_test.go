package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"
)

func TestDemoRebuildsANodeAndEndsWithItsFigures(t *testing.T) {
	t.Parallel()
	pagePath := filepath.Join(t.TempDir(), "report.html")
	result := testShell{t: t}.requireExit(exitSuccess,
		"demo --nodes 3 --partitions 2 --rate 50 --readers 1 --warm-up 0 --duration 300ms --rebuilds 1 --preload 1MB --figures --html "+pagePath)
	stdout := result.stdout
	require.Contains(t, result.stderr, "dashboard: http://127.0.0.1:")
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	require.Regexp(t, `(?s)latency without churn.*latency with churn.*<title>drain host-1</title>.*Records +passed`, string(page))
	figures := regexp.MustCompile(`(\n[a-z0-9_]+=[0-9.]+)+\n$`).FindString(stdout)
	// The node holds one or both partitions. Without the preload it would hold 15 KB.
	require.Regexp(t, `\nnode_min_bytes=\d{6,7}\n`, figures)
	require.Less(t, len(figures), 1500)
	require.True(t, strings.HasSuffix(figures, "\npassed=1\n"), stdout)
	for _, name := range []string{"steady_append_p999_ms", "churn_append_p999_ms", "rebuild_median_s", "change_in_progress_percent"} {
		require.Contains(t, figures, "\n"+name+"=")
	}
	for line := range strings.FieldsSeq(figures) {
		name, _, _ := strings.Cut(line, "=")
		require.Equal(t, 1, strings.Count(figures, name+"="), "a pattern for %s matches another figure", name)
	}
}

func TestDemoEndsWithTheTablesOfAllIncarnations(t *testing.T) {
	t.Parallel()
	stdout := testShell{t: t}.requireExit(exitSuccess,
		"demo --nodes 3 --topics 2 --partitions 2 --rate 100 --readers 1 --warm-up 0 --duration 1500ms --rebuilds 1 --history 40MiB --tables full --append-limit 1ms").stdout
	for _, expected := range []string{
		`\| steady \| Append, at the client .*\| 1.0 \|`, `\| churn \| Produce, in the node `, `\| churn \| drain `, `\| churn \| produce .*\| events-[01]/[01] \|`,
	} {
		require.Regexp(t, expected, stdout)
	}
	getDrainedBytes := func(label string) uint64 {
		match := regexp.MustCompile(label + `: +drained (\S+ \S+) in `).FindStringSubmatch(stdout)
		require.NotNil(t, match, stdout)
		sizeBytes, err := humanize.ParseBytes(match[1])
		require.NoError(t, err)
		return sizeBytes
	}
	require.Less(t, 2*getDrainedBytes("with remote storage"), getDrainedBytes("with all records local"))
}

func TestDemoRefusesImpossibleRuns(t *testing.T) {
	shell := testShell{t: t, environment: map[string]string{"CHURNLOG_DATA_DIR": t.TempDir()}}
	require.Contains(t, shell.requireExit(exitUsage, "demo --nodes 3 --replicas 3").stderr, "must exceed --replicas")
	for _, flags := range []string{"--nodes 0", "--rebuilds 0", "--replicas 0", "--base-port 65530", "--timeout 0", "--topics 0", "--tables wide", "--tables full --json"} {
		shell.requireExit(exitUsage, "demo "+flags)
	}
	require.NoError(t, os.WriteFile(filepath.Join(shell.environment["CHURNLOG_DATA_DIR"], "file"), nil, 0o600))
	require.Contains(t, shell.requireExit(exitFailure, "demo").stderr, "is not empty")
}
