package kafka

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// viewSyncTimeout is extended for a distant controller, by at most maxViewSyncExtension. Their
	// sum is below the 5 s for which kafka-go waits for a response.
	viewSyncTimeout      = 500 * time.Millisecond
	maxViewSyncExtension = 4 * time.Second
	// viewSyncSuspension is how long requests stop waiting for the controller after
	// one of them has timed out, unless it answers earlier.
	viewSyncSuspension = 5 * time.Second
)

// viewSynchronizer decides whether something that the local view lacks does not
// exist, or is newer than the view. It is safe for concurrent use.
type viewSynchronizer struct {
	loop    sched.Queue
	cluster Cluster
	// suspendedUntil is nil while the controller answers.
	suspendedUntil atomic.Pointer[time.Time]
	isProbing      atomic.Bool
	// timeoutExtension is a time.Duration.
	timeoutExtension atomic.Int64

	// The last measured sync took lastSyncDuration and ended at lastSyncEndedAt. They belong to the loop.
	lastSyncDuration time.Duration
	lastSyncEndedAt  time.Time
}

// syncView returns the newest view that it can obtain. isCurrent means that the view
// includes every change that was committed before the call.
func (v *viewSynchronizer) syncView(ctx context.Context) (view *metadata.View, isCurrent bool) {
	if until := v.suspendedUntil.Load(); until != nil && time.Now().Before(*until) {
		v.probeController()
		return v.cluster.GetView(), false
	}
	timeoutContext, cancel := context.WithTimeout(ctx, viewSyncTimeout+time.Duration(v.timeoutExtension.Load()))
	defer cancel()
	view, err := sched.Await(timeoutContext, v.loop, v.startSync)
	if err == nil {
		return view, true
	}
	if timeoutContext.Err() != nil && ctx.Err() == nil {
		v.suspendedUntil.Store(new(time.Now().Add(viewSyncSuspension)))
	}
	return v.cluster.GetView(), false
}

// probeController ends the suspension if the controller answers. It does not wait.
func (v *viewSynchronizer) probeController() {
	if v.isProbing.Swap(true) {
		return
	}
	v.loop.Post(func() {
		v.startSync(func(*metadata.View, error) { v.isProbing.Store(false) })
	})
}

// startSync ends the suspension if the controller answers, however late. It runs on the loop.
func (v *viewSynchronizer) startSync(done func(*metadata.View, error)) {
	startedAt := time.Now()
	v.cluster.SyncView(func(view *metadata.View, err error) {
		if err == nil {
			v.recordSync(startedAt, time.Now())
			v.suspendedUntil.Store(nil)
		}
		done(view, err)
	})
}

// recordSync uses the faster of the last two syncs that did not overlap, so that an election extends
// no timeout. The factor covers a sync that first waits for the one in progress.
func (v *viewSynchronizer) recordSync(startedAt, endedAt time.Time) {
	if startedAt.Before(v.lastSyncEndedAt) {
		return
	}
	duration := endedAt.Sub(startedAt)
	v.timeoutExtension.Store(int64(min(2*min(duration, v.lastSyncDuration), maxViewSyncExtension)))
	v.lastSyncDuration, v.lastSyncEndedAt = duration, endedAt
}

// topicKey is how a request names a topic: by id if that is not zero.
type topicKey struct {
	name string
	id   identity.Token
}

func newTopicKey(name *string, id identity.Token) topicKey {
	if name == nil {
		return topicKey{id: id}
	}
	return topicKey{name: *name, id: id}
}

func (k topicKey) hasID() bool { return k.id != identity.Token{} }

// findTopic returns the topic, which may be deleting. Internal topics are hidden.
func (k topicKey) findTopic(view *metadata.View) (topic metadata.Topic, ok bool) {
	if k.hasID() {
		topic, ok = view.GetTopicByID(k.id)
	} else {
		topic, ok = view.GetTopic(k.name)
	}
	return topic, ok && !topic.IsInternal()
}

func (k topicKey) findServedTopic(view *metadata.View) (metadata.Topic, bool) {
	topic, ok := k.findTopic(view)
	return topic, ok && !topic.IsDeleting
}

func (k topicKey) getUnknownCode() int16 {
	if k.hasID() {
		return kerr.UnknownTopicID.Code
	}
	return kerr.UnknownTopicOrPartition.Code
}
