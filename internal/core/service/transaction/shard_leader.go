package transaction

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// reviewInterval is the resolution of timeouts, and how long the registry may lack a completion.
const reviewInterval = 250 * time.Millisecond

// errTermEnded is not errcode.ErrNotLeader, because the request may have had an effect.
var errTermEnded = fmt.Errorf("the term of the shard's leader has ended: %w", errcode.ErrUnknownOutcome)

// shardLeader serves the transactions of one shard during one term in which this node leads it.
type shardLeader struct {
	config   *Config
	stats    *Stats
	shardID  identity.GroupID
	term     raft.Term
	registry *registry.Registry
	tickets  *fence.Table
	isClosed bool

	// transactions has an element for each active transaction, by number.
	transactions map[uint64]*activeTransaction
	// review runs only while there is one. isReviewing lasts until its proposals have ended.
	review      *sched.Trigger
	isReviewing bool
}

// activeTransaction is what a leader knows beyond the registry.
type activeTransaction struct {
	// observedAt is when it began, or else the term.
	observedAt time.Time
	completion *completion // nil until the decision
}

func newShardLeader(config *Config, stats *Stats, status replica.Status, table *registry.Registry) *shardLeader {
	l := &shardLeader{
		config: config, stats: stats, shardID: status.GroupID, term: status.Term, registry: table,
		tickets: fence.NewTable(status.Term, ticketLifetime), transactions: map[uint64]*activeTransaction{},
	}
	l.review = sched.NewTrigger(config.Loop, l.reviewTransactions)
	table.OnChange = l.observeRow
	for _, row := range table.ListActiveRows() {
		l.observeRow(row)
	}
	return l
}

func (l *shardLeader) close() {
	l.isClosed, l.registry.OnChange = true, nil
	l.review.Stop()
	for _, number := range slices.Sorted(maps.Keys(l.transactions)) {
		if pending := l.transactions[number].completion; pending != nil {
			pending.finish(errTermEnded)
		}
	}
}

// observeRow runs during Apply.
func (l *shardLeader) observeRow(row *registry.Row) {
	active := l.transactions[row.Number]
	if !row.State.IsActive() {
		if active != nil && active.completion != nil { // an earlier leader may have proposed this
			l.config.Loop.Post(func() { active.completion.finish(nil) })
		}
		delete(l.transactions, row.Number)
		return
	}
	if active == nil {
		active = &activeTransaction{observedAt: l.config.Loop.Now()}
		l.transactions[row.Number] = active
		l.review.ScheduleAfter(reviewInterval)
	}
	if row.State.IsCompleting() && active.completion == nil {
		active.completion = startCompletion(l.config, l.stats, row.GetMarker(l.shardID), row.PartitionIDs, row.ShardIDs)
	}
}

// isComplete reports whether every participant has applied the decision about an active transaction.
func (l *shardLeader) isComplete(number uint64) bool {
	active := l.transactions[number]
	return active != nil && active.completion != nil && active.completion.isComplete()
}

// overlayCompletion returns row as it is once the registry has learned what the leader knows.
func (l *shardLeader) overlayCompletion(row *registry.Row) *registry.Row {
	if row.State.IsCompleting() && l.isComplete(row.Number) {
		return row.Complete()
	}
	return row
}

// measureAge uses the cluster time, so that a change of leader postpones no timeout, and the
// local clock, so that a cluster without an agreed time has timeouts too.
func (l *shardLeader) measureAge(row *registry.Row) (age time.Duration) {
	if active := l.transactions[row.Number]; active != nil {
		age = l.config.Loop.Now().Sub(active.observedAt)
		if now := l.config.Clock.GetAgreedTime(); !now.IsZero() && row.StartMillis != statemachine.UnknownMillis {
			age = max(age, now.Sub(time.UnixMilli(row.StartMillis)))
		}
	}
	return age
}

