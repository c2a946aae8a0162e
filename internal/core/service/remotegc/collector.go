// Package remotegc deletes the objects whose records a cluster has deleted.
//
// An object is deleted only by a committed start offset or topic deletion, never for being
// unreferenced, and only under the cluster's own ID. Each run records those facts in a
// mark. A later run deletes what both an expired mark and the cluster's current state cover,
// so backups stay complete for the deletion delay.
//
// A copy of the cluster that was not forked has the same ID, and could delete what the original
// retains. So each run writes a token that it has committed, and stops if it finds an unknown one.
//
// Only the node of the controller leader collects. A run stays safe if its node loses that role.
package remotegc

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	pollInterval         = time.Second
	runsPerDeletionDelay = 24
	// maxRetryDelay follows a run that has failed before it committed its token.
	maxRetryDelay   = 30 * time.Second
	progressTimeout = time.Minute
)

var errForeignOwner = errors.New(ForeignOwnerWarning)

// Cluster is the part of cluster.Agent that a Collector uses.
type Cluster interface {
	GetView() *metadata.View
	SyncView(done func(*metadata.View, error))
	Submit(request controller.Request, done func(*metadata.View, error))
}

// Config holds the dependencies of a Collector.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Random    *rand.Rand
	Logger    *slog.Logger
	Cluster   Cluster
	// ReadPartitions is forward.Router.Read.
	ReadPartitions func(reads []forward.Read, done func())
	// GetStore returns the store of the current view.
	GetStore           func() *objectstore.Store
	IsControllerLeader func() bool
	// GetAgreedTime returns the cluster time, or zero.
	GetAgreedTime func() time.Time
}

// Collector runs on the event loop.
type Collector struct {
	config    Config
	pool      *objectstore.Pool
	pollTimer sched.Timer

	isRunning bool
	retryAt   time.Time
	// lastErr is the result of the last run, while this node leads the controller.
	lastErr            error
	failureCount       int
	deletedObjectCount uint64
}

// NewCollector returns a Collector that has no timer before Start.
func NewCollector(config Config) *Collector {
	return &Collector{config: config, pool: objectstore.NewPool(objectstore.PoolConfig{
		Scheduler: config.Scheduler, Loop: config.Loop, Name: "remote-collection", MaxRunningCount: 1, ProgressTimeout: progressTimeout,
	})}
}

// Start may be called repeatedly once the view has a store.
func (c *Collector) Start() {
	if c.pollTimer == nil {
		c.pollTimer = sched.RepeatAligned(c.config.Loop, pollInterval, c.poll)
	}
}

// Close ends the current run.
func (c *Collector) Close() {
	if c.pollTimer != nil {
		c.pollTimer.Stop()
	}
	c.pool.Close()
}

// CountDeletedObjects returns the number of segments that this process has deleted.
func (c *Collector) CountDeletedObjects() uint64 { return c.deletedObjectCount }

// DescribeProblem returns why this node deletes no objects although it should, or "".
func (c *Collector) DescribeProblem() string {
	switch {
	case errors.Is(c.lastErr, errForeignOwner):
		return ForeignOwnerWarning
	case c.failureCount > 1:
		return "the deletion of expired objects fails: " + c.lastErr.Error()
	default:
		return ""
	}
}

// ClearProblem follows the removal of foreign owner tokens.
func (c *Collector) ClearProblem() { c.lastErr, c.failureCount = nil, 0 }

// poll follows the time of the last token, so that a change of the controller leader postpones no run.
func (c *Collector) poll() {
	if !c.config.IsControllerLeader() {
		c.ClearProblem()
		return
	}
	view, now := c.config.Cluster.GetView(), c.config.GetAgreedTime()
	interval := view.Settings.RemoteStore.DeletionDelay / runsPerDeletionDelay
	isDue := now.Sub(time.UnixMilli(view.Settings.RemoteStore.OwnerTokenUnixMillis)).Abs() >= interval
	if c.isRunning || now.IsZero() || !isDue || c.config.Loop.Now().Before(c.retryAt) {
		return
	}
	c.isRunning = true
	current := &run{config: &c.config, pool: c.pool, store: c.config.GetStore(), view: view, startTime: now}
	current.done = func(deletedCount int, err error) {
		c.isRunning, c.retryAt = false, c.config.Loop.Now().Add(min(interval, maxRetryDelay))
		c.deletedObjectCount += uint64(deletedCount)
		previousProblem := c.DescribeProblem()
		if c.lastErr, c.failureCount = err, c.failureCount+1; err == nil {
			c.ClearProblem()
		} else if previousProblem == "" && c.DescribeProblem() != "" {
			c.config.Logger.Warn("garbage collection of remote storage has stopped", "error", err)
		}
	}
	current.claimOwnership()
}
