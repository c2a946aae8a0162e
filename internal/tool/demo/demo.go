// Package demo runs churnlog's main job on a local cluster: it measures a checked
// load, measures it again while nodes are drained, removed, wiped and re-added back
// to back, and finally compares all replicas.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

// Config describes a run.
type Config struct {
	// Cluster must not hold an earlier cluster, and needs more nodes than Load.ReplicaCount.
	Cluster devcluster.Config
	// Load describes the topic and both measurements. Run sets its Brokers, Stop and
	// OnProgress. The measurement with churn lasts at least Load.Duration.
	Load bench.Config
	// PreloadBytes is roughly how much each node holds before the first measurement.
	PreloadBytes int64
	// LocalRetention, unless it is 0, gives the topics of Load remote storage.
	LocalRetention time.Duration
	// HistoryBytes, unless it is 0, is roughly how much each node gains for Report.Comparison. It excludes LocalRetention.
	HistoryBytes int64
	// Store is the object store of either. The default is a directory beside the nodes.
	Store objectstore.Location
	// RebuildCount is the minimum number of rebuilds. Nodes take turns.
	RebuildCount int
	// WaitsForBalance delays each drain until the cluster is balanced, which copies each byte
	// twice. It is for comparisons with that sequence. See journal/runbook-waits.md.
	WaitsForBalance bool
	// StepTimeout limits the start of the cluster, each rebuild and the comparison.
	StepTimeout time.Duration
	// RecordsTimings fills Report.Timings.
	RecordsTimings bool
	Observer       Observer
}

// Observer follows a run. It must be safe for concurrent use.
type Observer interface {
	// ReportEvent receives a line about a step that starts or has ended.
	ReportEvent(line string)
	// ReportProgress receives the state of the current step several times a second.
	ReportProgress(admin.Progress)
}

type run struct {
	Config
	cluster *devcluster.Cluster
	client  *admin.Client
	// abort ends the run with an error.
	abort context.CancelCauseFunc
	// removedNode is the only node that may be down, or nil.
	removedNode atomic.Pointer[devcluster.Node]
	report      Report
	// events has the start of each step of each rebuild.
	events []bench.Event
	// refill is nil unless a rebuilt node is waiting for its replicas.
	refill *refill
	// samples and steps are for Report.Timings.
	samples []timing.Sample
	steps   []timing.Step
}

// Run returns an error unless every check passed. Even then the Report has the parts
// that were completed. No process or temporary file outlives the call.
func Run(ctx context.Context, config Config) (report Report, err error) {
	cluster, err := devcluster.New(config.Cluster)
	if err != nil {
		return Report{}, err
	}
	defer func() {
		config.Observer.ReportEvent("stopping the cluster")
		err = errors.Join(err, cluster.Close())
	}()
	client := admin.NewClient(admin.ClientConfig{
		Addresses: cluster.ListAdminAddresses(), Credentials: cluster.Credentials, OnProgress: config.Observer.ReportProgress,
	})
	defer client.Close()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)

	config.Load.Brokers, config.Load.Credentials = cluster.ListKafkaAddresses(), cluster.Credentials
	r := &run{Config: config, cluster: cluster, client: client, abort: abort}
	r.report = Report{NodeCount: len(cluster.Nodes), ReplicaCount: config.Load.ReplicaCount, Rebuilds: []Rebuild{}}
	if config.RecordsTimings {
		stopRecording := r.startRecording(ctx)
		defer func() {
			stopRecording()
			report.Timings = r.buildTimings()
		}()
	}
	for _, step := range []func(context.Context) error{
		r.startCluster, r.preloadTopic, r.measureWithoutChurn, r.measureWithChurn, r.compareRebuilds, r.verifyReplicas,
	} {
		err := step(ctx)
		if err == nil {
			r.checkProcesses()
		}
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return r.report, err
		}
	}
	r.report.HasPassed = true
	return r.report, nil
}

// checkProcesses aborts the run if a node has crashed. Its peers would hide that from clients.
func (r *run) checkProcesses() {
	for _, node := range r.cluster.Nodes {
		// A rebuild may begin or end during the check.
		wasRemoved := node == r.removedNode.Load()
		if err := node.CheckRunning(); err != nil && !wasRemoved && node != r.removedNode.Load() {
			r.abort(err)
		}
	}
}

func (r *run) reportEvent(format string, arguments ...any) {
	r.Observer.ReportEvent(fmt.Sprintf(format, arguments...))
}

func (r *run) startCluster(ctx context.Context) error {
	r.reportEvent("starting %d nodes in %s", len(r.cluster.Nodes), r.cluster.Directory)
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	if err := r.cluster.Start(ctx); err != nil {
		return err
	}
	for _, name := range r.Load.ListTopics() {
		_, err := r.client.CreateTopic(ctx, admin.CreateTopicRequest{
			Name:           name,
			PartitionCount: r.Load.PartitionCount,
			TopicSettings:  admin.TopicSettings{ReplicaCount: &r.Load.ReplicaCount, RetentionMillis: new(r.Load.RetentionTime.Milliseconds())},
		})
		if err != nil {
			return err
		}
	}
	if r.LocalRetention > 0 {
		if err := r.enableRemoteStorage(ctx, r.LocalRetention, r.Load.ListTopics()...); err != nil {
			return err
		}
	}
	first := r.cluster.Nodes[0]
	r.reportEvent("created %s; use --brokers %s or --admin %s to inspect it", r.Load.DescribeTopics(), first.KafkaAddress, first.AdminAddress)
	r.reportEvent("dashboard: %s", r.cluster.GetDashboardURL(r.cluster.Nodes[len(r.cluster.Nodes)-1])) // that node is rebuilt last
	return r.waitUntilBalanced(ctx)
}

func (r *run) verifyReplicas(ctx context.Context) error {
	r.reportEvent("comparing all replicas")
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	verification, err := r.client.Verify(ctx, admin.VerifyRequest{})
	if err != nil {
		return fmt.Errorf("compare the replicas: %w", err)
	}
	r.report.Verification = &verification
	return verification.Check()
}
