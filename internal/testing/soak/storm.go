package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// nodesPerChurnWorker sets how many nodes are rebuilt at a time.
	nodesPerChurnWorker = 15
	maxResidentBytes    = 256 << 20
	// maxRestartTime is the longest time from the first signal to the start of the last process.
	maxRestartTime = 10 * time.Second
)

// stopMethods are the ways in which a storm ends the processes.
var stopMethods = map[string]func(*devcluster.Node) error{
	"sigterm": func(node *devcluster.Node) error {
		if !node.IsRunning() {
			return nil
		}
		return node.Stop()
	},
	"sigkill": killNode,
	// A reboot loses no unsynced write here, because the page cache survives.
	"reboot": func(node *devcluster.Node) error {
		node.Kill()
		return os.RemoveAll(node.RuntimeDirectory)
	},
}

func killNode(node *devcluster.Node) error {
	node.Kill()
	return nil
}

// StormConfig configures RunStorm. Start from DefaultStormConfig.
type StormConfig struct {
	Environment
	NodeCount, PartitionCount, ReplicaCount int
	// EventCount is the number of node removals and additions before the first storm.
	EventCount int
	// Methods has one of "sigterm", "sigkill" and "reboot" per storm.
	Methods []string
	// LagTime is how long a minority of each group misses the load before a storm.
	LagTime time.Duration
	// WritableLimit is the longest time from the start of the last process until every
	// partition has acknowledged an append. 0 disables this limit and maxRestartTime.
	WritableLimit time.Duration
}

// DefaultStormConfig returns the full-size run. Its LagTime exceeds the time for which
// a leader keeps entries in memory.
func DefaultStormConfig() StormConfig {
	return StormConfig{
		NodeCount: 120, PartitionCount: 400, ReplicaCount: 5, EventCount: 1000,
		Methods: []string{"sigterm", "sigkill", "reboot"}, LagTime: 15 * time.Second, WritableLimit: 5 * time.Second,
	}
}

// Validate names every field that is outside its limits.
func (c *StormConfig) Validate() error {
	errs := []error{
		checkMinimum("replica count", c.ReplicaCount, 3),
		// A removal needs a target for each group while a minority is down.
		checkMinimum("node count", c.NodeCount, 2*c.ReplicaCount+2),
		checkMinimum("partition count", c.PartitionCount, c.NodeCount),
		checkEventCount("event count", c.EventCount, 0),
	}
	for _, method := range c.Methods {
		if stopMethods[method] == nil {
			errs = append(errs, fmt.Errorf("method is %q and must be one of %q", method, DefaultStormConfig().Methods))
		}
	}
	return errors.Join(errs...)
}

// StormReport is the result of RunStorm.
type StormReport struct {
	Result
	NodeCount      int     `json:"node_count"`
	PartitionCount int     `json:"partition_count"`
	EventCount     int     `json:"event_count"`
	CoreCount      int     `json:"core_count"`
	Storms         []Storm `json:"storms"`
}

// Storm describes one restart of all nodes.
type Storm struct {
	Method string `json:"method"`

	// StaleNodeCount nodes had missed the last removals.
	StaleNodeCount int `json:"stale_node_count"`
	OpenMoveCount  int `json:"open_move_count"`

	// StopMillis is the time to end all processes, and StartMillis the time to start them.
	StopMillis  int64 `json:"stop_ms"`
	StartMillis int64 `json:"start_ms"`
	// WritableMillis and BalancedMillis count from the start of the last process.
	WritableMillis int64 `json:"writable_ms"`
	BalancedMillis int64 `json:"balanced_ms"`
	// CPUMillis, of all nodes together, and LoadAverage are read at the end of WritableMillis.
	CPUMillis   int64   `json:"cpu_ms"`
	LoadAverage float64 `json:"load_average"`

	// RebalanceMoveCount moves reduced an imbalance from before the storm, and
	// UnexplainedMoveCount did not. Neither includes the moves that were open.
	RebalanceMoveCount   int `json:"rebalance_move_count"`
	UnexplainedMoveCount int `json:"unexplained_move_count"`
	// MaxResidentBytes is the highest peak of any process, from its start until balance.
	MaxResidentBytes int64 `json:"max_resident_bytes"`
}

type stormRun struct {
	*testbed
	config StormConfig
	report *StormReport
}

