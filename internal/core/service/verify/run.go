package verify

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// maxRunCount bounds the runs that one node coordinates.
	maxRunCount = 4
	// A run compares one group per node at the same time, within these bounds. Even if all of them
	// share a node, their digests fit its maxQueuedTaskCount.
	minActiveGroupCount = 8
	maxActiveGroupCount = 100
	// retryInterval separates the passes over the groups that are not finished.
	retryInterval = 200 * time.Millisecond
)

// Request describes a Run.
type Request struct {
	// Topic selects one topic. Empty selects all, the internal ones included.
	Topic string
	// RetryTimeout is how long the run repeats the groups that have an unverified
	// voter. It starts when every group has had one attempt.
	RetryTimeout time.Duration
}

// Run is one comparison of the replicas of a set of groups.
type Run struct {
	service *Service
	request Request
	done    func(Report, error)

	view *metadata.View // at the start
	// Each of groups is waiting for this pass, active, deferred to the next pass or finished.
	groups, waiting, deferred []*groupCheck
	activeCount               int
	retryDeadline             time.Time // zero during the first pass
	progress                  Progress
	isCanceled                bool
}

// Start compares everything that was committed before the call and is still
// retained, and calls done once. Findings are part of the Report and not an error.
// The error wraps metadata.ErrTopicNotFound or is retryable.
func (s *Service) Start(request Request, done func(Report, error)) *Run {
	run := &Run{service: s, request: request, done: done}
	if s.runCount++; s.runCount > maxRunCount {
		run.finish(Report{}, fmt.Errorf("the node already coordinates %d verifications: %w", maxRunCount, errcode.ErrUnavailable))
		return run
	}
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err == nil {
			err = run.selectGroups(view)
		}
		if err != nil {
			run.finish(Report{}, err)
			return
		}
		run.startAttempts()
	})
	return run
}

// GetProgress returns the state of the run so far.
func (r *Run) GetProgress() Progress { return r.progress }

// Cancel makes an unfinished run fail once its calls in progress have ended.
func (r *Run) Cancel() { r.isCanceled = true }

func (r *Run) isAborted() bool { return r.isCanceled || r.service.isClosed }

func (r *Run) selectGroups(view *metadata.View) error {
	for topic := range view.Topics() {
		if r.request.Topic == "" || r.request.Topic == topic.Name {
			for partition, groupID := range topic.Groups {
				r.groups = append(r.groups, &groupCheck{run: r, groupID: groupID, topic: topic.Name, partition: int32(partition)})
			}
		}
	}
	if len(r.groups) == 0 {
		return fmt.Errorf("verify topic %q: %w", r.request.Topic, metadata.ErrTopicNotFound)
	}
	r.view, r.waiting, r.progress.GroupCount = view, r.groups, len(r.groups)
	return nil
}

func (r *Run) startAttempts() {
	maxActiveCount := min(max(r.view.CountNodes(), minActiveGroupCount), maxActiveGroupCount)
	for len(r.waiting) > 0 && r.activeCount < maxActiveCount && !r.isAborted() {
		group := r.waiting[0]
		r.waiting = r.waiting[1:]
		r.activeCount++
		// An attempt may end at once. Posting keeps the stack flat over many groups.
		group.runAttempt(func() { r.service.config.Loop.Post(func() { r.finishAttempt(group) }) })
	}
	if r.activeCount == 0 {
		r.finishPass()
	}
}

func (r *Run) finishAttempt(group *groupCheck) {
	r.activeCount--
	if group.needsAttempt() {
		r.deferred = append(r.deferred, group)
	} else {
		r.progress.FinishedGroupCount++
	}
	r.startAttempts()
}

func (r *Run) finishPass() {
	config := r.service.config
	if r.retryDeadline.IsZero() {
		r.retryDeadline = config.Loop.Now().Add(r.request.RetryTimeout)
	}
	switch {
	case r.isAborted():
		r.finish(Report{}, fmt.Errorf("verification was canceled: %w", errcode.ErrUnavailable))
	case len(r.deferred) > 0 && !config.Agent.IsReady():
		// Peers refuse a retired node, which says nothing about their replicas.
		r.finish(Report{}, fmt.Errorf("the coordinating node has left the cluster: %w", errcode.ErrUnavailable))
	case len(r.deferred) > 0 && config.Loop.Now().Before(r.retryDeadline):
		r.waiting, r.deferred = r.deferred, nil
		config.Loop.PostAfter(retryInterval, r.startAttempts)
	default:
		r.finish(r.buildReport(), nil)
	}
}

func (r *Run) buildReport() Report {
	report := Report{HasPassed: true, GroupCount: len(r.groups), ReadBytes: r.progress.ReadBytes, Findings: []Finding{}}
	for _, group := range r.groups {
		group.fillReport(&report)
	}
	return report
}

func (r *Run) finish(report Report, err error) {
	r.service.runCount--
	r.done(report, err)
}

// getNodeName also knows the nodes that have joined or left since the start.
func (r *Run) getNodeName(nodeID identity.NodeID) string {
	for _, view := range []*metadata.View{r.view, r.service.config.Agent.GetView()} {
		if node, exists := view.GetNode(nodeID); exists {
			return node.Name
		}
	}
	return "unknown"
}