// reviewTransactions aborts those that have timed out, and records those that are complete.
func (l *shardLeader) reviewTransactions() {
	if len(l.transactions) == 0 {
		return
	}
	if l.review.ScheduleAfter(reviewInterval); l.isReviewing {
		return
	}
	var commands []registry.Command
	var completedNumbers []uint64
	for _, row := range l.registry.ListActiveRows() {
		if l.isComplete(row.Number) {
			completedNumbers = append(completedNumbers, row.Number)
		} else if row.State == registry.StateOngoing && l.measureAge(row) >= row.Timeout {
			commands = append(commands, registry.Command{ID: row.ID, Abort: &registry.Abort{Number: row.Number}})
		}
	}
	if len(completedNumbers) > 0 || l.registry.NeedsGeneration(l.term) {
		commands = append(commands, registry.Command{CompletedNumbers: completedNumbers})
	}
	if l.isReviewing = len(commands) > 0; l.isReviewing {
		sched.RunForEach(commands, l.proposeReviewCommand, func() { l.isReviewing = false })
	}
}

// proposeReviewCommand ignores a failure, after which the next review repeats the command.
func (l *shardLeader) proposeReviewCommand(_ int, command registry.Command, finish func()) {
	l.proposeCommand(command, func(abortedCount uint64, err error) {
		if err == nil && abortedCount > 0 {
			l.stats.TimedOutCount++
			l.config.Logger.Info("a transaction timed out, and is aborted", "transactional_id", command.ID)
		}
		finish()
	})
}

func (l *shardLeader) serveRequest(r *request, respond responder) {
	command := registry.Command{ID: r.ID, Producer: r.Producer, Init: r.Init, Add: r.Add, End: r.End, AbortAll: r.AbortAll}
	switch {
	case r.Init != nil:
		l.serveInit(command, r.Ticket, respond)
	case r.Add != nil:
		l.awaitCompletion(r.ID, respond, func() { l.serveAdd(command, respond) })
	case r.End != nil:
		l.serveEnd(command, respond)
	case r.AbortAll != nil:
		l.proposeCommand(command, func(_ uint64, err error) { respond(response{}, err) })
	case r.Marker != nil:
		l.proposeEncoded(coordinator.EncodeMarker(*r.Marker, l.config.Clock.GetCommandTime()), func(_ uint64, err error) { respond(response{}, err) })
	default:
		l.serveRead(r, respond)
	}
}

func (l *shardLeader) serveInit(command registry.Command, ticket fence.Ticket, respond responder) {
	if err := l.tickets.RedeemTicket(ticket, l.config.Loop.Now()); err != nil {
		respond(response{}, err)
		return
	}
	l.proposeCommand(command, func(producerHash uint64, err error) {
		switch row := l.registry.GetRow(command.ID); {
		case err != nil:
			respond(response{}, err)
		case row == nil || row.Producer.Hash() != producerHash:
			respond(response{}, fmt.Errorf("another client has initialized transactional ID %q meanwhile: %w", command.ID, registry.ErrConcurrent))
		default:
			l.awaitCompletion(command.ID, respond, func() { respond(response{Producer: row.Producer}, nil) })
		}
	})
}

func (l *shardLeader) serveAdd(command registry.Command, respond responder) {
	l.proposeCommand(command, func(number uint64, err error) {
		row := l.registry.GetActiveRow(number)
		respond(response{Number: number, IsImplicit: row != nil && row.IsImplicit}, err)
	})
}

func (l *shardLeader) serveEnd(command registry.Command, respond responder) {
	l.proposeCommand(command, func(number uint64, err error) {
		if err != nil {
			respond(response{Number: number}, err)
			return
		}
		next := registry.Producer{ID: command.Producer.ID, Epoch: command.Producer.Epoch + 1} // fenced, unless the row has it
		if row := l.registry.GetRow(command.ID); row != nil && (row.Previous == command.Producer || row.Producer == command.Producer) {
			next = row.Producer
		}
		l.awaitCompletion(command.ID, respond, func() { respond(response{Producer: next}, nil) })
	})
}

