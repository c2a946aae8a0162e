package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kversion"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// The values of --workloads.
const (
	idleWorkload    = "idle"
	ladderWorkload  = "ladder"
	crashWorkload   = "crash"
	replaceWorkload = "replace"
	// These use Kafka's second and first protocol for transactions. They print a line each, and are not in the summary.
	transactionWorkload    = "transaction"
	oldTransactionWorkload = "old-transaction"
)

var (
	defaultWorkloadNames = []string{idleWorkload, ladderWorkload, crashWorkload, replaceWorkload}
	workloadNames        = append(slices.Clone(defaultWorkloadNames), transactionWorkload, oldTransactionWorkload)
)

// faultyNodeIndex is the node that crashes or is replaced.
const faultyNodeIndex = 0

// comparison prints each result at once, and continues after a measurement that fails.
type comparison struct {
	options     *options
	output      io.Writer
	results     []result
	failedCount int
}

func (c *comparison) runRound(ctx context.Context, round int) {
	for _, workload := range c.options.workloads {
		names, rates := slices.Clone(c.options.systemNames), []int{c.options.faultRate}
		if workload == ladderWorkload {
			rates = c.options.rates
		}
		for _, rate := range rates {
			var remainingNames []string
			for _, name := range names {
				if c.addResult(ctx, result{round: round, systemName: name, workload: workload, offeredRate: rate}) {
					remainingNames = append(remainingNames, name)
				}
			}
			names = remainingNames
		}
	}
}

// addResult measures r, and reports whether the system sustained the rate.
func (c *comparison) addResult(ctx context.Context, r result) bool {
	if ctx.Err() != nil {
		return false
	}
	if err := runWorkload(ctx, c.options, &r); err != nil {
		c.failedCount++
		fmt.Fprintf(c.output, "%s FAILED: %v\n", r.formatName(), err)
		return false
	}
	if r.transactions != nil {
		fmt.Fprintln(c.output, r.systemName, r.workload, r.transactions.format())
		return true
	}
	c.results = append(c.results, r)
	fmt.Fprintln(c.output, r.formatRow())
	return !r.isSaturated()
}

// runWorkload fills r on a new cluster.
func runWorkload(ctx context.Context, o *options, r *result) (err error) {
	system := findSystem(r.systemName)
	t, err := startTestbed(ctx, system, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	load := o.load
	load.RecordsPerSecond, load.ReaderCount, load.Seed = r.offeredRate, system.readerCount, uint64(r.round+1)
	load.Brokers, load.Credentials = t.cluster.ListKafkaAddresses(), t.cluster.Credentials
	if system.usesJVM {
		load.WarmUp = o.jvmWarmUp
	}
	runningNodes := slices.Clone(t.cluster.Nodes)
	switch r.workload {
	case idleWorkload:
		err = t.measureIdle(ctx, load, r)
	case ladderWorkload:
		err = t.measureLoad(ctx, load, r)
	case crashWorkload:
		err = t.measureCrash(ctx, load, r)
		runningNodes = slices.Delete(runningNodes, faultyNodeIndex, faultyNodeIndex+1)
	case replaceWorkload:
		err = t.measureReplacement(ctx, load, r)
	case transactionWorkload:
		r.transactions, err = measureTransactions(ctx, load, kversion.Stable())
	case oldTransactionWorkload:
		r.transactions, err = measureTransactions(ctx, load, kversion.V3_7_0())
	}
	// Failed sends are a result. Any other violation is a wrong answer.
	if check := r.report.Check; errors.Is(err, bench.ErrCheckFailed) && check.FailedSendCount > 0 && len(check.ViolationCounts) == 1 {
		err = nil
	}
	return errors.Join(err, checkRunning(runningNodes))
}

func (t *testbed) measureIdle(ctx context.Context, load bench.Config, r *result) error {
	wakeup.Sleep(ctx, load.WarmUp)
	meter := usageMeter{nodes: t.cluster.Nodes}
	meter.takeSample(0)
	wakeup.Sleep(ctx, load.Duration)
	r.usage = meter.takeSample(0)
	return errors.Join(meter.err, ctx.Err())
}

func (t *testbed) measureLoad(ctx context.Context, load bench.Config, r *result) (err error) {
	meter := usageMeter{nodes: t.cluster.Nodes}
	var phase bench.Phase
	load.OnProgress = func(progress bench.Progress) {
		// The last change ends PhaseMeasuring.
		if progress.Phase != phase {
			phase, r.usage = progress.Phase, meter.takeSample(progress.AcknowledgedCount)
		}
	}
	r.report, err = bench.Run(ctx, load)
	return cmp.Or(meter.err, err)
}

// measureCrash kills a node when the measurement starts.
func (t *testbed) measureCrash(ctx context.Context, load bench.Config, r *result) (err error) {
	load.OnProgress = func(progress bench.Progress) {
		if progress.Phase == bench.PhaseMeasuring {
			t.cluster.Nodes[faultyNodeIndex].Kill()
		}
	}
	r.report, err = bench.Run(ctx, load)
	return err
}

// measureReplacement measures for as long as the replacement takes.
func (t *testbed) measureReplacement(ctx context.Context, load bench.Config, r *result) (err error) {
	replacementCtx, endReplacement := context.WithTimeout(ctx, load.WarmUp+stepTimeout)
	var replacement errgroup.Group
	startReplacement := sync.OnceFunc(func() {
		replacement.Go(func() error {
			defer endReplacement()
			return t.replaceNode(replacementCtx, faultyNodeIndex)
		})
	})
	load.Duration, load.Stop = 0, replacementCtx.Done()
	load.OnProgress = func(progress bench.Progress) {
		if progress.Phase == bench.PhaseMeasuring {
			startReplacement()
		}
	}
	r.report, err = bench.Run(ctx, load)
	endReplacement()
	return cmp.Or(replacement.Wait(), err)
}
