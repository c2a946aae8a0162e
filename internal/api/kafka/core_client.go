package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// coreClient is the only way from a connection to what the core loop owns. It is safe for concurrent use.
//
// A method that takes a coroutine suspends it, and the end of ctx must wake it. The calls of one
// coroutine reach the core in order. The other methods block, so their callers are offloaded.
// After an error the core may still use the arguments.
//
// The functions that the core calls back run on its loop. They may use only what is safe for concurrent use.
type coreClient struct {
	loop     sched.Queue
	replicas Replicas
	router   Router
	groups   Groups
	cluster  Cluster
}

// proposer is a Produce request for the core loop.
type proposer interface {
	// propose passes the proposals to one of its arguments.
	propose(Replicas, Router)
}

// startProduce does not wait.
func (c *coreClient) startProduce(caller *eventloop.Coroutine, request proposer) {
	caller.RunOnMain(func() { request.propose(c.replicas, c.router) })
}

func (c *coreClient) proposeToLeaders(ctx context.Context, caller *eventloop.Coroutine, proposals []*replica.Proposal, timeout time.Duration) error {
	return awaitCore(ctx, caller, func(done func()) { c.router.Propose(proposals, timeout, done) })
}

// confirmReads spares the core loop where it can, if that is too busy to run caller.
func (c *coreClient) confirmReads(ctx context.Context, caller *eventloop.Coroutine, reads []replica.Read, timeout time.Duration) error {
	if !caller.IsOnMain() {
		isDone, wait := c.replicas.TryConfirmReads(reads)
		if wait != nil {
			if err := awaitCore(ctx, caller, func(done func()) { c.replicas.AwaitProbes(wait, done) }); err != nil {
				return err
			}
			isDone, _ = c.replicas.TryConfirmReads(reads)
		}
		if isDone {
			return nil
		}
	}
	return awaitCore(ctx, caller, func(done func()) { c.replicas.ConfirmReads(reads, timeout, done) })
}

func (c *coreClient) readFromLeaders(ctx context.Context, caller *eventloop.Coroutine, reads []forward.Read) error {
	return awaitCore(ctx, caller, func(done func()) { c.router.Read(reads, done) })
}

// observeTransfer is Replicas.ObserveTransfer. It returns false if ctx ends first.
func (c *coreClient) observeTransfer(ctx context.Context, caller *eventloop.Coroutine, exceedsReservation bool) bool {
	var delaysAppends bool
	return awaitCore(ctx, caller, func(done func()) {
		delaysAppends = c.replicas.ObserveTransfer(exceedsReservation)
		done()
	}) == nil && delaysAppends
}

// awaitCore runs start on the core loop, and suspends caller until that calls done or ctx ends.
func awaitCore(ctx context.Context, caller *eventloop.Coroutine, start func(done func())) error {
	var isDone atomic.Bool
	done := func() {
		isDone.Store(true)
		caller.Wake()
	}
	caller.RunOnMain(func() { start(done) })
	for !isDone.Load() && ctx.Err() == nil {
		caller.Suspend()
	}
	return ctx.Err()
}

// readWatch wakes a long poll when the result of one of its reads may be outdated.
type readWatch struct {
	caller       *eventloop.Coroutine
	coreLoop     sched.Queue
	isOnCoreLoop bool // of caller
	local        *replica.Watch
	// isForwarding means that the core uses the forwarded reads until it sets hasStartedForwarding. Only the core uses stopForwarded.
	isForwarding  bool
	stopForwarded func()

	hasStartedForwarding, hasLocalChange, hasForwardedChange atomic.Bool
}

// watchReads does not wait. The caller must not change forwardedReads until stop has returned.
func (c *coreClient) watchReads(caller *eventloop.Coroutine, reads []replica.Read, forwardedReads []forward.Read) *readWatch {
	w := &readWatch{caller: caller, coreLoop: c.loop, isOnCoreLoop: caller.IsOnMain(), isForwarding: len(forwardedReads) > 0}
	if w.isForwarding {
		caller.RunOnMain(func() {
			w.stopForwarded = c.router.Watch(forwardedReads, func() { w.recordChange(&w.hasForwardedChange) })
			w.hasStartedForwarding.Store(true)
		})
	}
	w.local = c.replicas.Watch(reads, func() { w.recordChange(&w.hasLocalChange) })
	return w
}

func (w *readWatch) recordChange(hasChange *atomic.Bool) {
	switch {
	case hasChange.Swap(true):
	case w.isOnCoreLoop:
		w.caller.Wake()
	default:
		w.coreLoop.Post(w.caller.Wake) // after the other appends of this iteration, which then share the response
	}
}

func (w *readWatch) hasChange() bool { return w.hasLocalChange.Load() || w.hasForwardedChange.Load() }

// takeLocalChange reports whether a local group has changed since the last call.
func (w *readWatch) takeLocalChange() bool { return w.hasLocalChange.Swap(false) }

// needsConfirmation reports whether anything but an entry of a local group may have happened.
func (w *readWatch) needsConfirmation() bool {
	return w.hasForwardedChange.Load() || w.local.HasLostLeadership()
}

func (w *readWatch) stop() {
	switch w.local.Stop(); {
	case !w.isForwarding:
	case w.hasStartedForwarding.Load():
		w.caller.RunOnMain(w.stopForwarded)
	default:
		_ = awaitCore(context.Background(), w.caller, func(done func()) { // has no error without an end of the context
			w.stopForwarded()
			done()
		})
	}
}

func (c *coreClient) executeGroupRequest(ctx context.Context, request coordinator.Request) (coordinator.Response, error) {
	return sched.Await(ctx, c.loop, func(done func(coordinator.Response, error)) { c.groups.Execute(request, done) })
}

// startGroupRequest does not wait, and ignores the outcome.
func (c *coreClient) startGroupRequest(request coordinator.Request) {
	c.loop.Post(func() { c.groups.Execute(request, func(coordinator.Response, error) {}) })
}

// callController runs attempt, which calls Cluster.SyncView or Cluster.Submit, on the core loop.
func (c *coreClient) callController(ctx context.Context, attempt func(done func(*metadata.View, error))) (*metadata.View, error) {
	return sched.Await(ctx, c.loop, attempt)
}

func (c *coreClient) listStatuses(ctx context.Context) ([]replica.Status, error) {
	return sched.Await(ctx, c.loop, func(done func([]replica.Status, error)) { done(c.replicas.ListStatuses(), nil) })
}

func (c *coreClient) listAddedPartitions(ctx context.Context, topics []metadata.Topic, timeout time.Duration) (forward.AddedPartitions, error) {
	return sched.Await(ctx, c.loop, func(done func(forward.AddedPartitions, error)) { c.router.ListAddedPartitions(topics, timeout, done) })
}

// awaitFailureDetection and refreshLeaders also return at the end of ctx.
func (c *coreClient) awaitFailureDetection(ctx context.Context, nodeIDs []identity.NodeID) {
	_, _ = sched.Await(ctx, c.loop, func(done func(struct{}, error)) {
		c.cluster.AwaitFailureDetection(nodeIDs, func() { done(struct{}{}, nil) })
	})
}

func (c *coreClient) refreshLeaders(ctx context.Context, groupIDs []identity.GroupID) {
	_, _ = sched.Await(ctx, c.loop, func(done func(struct{}, error)) {
		c.cluster.RefreshLeaders(groupIDs, func() { done(struct{}{}, nil) })
	})
}