// RunStorm churns nodes, and then restarts all of them once per element of config.Methods.
func RunStorm(ctx context.Context, config StormConfig) (StormReport, error) {
	report := StormReport{NodeCount: config.NodeCount, PartitionCount: config.PartitionCount, EventCount: config.EventCount, CoreCount: runtime.NumCPU()}
	if err := config.Validate(); err != nil {
		return report, err
	}
	err := runOnTestbed(ctx, config.Environment, config.NodeCount, &report.Result, func(ctx context.Context, t *testbed) error {
		run := stormRun{testbed: t, config: config, report: &report}
		return run.runStorms(ctx)
	})
	return report, err
}

func (r *stormRun) runStorms(ctx context.Context) error {
	if err := r.startLoad(ctx, topicName, r.config.PartitionCount, r.config.ReplicaCount); err != nil {
		return err
	}
	r.logger.Printf("running %d churn events", r.config.EventCount)
	if err := r.churnNodes(ctx, r.cluster.Nodes, max(r.config.NodeCount/nodesPerChurnWorker, 1), r.config.EventCount); err != nil {
		return err
	}
	if _, err := r.waitUntilBalanced(ctx); err != nil {
		return err
	}
	for _, method := range r.config.Methods {
		storm := Storm{Method: method}
		if err := r.runStorm(ctx, &storm); err != nil {
			return fmt.Errorf("storm %+v: %w", storm, err)
		}
		r.logger.Printf("%+v", storm)
		r.report.addStorm(storm, r.config.WritableLimit)
	}
	return nil
}

func (r *stormRun) runStorm(ctx context.Context, storm *Storm) error {
	before, err := r.prepareStorm(ctx, storm)
	if err != nil {
		return err
	}
	r.logger.Printf("restarting all nodes by %s", storm.Method)
	stopTime := time.Now()
	if err := runOnNodes(r.cluster.Nodes, stopMethods[storm.Method]); err != nil {
		return err
	}
	firstStartTime := time.Now()
	if err := runOnNodes(r.cluster.Nodes, (*devcluster.Node).Start); err != nil {
		return err
	}
	storm.StopMillis, storm.StartMillis = firstStartTime.Sub(stopTime).Milliseconds(), time.Since(firstStartTime).Milliseconds()
	if err := r.measureRecovery(ctx, storm); err != nil {
		return err
	}
	after, err := r.readLayout(ctx)
	if err != nil {
		return err
	}
	storm.RebalanceMoveCount, storm.UnexplainedMoveCount = countNewMoves(before, after)
	return r.checkPeers(ctx, before, after)
}

func (r *stormRun) measureRecovery(ctx context.Context, storm *Storm) error {
	lastStartTime, partitions := time.Now(), make([]int32, r.config.PartitionCount)
	for index := range partitions {
		partitions[index] = int32(index)
	}
	if err := r.appendToPartitions(ctx, partitions, loadValueBytes); err != nil {
		return err
	}
	storm.WritableMillis = time.Since(lastStartTime).Milliseconds()
	usage, err := readProcessUsage(r.cluster.Nodes)
	if err != nil {
		return err
	}
	storm.CPUMillis = usage.totalCPUTime.Milliseconds()
	if storm.LoadAverage, err = readLoadAverage(); err != nil {
		return err
	}
	if _, err := r.waitUntilBalanced(ctx); err != nil {
		return err
	}
	storm.BalancedMillis = time.Since(lastStartTime).Milliseconds()
	usage, err = readProcessUsage(r.cluster.Nodes)
	storm.MaxResidentBytes = usage.maxResidentBytes
	return err
}

func (r *StormReport) addStorm(storm Storm, writableLimit time.Duration) {
	r.Storms = append(r.Storms, storm)
	if writableLimit > 0 && storm.WritableMillis > writableLimit.Milliseconds() {
		r.addFailure("%s: every partition was writable after %d ms, above the limit of %s", storm.Method, storm.WritableMillis, writableLimit)
	}
	if restartMillis := storm.StopMillis + storm.StartMillis; writableLimit > 0 && restartMillis > maxRestartTime.Milliseconds() {
		r.addFailure("%s: all processes restarted within %d ms, above the limit of %s", storm.Method, restartMillis, maxRestartTime)
	}
	if storm.UnexplainedMoveCount > 0 {
		r.addFailure("%s: the restart started %d moves", storm.Method, storm.UnexplainedMoveCount)
	}
	if storm.MaxResidentBytes > maxResidentBytes {
		r.addFailure("%s: a process had %d resident bytes, above the limit of %d", storm.Method, storm.MaxResidentBytes, maxResidentBytes)
	}
}