// awaitCompletion calls proceed once every participant has applied the last decision about id, or else fail.
func (l *shardLeader) awaitCompletion(id string, fail responder, proceed func()) {
	switch row := l.registry.GetRow(id); {
	case l.isClosed:
		fail(response{}, errTermEnded)
	case row == nil || !row.State.IsCompleting():
		proceed()
	default:
		l.transactions[row.Number].completion.addWaiter(func(err error) {
			if err != nil {
				fail(response{}, err)
				return
			}
			proceed()
		})
	}
}

// proposeCommand lets command carry the completion of the last transaction of its ID, which saves a commit before the next one.
func (l *shardLeader) proposeCommand(command registry.Command, done func(value uint64, err error)) {
	config := l.config
	if row := l.registry.GetRow(command.ID); row != nil && l.isComplete(row.Number) {
		command.CompletedNumbers = []uint64{row.Number}
	}
	command.NewProducerID = config.Agent.GetView().NewProducerID(config.Clock.Now(), config.Random)
	l.proposeEncoded(coordinator.EncodeRegistryCommand(command, config.Clock.GetCommandTime()), func(value uint64, err error) {
		if errors.Is(err, registry.ErrFull) { // the protocol has no field for the message
			config.Logger.Warn("refused a transaction", "error", err)
		}
		done(value, err)
	})
}

// proposeEncoded ignores the disk limit: a transaction must be able to end, and the state of a shard is bounded.
func (l *shardLeader) proposeEncoded(command []byte, done func(value uint64, err error)) {
	proposal := &replica.Proposal{GroupID: l.shardID, Command: command, IgnoresDiskLimit: true}
	l.config.Host.Propose([]*replica.Proposal{proposal}, quorumTimeout, func() {
		done(proposal.Result.Value, cmp.Or(proposal.Err, proposal.Result.Err))
	})
}

func (l *shardLeader) serveRead(r *request, respond responder) {
	reads := []replica.Read{{GroupID: l.shardID, IsUrgent: true}}
	l.config.Host.ConfirmReads(reads, quorumTimeout, func() {
		switch {
		case reads[0].Err != nil:
			respond(response{}, fmt.Errorf("confirm the leader of shard group %d: %w", l.shardID, reads[0].Err))
		case l.isClosed:
			respond(response{}, errTermEnded)
		default:
			respond(l.readRegistry(r))
		}
	})
}

func (l *shardLeader) readRegistry(r *request) (response, error) {
	switch row := l.registry.GetRow(r.ID); {
	case r.Verify != nil:
		if err := row.CheckProducer(r.Producer); err != nil {
			return response{}, err
		}
		if row.State != registry.StateOngoing || !row.HasParticipants(r.Verify) {
			return response{}, fmt.Errorf("transactional ID %q has not added the consumer group: %w", r.ID, participant.ErrNotOpen)
		}
		return response{Number: row.Number}, nil
	case r.List != nil:
		return response{Rows: l.listRows(r.List)}, nil
	case r.Describe != nil && row == nil:
		return response{}, fmt.Errorf("%w: %q", ErrNotFound, r.ID)
	case r.Describe != nil:
		return response{Rows: []*registry.Row{l.overlayCompletion(row)}}, nil
	default:
		return response{Orphans: slices.DeleteFunc(r.Check, func(open participant.Transaction) bool {
			row := l.registry.GetActiveRow(open.Number)
			return row != nil && row.GetTransaction(l.shardID) == open
		})}, nil
	}
}

// listRows omits the participants.
func (l *shardLeader) listRows(filter *Filter) (rows []*registry.Row) {
	slices.Sort(filter.ProducerIDs)
	for _, row := range l.registry.ListRows() {
		if listed := *l.overlayCompletion(row); filter.matches(&listed, l.measureAge(row)) {
			listed.PartitionIDs, listed.ShardIDs = nil, nil
			rows = append(rows, &listed)
		}
	}
	return rows
}
