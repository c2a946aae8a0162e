// Package audit records what real clients send to and receive from real nodes during faults and
// operations, and checks the record against the manual. It operates the cluster only through the
// command line and the Kafka protocol, and shares no checker with the product's other tests.
package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

// operationTimeout turns a hang into a violation. The audit asserts no speed.
const operationTimeout = 2 * time.Minute

// Config describes one run.
type Config struct {
	BinaryPath string
	// PreviousBinaryPath, if set, starts the cluster, which is then upgraded, rolled back, upgraded and finalized.
	PreviousBinaryPath string
	// ClientsDirectory, if set, adds Java and librdkafka to franz-go.
	ClientsDirectory string
	// OutputDirectory must be empty. It gets the nodes' data, all logs and, after a violation, the history.
	OutputDirectory string
	// Seed selects the faults, their targets and their durations. Their interleaving differs between runs.
	Seed                                uint64
	RoundCount, NodeCount, ReplicaCount int
	// BasePort is that of devcluster.Config. Forks use the ports after those of the nodes.
	BasePort int
	// BackupInterval is the number of rounds after which a backup is forked and read, or 0.
	BackupInterval int
	// MaxFaultDuration bounds how long a node or the store stays down, paused or cut off.
	MaxFaultDuration time.Duration
	// FaultNames, if set, selects the faults.
	FaultNames []string
	// ApplicationNames selects keys of client.WorkerCommands, and needs ClientsDirectory.
	ApplicationNames []string
	// HasOverload makes the user of the first application overload the cluster in some rounds. It needs HasACLs.
	HasOverload bool
	// HasACLs secures the cluster.
	HasTransactions, HasACLs bool
	// HasVolumes adds power losses and full disks, and needs root. HasClockSteps needs the output of build-instrumented.
	HasVolumes, HasClockSteps bool
	// HasOnlyPlannedChanges applies to every round what otherwise holds for each fifth.
	HasOnlyPlannedChanges bool
	// HasZones spreads the nodes over three zones, and makes most readers name one.
	HasZones bool
	// HasConsumerProtocol makes two thirds of the members use KIP-848. HasQuotas and HasPasswordChanges need HasACLs.
	HasConsumerProtocol, HasQuotas, HasPasswordChanges bool
	Log                                                io.Writer
}

// Report is the result of a run.
type Report struct {
	Violations history.Violations
	// Counts has the operations, faults and tolerated errors of each kind.
	Counts map[string]int
}

// run is the state that the workloads and the faults share.
type run struct {
	Config
	*recorder
	testbed      *testbed
	libraries    []client.Library
	applications []*application
	// isFinalized is set once the cluster has the features of the newest version.
	isFinalized atomic.Bool
}

// workers is a set of goroutines that stop together. Each finishes its current operation first.
type workers struct {
	stopContext context.Context
	cancel      context.CancelFunc
	group       sync.WaitGroup
}

func newWorkers(ctx context.Context) *workers {
	w := &workers{}
	w.stopContext, w.cancel = context.WithCancel(ctx)
	return w
}

func (w *workers) start(work func(stop context.Context)) { w.group.Go(func() { work(w.stopContext) }) }

func (w *workers) stop() {
	w.cancel()
	w.group.Wait()
}

// sleepRandomly sleeps for up to maxDelay, and reports whether ctx is still active.
func sleepRandomly(ctx context.Context, maxDelay time.Duration) bool {
	return wakeup.Sleep(ctx, rand.N(maxDelay)) && ctx.Err() == nil
}

