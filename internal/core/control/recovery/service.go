// Package recovery lets an operator restart the groups that wait for voters which will
// not return. Nothing in it runs without a request, or without `churnlog fork`.
//
// A rebooted replica cannot prove that its disk is current, so a group in which a
// majority has rebooted needs all its voters. PlanTrust and ApplyTrust replace that proof
// with the operator's assertion.
//
// PlanDisaster and ApplyDisaster also restart the groups that have lost their majority, and
// declare the missing nodes lost. docs/control-plane.md describes the protocol.
//
// Any node can coordinate, because it calls the others directly and needs no controller
// leader. Methods are called on the event loop, where all callbacks run too.
package recovery

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// liveNodeTimeout allows for a link with seconds of delay.
	liveNodeTimeout = 8 * time.Second
	// deadNodeTimeout applies to a node that is not believed to run.
	deadNodeTimeout = time.Second
	// linkTimeout is how long a node that has just started may need to reach its peers through its join addresses.
	linkTimeout = 3 * time.Second
)

var errNotMember = fmt.Errorf("the caller is not a member: %w", errcode.ErrInvalidArgument)

// Config holds the dependencies of a Service.
type Config struct {
	BootID    identity.BootID
	Loop      sched.Queue
	Transport *transport.Transport
	Host      *replica.Host
	Agent     *cluster.Agent
	Logger    *slog.Logger

	JoinAddresses []string
}

// Service coordinates recoveries and takes part in those of other nodes.
type Service struct {
	config Config
	lease  lease
}

// NewService returns a Service that answers on config.Transport.
func NewService(config Config) *Service {
	s := &Service{config: config}
	handleForMembers(s, surveyMethod, s.handleSurvey)
	handleForMembers(s, trustMethod, s.handleTrust)
	handleForMembers(s, leaseMethod, s.handleLease)
	return s
}

func handleForMembers[Request, Response any](
	s *Service, method transport.Method[Request, Response], handler func(identity.NodeID, Request, func(Response, error)),
) {
	method.Handle(s.config.Transport, func(from identity.NodeID, request Request, respond func(Response, error)) {
		if from == 0 {
			var noResponse Response
			respond(noResponse, errNotMember)
			return
		}
		handler(from, request, respond)
	})
}

// callNodes calls all of nodeIDs at once, and then done with their failures.
func callNodes[Request any](
	s *Service, method transport.Method[Request, struct{}], nodeIDs []identity.NodeID, getRequest func(identity.NodeID) Request, done func(error),
) {
	var failures error
	sched.RunForEach(nodeIDs, func(_ int, nodeID identity.NodeID, finish func()) {
		method.Call(s.config.Transport, nodeID, getRequest(nodeID), liveNodeTimeout, func(_ struct{}, err error) {
			failures = errors.Join(failures, err)
			finish()
		})
	}, func() { done(failures) })
}
