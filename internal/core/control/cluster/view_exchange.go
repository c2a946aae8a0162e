package cluster

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// maxLoopDeltaBytes is the size of the deltas of about 500 groups.
const maxLoopDeltaBytes = 32 << 10

// viewExchange builds the updates that take a peer to this node's view, and applies those of peers.
type viewExchange struct {
	*membership
	workQueue   sched.Queue
	advanceView func(*metadata.View, *metadata.Delta)

	history               deltaHistory
	encoder               *sharedCall[[]byte]
	receivedFullViewCount uint64
}

func newViewExchange(m *membership, workQueue sched.Queue, advanceView func(*metadata.View, *metadata.Delta)) *viewExchange {
	e := &viewExchange{membership: m, workQueue: workQueue, advanceView: advanceView}
	e.encoder = newSharedCall(m.loop, 0, e.encodeView)
	return e
}

// buildViewUpdate calls done with what takes a peer from sinceVersion to the current view.
func (e *viewExchange) buildViewUpdate(sinceVersion uint64, done func(viewUpdate)) {
	view := e.GetView()
	if sinceVersion >= e.getViewVersion() {
		done(viewUpdate{})
	} else if deltas := e.history.listNewest(view.Version - sinceVersion); deltas != nil {
		done(viewUpdate{EncodedDeltas: deltas})
	} else {
		e.encoder.call(func(encoded []byte, _ error) { done(viewUpdate{EncodedView: encoded}) })
	}
}

func (e *viewExchange) newViewResponder(sinceVersion uint64, respond func(viewUpdate, error)) func(error) {
	return func(err error) {
		if err != nil {
			respond(viewUpdate{}, err)
			return
		}
		e.buildViewUpdate(sinceVersion, func(update viewUpdate) { respond(update, nil) })
	}
}

func (e *viewExchange) encodeView(done func([]byte, error)) {
	view := e.GetView()
	e.workQueue.Post(func() {
		encoded := view.Encode()
		e.loop.Post(func() { done(encoded, nil) })
	})
}

func (e *viewExchange) newViewReceiver(done func(*metadata.View, error)) func(viewUpdate, error) {
	finish := func(err error) {
		if err == nil {
			err = e.checkRunning() // the view of a stopped Agent does not advance
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(e.GetView(), nil)
	}
	return func(update viewUpdate, err error) {
		if err != nil {
			finish(err)
			return
		}
		e.applyViewUpdate(update, finish)
	}
}

// applyViewUpdate applies an update that was built for the current or an earlier version.
func (e *viewExchange) applyViewUpdate(update viewUpdate, done func(error)) {
	if update.EncodedView == nil {
		e.applyDeltas(update.EncodedDeltas, done)
		return
	}
	e.receivedFullViewCount++
	e.workQueue.Post(func() {
		view, err := metadata.DecodeView(update.EncodedView)
		e.loop.Post(func() {
			if err == nil {
				err = e.adoptView(view)
			}
			done(err)
		})
	})
}

// applyDeltas calls done before it returns, unless it computes a large change off the loop.
func (e *viewExchange) applyDeltas(encodedDeltas [][]byte, done func(error)) {
	base, sizeBytes := e.GetView(), 0
	for _, encoded := range encodedDeltas {
		sizeBytes += len(encoded)
	}
	finish := func(steps []viewStep, err error) {
		for _, step := range steps {
			e.advanceView(step.view, step.delta)
		}
		done(err)
	}
	switch {
	case e.isStopped:
		done(nil)
	case sizeBytes <= maxLoopDeltaBytes:
		finish(computeViews(base, encodedDeltas))
	default:
		e.workQueue.Post(func() {
			steps, err := computeViews(base, encodedDeltas)
			e.loop.Post(func() {
				if e.GetView().GetPosition().History == base.GetPosition().History {
					finish(steps, err)
				} else {
					e.applyDeltas(encodedDeltas, done)
				}
			})
		})
	}
}

type viewStep struct {
	view  *metadata.View
	delta *metadata.Delta
}

// computeViews returns the successors of view, which may be nil, up to the first error.
func computeViews(view *metadata.View, encodedDeltas [][]byte) (steps []viewStep, err error) {
	for _, encoded := range encodedDeltas {
		delta, err := metadata.DecodeDelta(encoded)
		switch {
		case err != nil:
			return steps, err
		case view == nil:
			return nil, fmt.Errorf("apply delta %d without a view: %w", delta.Version, metadata.ErrVersionGap)
		case delta.Version <= view.Version:
			continue
		}
		if view, err = view.ApplyDelta(delta); err != nil {
			return steps, err
		}
		steps = append(steps, viewStep{view, delta})
	}
	return steps, nil
}

// adoptView advances to the view of a peer, unless that would revert a local change. The
// handshake checks this too, but either view may have changed since.
func (e *viewExchange) adoptView(view *metadata.View) error {
	if view.GetPosition().DivergesFrom(e.GetView().GetPosition()) {
		return fmt.Errorf("replace view version %d with %d: %w", e.getViewVersion(), view.Version, transport.ErrHistoryMismatch)
	}
	e.advanceView(view, nil)
	return nil
}