func chooseOne[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

// getZone returns the zone of a node, which is empty without HasZones.
func (c *Config) getZone(nodeIndex int) string {
	if !c.HasZones {
		return ""
	}
	return fmt.Sprint("zone-", nodeIndex%3)
}

func (c *Config) chooseZone() string {
	if rand.IntN(4) == 0 {
		return ""
	}
	return c.getZone(rand.IntN(c.NodeCount))
}

// Run performs one audit. The error reports a failed set-up.
func Run(ctx context.Context, config Config) (Report, error) {
	r := &run{Config: config, recorder: newRecorder(config.Log), libraries: []client.Library{client.Franz{}, client.Franz{IsOld: true}}}
	if config.ClientsDirectory != "" {
		processes, err := client.StartProcesses(config.ClientsDirectory, config.OutputDirectory)
		for _, process := range processes {
			defer process.Close()
			r.libraries = append(r.libraries, process)
		}
		if err != nil {
			return Report{}, err
		}
	}
	r.testbed = &testbed{}
	defer r.testbed.close()
	if err := r.testbed.start(ctx, config); err != nil {
		return Report{}, fmt.Errorf("start the cluster: %w", err)
	}
	if err := r.createTopics(ctx); err != nil {
		return Report{}, err
	}
	if err := r.runWorkloads(ctx); err != nil {
		r.addViolation("failed-operation", "%v", err)
		r.testbed.saveStatus(ctx)
	}
	r.testbed.close()
	return r.checkHistory()
}

func (r *run) runWorkloads(ctx context.Context) error {
	writers, readers, pipeline := newWorkers(ctx), newWorkers(ctx), newWorkers(ctx)
	defer func() {
		for _, w := range []*workers{writers, readers, pipeline} {
			w.cancel()
		}
		for _, w := range []*workers{writers, readers, pipeline} {
			w.stop()
		}
	}()
	enableFeatures := func() error {
		if err := r.enableStorageFeatures(ctx); err != nil {
			return err
		}
		r.isFinalized.Store(true)
		if r.HasTransactions {
			r.startTransactions(writers, pipeline)
			r.startLateRequests(writers)
		}
		if r.HasConsumerProtocol {
			r.startMembers(writers)
		}
		err := r.startApplications(ctx, writers, readers)
		if r.HasACLs {
			err = errors.Join(err, r.startAccessChecks(ctx, writers), r.startLoginChecks(ctx, writers))
			r.startIsolationChecks(writers)
		}
		if r.HasOverload && err == nil {
			err = r.createFloodTopic(ctx)
		}
		if r.HasQuotas {
			err = errors.Join(err, r.startQuotaChecks(ctx, writers))
		}
		if r.HasPasswordChanges {
			err = errors.Join(err, r.startPasswordChanges(ctx, writers))
		}
		return err
	}
	if r.PreviousBinaryPath == "" {
		if err := enableFeatures(); err != nil {
			return err
		}
	}
	r.startProducers(writers)
	r.startProbes(writers)
	r.startPipelinedProducers(writers)
	r.startAdministrators(writers)
	tails := r.startConsumers(readers, writers)
	if err := newNemesis(r, enableFeatures).runRounds(ctx); err != nil {
		return err
	}
	r.logf("stop the writers")
	writers.stop()
	if err := errors.Join(r.scanApplications(ctx), r.readFinalState(ctx, pipeline, tails)); err != nil {
		return err
	}
	if r.HasConsumerProtocol {
		if err := r.checkSoleMember(ctx); err != nil {
			return err
		}
	}
	return r.checkRetentionDeletes(ctx)
}

func (r *run) checkHistory() (Report, error) {
	for _, a := range r.applications {
		r.history.Deliveries = append(r.history.Deliveries, a.tail)
		r.counts["application "+a.name+": outputs"] = len(a.tail.Outputs)
	}
	violations, omissionCounts := history.Check(&r.history)
	report := Report{Violations: violations, Counts: r.counts}
	for reason, count := range omissionCounts {
		report.Counts["omitted: "+reason] = count
	}
	maps.Copy(report.Violations, r.violations)
	for name, count := range r.testbed.store.GetCounts() {
		report.Counts["store: "+name] = count
	}
	if len(report.Violations) == 0 {
		return report, nil
	}
	file, err := os.Create(filepath.Join(r.OutputDirectory, "history.json"))
	if err != nil {
		return report, err
	}
	return report, errors.Join(json.NewEncoder(file).Encode(&r.history), file.Close())
}
