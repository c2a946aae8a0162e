// Package verify compares the committed contents of the replicas of each group.
//
// Any node coordinates a Run, and takes each group through two steps:
//
//  1. The group's leader confirms a read index, and compares each replica's state
//     with its own at an equal applied index at or after it. The state lists the
//     machine's files, so replicas that pass agree on names and sizes.
//  2. The coordinator asks those replicas for digests of the bytes that the files
//     had at the read index. Files only grow, so appends do not disturb this step.
//     Reading also verifies the stored checksums.
//
// Nothing is proposed and no replica is paused. A node keeps no state between the
// calls that it serves, and reads on one background queue, 1 MiB at a time.
//
// All methods must be called on the event loop, where all callbacks run too.
package verify

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// maxQueuedTaskCount bounds the digests that a node has accepted and not computed.
const maxQueuedTaskCount = 128

// Config holds the dependencies of a Service.
type Config struct {
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Transport *transport.Transport
	Host      *replica.Host
	Agent     *cluster.Agent
}

// Service coordinates the runs of one node and answers those of all nodes.
type Service struct {
	config          Config
	digestQueue     sched.ReadQueue
	queuedTaskCount int
	runCount        int
	isClosed        bool
}

// NewService returns a Service that is registered with the transport.
func NewService(config Config) *Service {
	service := &Service{config: config, digestQueue: config.Scheduler.NewReadQueue("verify")}
	compareStatesMethod.Handle(config.Transport, service.handleCompareStates)
	digestStateMethod.Handle(config.Transport, service.handleDigestState)
	digestFilesMethod.Handle(config.Transport, service.handleDigestFiles)
	return service
}

// Close waits for the queued reads. Runs in progress fail at their next step.
func (s *Service) Close() {
	s.isClosed = true
	s.digestQueue.Close()
}

// runInBackground runs task off the loop and passes its result to done.
func runInBackground[T any](s *Service, task func() (T, error), done func(T, error)) {
	if s.isClosed || s.queuedTaskCount == maxQueuedTaskCount {
		var zero T
		done(zero, fmt.Errorf("node is stopping or has %d digests queued: %w", maxQueuedTaskCount, errcode.ErrUnavailable))
		return
	}
	s.queuedTaskCount++
	s.digestQueue.Post(func() {
		value, err := task()
		s.config.Loop.Post(func() {
			s.queuedTaskCount--
			done(value, err)
		})
	})
}

// callNode invokes method, and fails at once for a node that is known to be down.
// Waiting for a dial timeout in every group would take minutes.
func callNode[Request, Response any](
	s *Service, method transport.Method[Request, Response], to identity.NodeID,
	request Request, timeout time.Duration, done func(Response, error),
) {
	if s.config.Transport.GetBootID(to) == 0 && !s.config.Agent.IsLive(to) {
		var zero Response
		done(zero, fmt.Errorf("node %d is not live: %w", to, errcode.ErrUnavailable))
		return
	}
	method.Call(s.config.Transport, to, request, timeout, done)
}
