package main

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

var testedSystems = flag.String("systems", "churnlog-3-readers", "systems to run; see `make test-peers-kafka`")

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		main()
		return
	}
	m.Run()
}

func TestEverySystemAcknowledgesAllAppendsWhileNodeIsReplaced(t *testing.T) {
	churnlogPath := filepath.Join(t.TempDir(), "churnlog")
	output, err := exec.Command("go", "build", "-C", "../..", "-o", churnlogPath, "./cmd/churnlog").CombinedOutput()
	require.NoError(t, err, string(output))
	for name := range strings.SplitSeq(*testedSystems, ",") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := parseOptions([]string{
				"--churnlog", churnlogPath, "--data-dir", t.TempDir(), "--systems", name, "--workloads=ladder,replace",
				"--groups=6", "--rates=50", "--fault-rate=50", "--warm-up=0", "--duration=200ms",
				"--kafka-libs=../../bin/kafka/libs", "--kafka-throttle=100000000", "--jvm-warm-up=0",
			})
			o.secretFile = authtest.GenerateSecretFile(t)
			c := &comparison{options: o, output: t.Output()}
			c.runRound(t.Context(), 0)
			require.Len(t, c.results, 2)
			require.EqualValues(t, 10, c.results[0].report.AppendLatency.SampleCount)
			require.Positive(t, c.results[0].usage.maxResidentBytes)
			require.Positive(t, c.results[1].report.AppendLatency.SampleCount)
			require.NoError(t, c.results[1].report.Check.GetError())
		})
	}
}

func newLadderResult(round, offeredRate int, achievedRate, p99Millis int64) result {
	return result{
		round: round, systemName: "churnlog", workload: ladderWorkload, offeredRate: offeredRate,
		report: bench.Report{AchievedRecordsPerSecond: achievedRate, AppendLatency: bench.Latency{P99Micros: 1000 * p99Millis}},
		usage:  usage{elapsedSeconds: 1, serverCPUSeconds: 3, clientCPUSeconds: 1, appendCount: 10_000},
	}
}

func TestSummaryHasMediansOfRounds(t *testing.T) {
	results := []result{
		newLadderResult(0, 1000, 1000, 5), newLadderResult(0, 2000, 2000, 25), newLadderResult(0, 4000, 3000, 20),
		newLadderResult(1, 1000, 1000, 5), newLadderResult(1, 2000, 2000, 26), newLadderResult(1, 4000, 2500, 900),
		newLadderResult(2, 1000, 1000, 5), newLadderResult(2, 2000, 2000, 10), newLadderResult(2, 4000, 4000, 20),
	}
	require.Equal(t, `
6 nodes, 400 groups of 5, 1024-byte values, TLS false, medians of 3 rounds; us is CPU time per append

Appends/s p99<=25ms highest idle_% idle_MiB
churnlog  2000      3000    -      -

At 2000/s p50_ms p99 p99.9 server_us client_us
churnlog  0      25  0     300       100

Worst delay, ms crash failed replace failed replace_s
churnlog        -     -      -       -      -
`, formatSummary(parseOptions([]string{"--systems=churnlog", "--rates=1000,2000,4000", "--rounds=3"}), results))
}

func TestSummaryOfAllSystemsIsShort(t *testing.T) {
	o := parseOptions(nil)
	var results []result
	for _, name := range o.systemNames {
		for _, workload := range o.workloads {
			for _, rate := range o.rates {
				r := newLadderResult(0, rate, 9_999_999, 9_999_999)
				r.systemName, r.workload = name, workload
				results = append(results, r)
			}
		}
	}
	results = append(results, result{systemName: "kafka-default", workload: ladderWorkload, offeredRate: o.rates[1]})
	summary := formatSummary(o, results)
	require.Regexp(t, `At 2000/s`, summary)
	require.Less(t, len(summary), 2000)
}
