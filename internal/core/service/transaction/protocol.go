package transaction

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

const (
	// callTimeout covers an election after a silent failure.
	callTimeout = 4500 * time.Millisecond
	// quorumTimeout bounds a proposal and a confirmation of leadership.
	quorumTimeout = 4 * time.Second
	// ticketLifetime is the longest round trip of which two fit into callTimeout, with a commit.
	ticketLifetime       = 2 * time.Second
	creationPollInterval = 10 * time.Millisecond
)

// ErrUnsupported marks a request before the cluster has activated version.Transactions.
var ErrUnsupported = errcode.New("transactions_unsupported", "transactions are not available")

var (
	// A repeated Init without a producer could fence the client that has replaced its sender.
	executeMethod = forward.LeaderMethod[request, response]{Name: "transaction.execute", IsRepeatable: func(r *request) bool { return r.Init == nil }}
	reserveMethod = forward.LeaderMethod[fence.Scope, fence.Ticket]{Name: "transaction.reserve", IsRepeatable: func(*fence.Scope) bool { return true }}
)

// request is one operation for the leader of a shard. Exactly one of its pointers and slices is set.
type request struct {
	ID       string            `cbor:"1,keyasint,omitempty"`
	Producer registry.Producer `cbor:"2,keyasint,omitzero"`
	Ticket   fence.Ticket      `cbor:"3,keyasint,omitzero"`

	Init     *registry.Init     `cbor:"4,keyasint,omitzero"`
	Add      *registry.Add      `cbor:"5,keyasint,omitzero"`
	End      *registry.End      `cbor:"6,keyasint,omitzero"`
	AbortAll *registry.AbortAll `cbor:"7,keyasint,omitzero"`
	// Marker is for the shard as a participant.
	Marker *participant.Marker `cbor:"8,keyasint,omitzero"`

	// The remaining operations are linearizable reads. Verify is an Add that has already happened.
	Verify   *registry.Add             `cbor:"9,keyasint,omitzero"`
	Describe *struct{}                 `cbor:"10,keyasint,omitzero"`
	List     *Filter                   `cbor:"11,keyasint,omitzero"`
	Check    []participant.Transaction `cbor:"12,keyasint,omitempty"`
}

type response struct {
	// Producer is that with which the sender of an Init or End continues.
	Producer registry.Producer `cbor:"1,keyasint,omitzero"`
	// Number is that of the ongoing transaction, after Add, Verify or registry.ErrWrongNumber.
	Number     uint64          `cbor:"2,keyasint,omitempty"`
	IsImplicit bool            `cbor:"3,keyasint,omitempty"`
	Rows       []*registry.Row `cbor:"4,keyasint,omitempty"`
	// Orphans has the elements of Check that the registry will send no marker for.
	Orphans []participant.Transaction `cbor:"5,keyasint,omitempty"`
}

type responder = func(response, error)

// Filter selects transactional IDs. A zero field selects all.
type Filter struct {
	States      []registry.State `cbor:"1,keyasint,omitempty"`
	ProducerIDs []int64          `cbor:"2,keyasint,omitempty"`
	// MinAge selects the active transactions that began at least that long ago.
	MinAge *time.Duration `cbor:"3,keyasint,omitzero"`
}

// matches requires that f.ProducerIDs is sorted.
func (f *Filter) matches(row *registry.Row, age time.Duration) bool {
	_, hasProducerID := slices.BinarySearch(f.ProducerIDs, row.Producer.ID)
	return (len(f.States) == 0 || slices.Contains(f.States, row.State)) && (len(f.ProducerIDs) == 0 || hasProducerID) &&
		(f.MinAge == nil || row.State.IsActive() && age >= *f.MinAge)
}

func (s *Service) callShard(shardID identity.GroupID, sent request, done responder) {
	executeMethod.Call(s.config.Router, shardID, sent, callTimeout, done)
}

// CheckSupport returns an error that wraps ErrUnsupported unless view permits transactions. It is safe for concurrent use.
func CheckSupport(view *metadata.View) error {
	if err := view.ClusterVersion.CheckSupport(version.Transactions); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return nil
}

// awaitShards passes done a view in which the shards serve transactions. If there are none, the error wraps registry.ErrUnknownProducer.
func (s *Service) awaitShards(done func(*metadata.View, error)) {
	deadline := s.config.Loop.Now().Add(callTimeout)
	if view := s.config.Agent.GetView(); view != nil && CheckSupport(view) == nil && coordinator.ListShards(view) != nil {
		s.awaitCreation(deadline, done)
		return
	}
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		switch {
		case err != nil: // not wrapped, because its code does not describe this request
			done(nil, fmt.Errorf("find the coordinator shards: %s: %w", err.Error(), errcode.ErrUnavailable))
		case CheckSupport(view) != nil:
			done(nil, CheckSupport(view))
		case coordinator.ListShards(view) == nil:
			done(nil, fmt.Errorf("%w: the cluster has no transactional ID", registry.ErrUnknownProducer))
		default:
			s.awaitCreation(deadline, done)
		}
	})
}

// awaitCreation waits while a shard is being created, because the controller may still discard it.
func (s *Service) awaitCreation(deadline time.Time, done func(*metadata.View, error)) {
	view := s.config.Agent.GetView()
	isCreating := view.HasCreatingGroups() && slices.ContainsFunc(coordinator.ListShards(view), func(shardID identity.GroupID) bool {
		shard, _ := view.GetGroup(shardID)
		return shard.IsCreating
	})
	switch {
	case s.isClosed || !s.config.Loop.Now().Before(deadline):
		done(nil, fmt.Errorf("the coordinator shards are not ready: %w", errcode.ErrUnavailable))
	case isCreating:
		s.config.Loop.PostAfter(creationPollInterval, func() { s.awaitCreation(deadline, done) })
	default:
		done(view, nil)
	}
}

// findShard passes done the shard of a transactional ID.
func (s *Service) findShard(id string, done func(identity.GroupID, error)) {
	if err := registry.ValidateID(id); err != nil {
		done(0, err)
		return
	}
	s.awaitShards(func(view *metadata.View, err error) {
		if err != nil {
			done(0, err)
			return
		}
		done(coordinator.FindShard(view, id), nil)
	})
}
