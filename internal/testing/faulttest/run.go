package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
)

// The files of a run's directory, beside one subdirectory per node.
const (
	historyFileName  = "history.jsonl"
	faultLogFileName = "faults.log"
	summaryFileName  = "summary.json"
)

type run struct {
	config   Config
	logger   *slog.Logger
	recorder *history.Recorder
	testbed  *testbed

	topicClients []*topicClient

	faultCountMutex sync.Mutex
	summary         Summary
}

// Run executes a test. A violation is reported in the Summary. An error means that the
// test could not be completed. In both cases Summary.Directory is kept.
func Run(ctx context.Context, config Config) (Summary, error) {
	if err := config.Validate(); err != nil {
		return Summary{}, err
	}
	directory, err := os.MkdirTemp(config.ParentDirectory, "churnlog-faults-")
	if err != nil {
		return Summary{}, err
	}
	r := &run{config: config, summary: newSummary(config, directory)}
	if err := r.recordHistory(ctx, directory); err != nil {
		return r.summary, fmt.Errorf("run in %s: %w", directory, err)
	}
	operations, err := history.ReadFile(filepath.Join(directory, historyFileName))
	if err != nil {
		return r.summary, err
	}
	r.summary.checkHistory(operations)
	if !r.summary.HasPassed {
		return r.summary, writeJSON(filepath.Join(directory, summaryFileName), r.summary)
	}
	r.summary.Directory = ""
	return r.summary, os.RemoveAll(directory)
}

// recordHistory owns every process, socket and open file of the run.
func (r *run) recordHistory(ctx context.Context, directory string) (err error) {
	faultLog, err := os.Create(filepath.Join(directory, faultLogFileName))
	if err != nil {
		return err
	}
	defer faultLog.Close()
	r.logger = slog.New(slog.NewTextHandler(io.MultiWriter(faultLog, r.config.Progress), nil))
	if r.recorder, err = history.NewRecorder(filepath.Join(directory, historyFileName)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	if r.testbed, err = newTestbed(r.config, directory); err != nil {
		return err
	}
	defer r.testbed.close()
	runRounds := r.runRounds
	if r.config.StaleRejoinCount > 0 {
		scenario, err := newStaleScenario(r)
		if err != nil {
			return err
		}
		defer scenario.relay.Close()
		runRounds = scenario.runRounds
	}
	topicID, err := r.testbed.startCluster(ctx, r.config)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	load := &workload{recorder: r.recorder, seedAddresses: r.testbed.kafkaProxyAddresses, partitionCount: r.config.PartitionCount}
	defer load.closeClients()
	if err := load.startClients(r.testbed.nodes, topicID); err != nil {
		return fmt.Errorf("start the clients: %w", err)
	}

	stopSampling := startCounterSampling(r.testbed.nodes)
	r.reportFailure(runRounds(ctx))
	r.summary.ServerCounters = stopSampling()
	fetchFinalOffsets := func(ctx context.Context) error { return load.fetchFinalOffsets(ctx, r.testbed.nodes[0]) }
	// The history is completed after a failed round too, because it may show the cause.
	for _, finish := range []func(context.Context) error{load.finishWrites, r.checkFinalState, load.readFinalLog, fetchFinalOffsets} {
		finishCtx, cancel := context.WithTimeout(ctx, convergenceTimeout)
		r.reportFailure(finish(finishCtx))
		cancel()
	}
	r.summary.DurationSeconds = r.recorder.GetTime().Round(time.Millisecond).Seconds()
	return ctx.Err()
}

func (r *run) runRounds(ctx context.Context) error {
	r.topicClients = r.newTopicClients()
	for endTime := time.Now().Add(r.config.Duration); time.Now().Before(endTime); r.summary.RoundCount++ {
		if err := r.runRound(ctx, r.summary.RoundCount); err != nil {
			return fmt.Errorf("round %d: %w", r.summary.RoundCount, err)
		}
	}
	return nil
}

func (r *run) checkFinalState(ctx context.Context) error {
	if len(r.summary.Failures) > 0 {
		return r.testbed.checkProcesses()
	}
	return errors.Join(r.testbed.checkCleanup(ctx), r.testbed.verifyReplicas(ctx), r.testbed.checkProcesses())
}

// reportFailure adds err, unless it is nil, and saves the nodes' state at the first failure.
func (r *run) reportFailure(err error) {
	if err == nil {
		return
	}
	r.logger.Error("check failed", "error", err)
	if len(r.summary.Failures) == 0 {
		err = errors.Join(err, r.testbed.dumpState())
	}
	r.summary.Failures = append(r.summary.Failures, err.Error())
}

func (r *run) countFault(name string) {
	r.faultCountMutex.Lock()
	defer r.faultCountMutex.Unlock()
	r.summary.FaultCounts[name]++
}
