package soak

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// Observed nodes keep their process for the whole run, so every leak accumulates.
	// They can hold every replica of the controller group.
	observedNodeCount = metadata.InternalReplicaCount
	churnedNodeCount  = 7

	bloatPartitionCount = 6
	bloatReplicaCount   = 3
	resizedTopicName    = "resized"
)

// BloatConfig configures RunBloat. Start from DefaultBloatConfig.
type BloatConfig struct {
	Environment
	// EventCount is the number of node removals and additions if ChurnsNodes, and the
	// number of membership changes of one group if ChangesGroup.
	EventCount                int
	ChurnsNodes, ChangesGroup bool
	// UsesFeatures secures the cluster, and adds a load with ACLs, transactions, a consumer group, compaction and remote storage.
	UsesFeatures bool
	// TimeLimit, unless 0, ends the run at the first sample after it.
	TimeLimit time.Duration
	// BaselineEventCount is the number of events before the first sample.
	BaselineEventCount int
	// SampleCount is the number of later samples, at equal distances.
	SampleCount int
	// SettleTime separates the last event from a sample.
	SettleTime time.Duration
	// RestartCount is the number of timed restarts per sample.
	RestartCount int
	// ChecksOnlyMetadata is for runs that end before logs and caches reach their steady size.
	ChecksOnlyMetadata bool
}

// DefaultBloatConfig returns the full-size run.
func DefaultBloatConfig() BloatConfig {
	return BloatConfig{
		EventCount: 10_000, ChurnsNodes: true, ChangesGroup: true, UsesFeatures: true,
		BaselineEventCount: 100, SampleCount: 10, SettleTime: 15 * time.Second, RestartCount: 101,
	}
}

// Validate names every field that is outside its limits.
func (c *BloatConfig) Validate() error {
	if !c.ChurnsNodes && !c.ChangesGroup {
		return errors.New("node churn and group changes are both disabled")
	}
	return errors.Join(
		checkEventCount("baseline event count", c.BaselineEventCount, eventsPerRebuild),
		checkEventCount("event count", c.EventCount, c.BaselineEventCount+eventsPerRebuild*c.SampleCount),
		checkMinimum("sample count", c.SampleCount, 1),
		checkMinimum("restart count", c.RestartCount, 1),
	)
}

func checkEventCount(name string, actual, minimum int) error {
	if actual%eventsPerRebuild != 0 {
		return fmt.Errorf("%s is %d and must be even, because each removal has an addition", name, actual)
	}
	return checkMinimum(name, actual, minimum)
}

// BloatReport is the result of RunBloat.
type BloatReport struct {
	Result
	// EventCounts has one element per sample. The first is the baseline.
	EventCounts []int `json:"event_counts"`
	// ChurnMillis excludes the pauses for samples.
	ChurnMillis int64    `json:"churn_ms"`
	Series      []Series `json:"series"`
}

type bloatRun struct {
	*testbed
	config        BloatConfig
	report        *BloatReport
	observedNodes []*devcluster.Node
	churnedNodes  []*devcluster.Node
	images        []diskImage // of the first observed node, one per sample
}

// RunBloat churns nodes and one group, and compares resource use with that at the baseline.
func RunBloat(ctx context.Context, config BloatConfig) (BloatReport, error) {
	var report BloatReport
	if err := config.Validate(); err != nil {
		return report, err
	}
	config.isSecured = config.UsesFeatures
	err := runOnTestbed(ctx, config.Environment, observedNodeCount+churnedNodeCount, &report.Result, func(ctx context.Context, t *testbed) error {
		nodes := t.cluster.Nodes
		run := bloatRun{
			testbed: t, config: config, report: &report,
			observedNodes: nodes[:observedNodeCount], churnedNodes: nodes[observedNodeCount:],
		}
		return run.collectSamples(ctx)
	})
	return report, err
}

func (r *bloatRun) collectSamples(ctx context.Context) error {
	if err := r.startLoad(ctx, topicName, bloatPartitionCount, bloatReplicaCount); err != nil {
		return err
	}
	if err := r.startLoad(ctx, resizedTopicName, 1, bloatReplicaCount); err != nil {
		return err
	}
	if r.config.UsesFeatures {
		if err := r.startTenant(ctx); err != nil {
			return err
		}
	}
	var samples []sample
	startTime := time.Now()
	eventCount, laterRebuildCount := 0, (r.config.EventCount-r.config.BaselineEventCount)/eventsPerRebuild
	for index := range r.config.SampleCount + 1 {
		nextEventCount := r.config.BaselineEventCount + laterRebuildCount*index/r.config.SampleCount*eventsPerRebuild
		if err := r.runEvents(ctx, nextEventCount-eventCount); err != nil {
			return fmt.Errorf("run events %d to %d: %w", eventCount+1, nextEventCount, err)
		}
		eventCount = nextEventCount
		values, err := r.takeSample(ctx)
		if err != nil {
			return fmt.Errorf("take a sample after %d events: %w", eventCount, err)
		}
		r.logger.Printf("%d events: %v", eventCount, values)
		r.report.EventCounts, samples = append(r.report.EventCounts, eventCount), append(samples, values)
		if index > 0 && r.config.TimeLimit > 0 && time.Since(startTime) > r.config.TimeLimit {
			break
		}
	}
	return r.checkSamples(ctx, samples)
}

func (r *bloatRun) checkSamples(ctx context.Context, samples []sample) error {
	restartTimes, cpuTimes, err := r.compareRestarts(ctx, r.observedNodes[0], r.images, r.config.RestartCount)
	if err != nil {
		return err
	}
	for index, values := range samples {
		values[restartMicros], values[restartCPUMicros] = restartTimes[index].Microseconds(), cpuTimes[index].Microseconds()
		r.report.addSample(values)
	}
	r.report.checkLimits(r.config.ChecksOnlyMetadata)
	if !r.config.ChecksOnlyMetadata {
		r.report.checkPeers(samples[len(samples)-1])
	}
	return nil
}

func (r *bloatRun) runEvents(ctx context.Context, eventCount int) error {
	startTime := time.Now()
	defer func() { r.report.ChurnMillis += time.Since(startTime).Milliseconds() }()
	if r.config.ChurnsNodes {
		if err := r.churnNodes(ctx, r.churnedNodes, churnedNodeCount, eventCount); err != nil {
			return err
		}
	}
	if !r.config.ChangesGroup {
		return nil
	}
	// During node churn, each change would wait for the group's other moves.
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{r.observedNodes[0].AdminAddress}, Credentials: r.cluster.Credentials})
	defer client.Close()
	for index := range eventCount {
		if err := resizeGroup(ctx, client, resizedTopicName, bloatReplicaCount+1-index%2); err != nil {
			return err
		}
	}
	return nil
}
