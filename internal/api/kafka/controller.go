package kafka

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// defaultAdminTimeout applies to a request whose timeout is absent or not positive.
	defaultAdminTimeout = 5 * time.Second
	maxAdminTimeout     = 2 * time.Minute
	adminRetryDelay     = 50 * time.Millisecond
	viewPollInterval    = 10 * time.Millisecond
	// maxConcurrentSubmissionCount bounds the controller requests of one Kafka request.
	maxConcurrentSubmissionCount = 8
)

// connectionKey is the key of the client's *connection in the context of an admin request.
type connectionKey struct{}

// submissionKey is the key of an optional *bool in such a context, which submitRequest sets.
type submissionKey struct{}

// newAdminContext returns the context of a request that changes cluster metadata.
func (c *connection) newAdminContext(timeoutMillis int32) (context.Context, context.CancelFunc) {
	ctx := context.WithValue(c.readContext, connectionKey{}, c)
	if timeoutMillis <= 0 {
		return context.WithTimeout(ctx, defaultAdminTimeout)
	}
	return context.WithTimeout(ctx, clampMillis(timeoutMillis, 0, maxAdminTimeout))
}

// newTopicChangeContext is newAdminContext for a request that clients address to the
// controller. It has already ended, with the cause errExiting, if another node should serve it.
func (c *connection) newTopicChangeContext(timeoutMillis int32) (context.Context, context.CancelFunc) {
	c.handover.RecordTopicChange()
	if !c.mustRedirectTopicChanges() {
		return c.newAdminContext(timeoutMillis)
	}
	if c.handover.GetProfile().KeepsController {
		c.stopReading()
	}
	return context.WithTimeoutCause(c.closeContext, 0, errExiting)
}

// callController repeats attempt on the core loop until it has a final outcome, ctx ends or this node exits.
func (s *Server) callController(ctx context.Context, attempt func(done func(*metadata.View, error))) (_ *metadata.View, finalErr error) {
	defer func() {
		isTimeout := errcode.IsRetryable(finalErr) || errors.Is(finalErr, context.DeadlineExceeded) || errors.Is(finalErr, controller.ErrSuperseded)
		if c, hasClient := ctx.Value(connectionKey{}).(*connection); hasClient && isTimeout {
			c.runOnStrand(c.abandonQueuedChanges)
		}
	}()
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	for {
		view, err := s.core.callController(ctx, attempt)
		if !errcode.IsRetryable(err) {
			return view, err
		}
		switch canRetry := wakeup.Sleep(ctx, adminRetryDelay); {
		case s.isExiting():
			return nil, errExiting
		case errors.Is(ctx.Err(), context.Canceled):
			return nil, ctx.Err()
		case !canRetry:
			return nil, err
		}
	}
}

// submitRequest commits request at most once.
func (s *Server) submitRequest(ctx context.Context, request controller.Request) (*metadata.View, error) {
	if hasSubmitted, isTracked := ctx.Value(submissionKey{}).(*bool); isTracked {
		*hasSubmitted = true
	}
	if c, hasClient := ctx.Value(connectionKey{}).(*connection); hasClient {
		request.IsAbandoned = func() bool { return ctx.Err() != nil || c.isAbandoned() }
	}
	return s.callController(ctx, func(done func(*metadata.View, error)) {
		viewVersion := s.config.Cluster.GetView().Version
		s.config.Cluster.Submit(request, func(view *metadata.View, err error) {
			if errors.Is(err, errcode.ErrUnknownOutcome) {
				request.FirstViewVersion = cmp.Or(request.FirstViewVersion, viewVersion)
			}
			done(view, err)
		})
	})
}

// topicCatalog is the view in which an admin request looks up its topics.
type topicCatalog struct {
	view *metadata.View
	// syncRefusal is the answer for every topic if view could not be made current.
	syncRefusal refusal
}

// syncTopics returns the topics as of every change that was committed before the call.
func (s *Server) syncTopics(ctx context.Context) topicCatalog {
	return s.newCatalog(s.callController(ctx, s.config.Cluster.SyncView))
}

// topicChange looks up one topic, and either submits its change or answers by itself.
type topicChange func(context.Context, topicCatalog) refusal

// newTopicChanger returns the function that runs the topicChanges of one request, which share a catalog. It repeats
// one that has submitted nothing after a barrier, so that no abandoned change of that topic follows the answer.
func (s *Server) newTopicChanger(ctx context.Context, validateOnly bool) func(topicName string, change topicChange) refusal {
	syncOnce := sync.OnceValue(func() topicCatalog { return s.syncTopics(ctx) })
	return func(topicName string, change topicChange) refusal {
		topics, hasSubmitted := syncOnce(), false
		if validateOnly || topics.syncRefusal.code != 0 || metadata.ValidateTopicName(topicName) != nil {
			return change(ctx, topics)
		}
		// The controller may no longer know the name of a topic that is being deleted.
		if topic, _ := topics.view.GetTopic(topicName); !topic.IsDeleting {
			if refused := change(context.WithValue(ctx, submissionKey{}, &hasSubmitted), topics); hasSubmitted {
				return refused
			}
		}
		return change(ctx, s.newCatalog(s.submitRequest(ctx, controller.NewTopicBarrier(topicName))))
	}
}

func (s *Server) newCatalog(view *metadata.View, err error) topicCatalog {
	if err != nil {
		return topicCatalog{view: s.config.Cluster.GetView(), syncRefusal: translateControllerError(err)}
	}
	return topicCatalog{view: view}
}

func (t topicCatalog) findTopic(name string) (metadata.Topic, refusal) {
	topic, exists := topicKey{name: name}.findServedTopic(t.view)
	if !exists && t.syncRefusal.code == 0 {
		return topic, refusal{code: kerr.UnknownTopicOrPartition.Code}
	}
	return topic, t.syncRefusal
}

// waitForView waits until the local view satisfies condition, which a committed change will make
// true, and reports false if ctx ends first. An exiting node cannot wait, so it reports true.
func (s *Server) waitForView(ctx context.Context, condition func(*metadata.View) bool) bool {
	var checked *metadata.View
	for {
		view := s.config.Cluster.GetView()
		if (view != checked && condition(view)) || s.isExiting() {
			return true
		}
		checked = view
		if !wakeup.Sleep(ctx, viewPollInterval) {
			return s.isExiting()
		}
	}
}

// submitConcurrently calls submit for each index below count, and waits for all calls.
func submitConcurrently(count int, submit func(index int)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentSubmissionCount)
	for index := range count {
		group.Go(func() error {
			submit(index)
			return nil
		})
	}
	_ = group.Wait() // no task returns an error
}

// countByKey returns how often a request names each resource.
func countByKey[Element any, Key comparable](elements []Element, getKey func(Element) Key) map[Key]int {
	counts := make(map[Key]int)
	for _, element := range elements {
		counts[getKey(element)]++
	}
	return counts
}
