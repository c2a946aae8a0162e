package registry

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// These put the numbers after a disaster recovery above all that the lost commands can have issued.
const (
	generationShift  = 48
	historyNumberGap = 1 << 32
)

// Apply executes c, which was committed in term. nowMillis is the cluster time or statemachine.UnknownMillis.
func (r *Registry) Apply(c *Command, term raft.Term, nowMillis int64) statemachine.Result {
	if r.NeedsGeneration(term) {
		r.lastNumber = uint64(term.GetGeneration()) << generationShift
		r.recoverRows(true, c.NewProducerID, nowMillis)
	}
	for _, number := range c.CompletedNumbers {
		if row := r.activeRows[number]; row != nil && row.State.IsCompleting() {
			r.putRow(row.Complete())
		}
	}
	var result statemachine.Result
	switch {
	case c.Init != nil:
		result.Value, result.Err = r.applyInit(c, nowMillis)
	case c.Add != nil:
		result.Value, result.Err = r.applyAdd(c, nowMillis)
	case c.End != nil:
		result.Value, result.Err = r.applyEnd(c, nowMillis)
	case c.Abort != nil:
		if row := r.activeRows[c.Abort.Number]; row != nil && row.State == StateOngoing {
			r.abortRow(*row, c.NewProducerID, nowMillis)
			result.Value = 1
		}
	case c.AbortAll != nil:
		r.applyAbortAll(c, nowMillis)
	case c.Expire != nil && nowMillis != statemachine.UnknownMillis:
		r.expireRows(nowMillis)
	}
	return result
}

// NeedsGeneration reports whether a disaster recovery before term may have lost commands of r. The next one repairs that.
func (r *Registry) NeedsGeneration(term raft.Term) bool {
	return uint64(term.GetGeneration()) > r.lastNumber>>generationShift
}

func (r *Registry) applyAbortAll(c *Command, nowMillis int64) {
	last := r.lastRecovery
	r.lastRecovery = AbortAll{TopicEpoch: max(last.TopicEpoch, c.AbortAll.TopicEpoch), HistoryCount: max(last.HistoryCount, c.AbortAll.HistoryCount)}
	isNewHistory := r.lastRecovery.HistoryCount > last.HistoryCount
	if isNewHistory {
		r.lastNumber += historyNumberGap
	}
	if r.lastRecovery != last {
		r.recoverRows(isNewHistory, c.NewProducerID, nowMillis)
	}
}

// recoverRows aborts the ongoing transactions. If the registry itself has lost commands, clients and
// participants may know epochs that it would issue again, so every ID gets a new producer ID.
func (r *Registry) recoverRows(hasLostCommands bool, firstProducerID, nowMillis int64) {
	for index, row := range r.ListRows() {
		changed, newProducerID := *row, firstProducerID^int64(index+1)
		if hasLostCommands {
			if row.State == StateOngoing {
				changed.decide(false)
			}
			changed.Previous, changed.Producer, changed.MayBeOutdated = row.Producer, Producer{ID: newProducerID}, true
			r.putRow(&changed)
		} else if row.State == StateOngoing {
			r.abortRow(changed, newProducerID, nowMillis)
		}
	}
}

// abortRow lets the producer continue only with a new epoch, so that it learns of the abort.
func (r *Registry) abortRow(row Row, newProducerID, nowMillis int64) {
	row.decide(false)
	row.advanceEpoch(newProducerID)
	row.UpdatedMillis = nowMillis
	r.putRow(&row)
}

func (r *Registry) applyInit(c *Command, nowMillis int64) (producerHash uint64, err error) {
	if err := cmp.Or(ValidateID(c.ID), c.Init.Validate()); err != nil {
		return 0, err
	}
	changed, isNewClient := Row{ID: c.ID, Producer: Producer{ID: c.NewProducerID}}, c.Producer == Producer{}
	switch row := r.GetRow(c.ID); {
	case row == nil:
	case !isNewClient && c.Producer == row.Previous:
		return row.Producer.Hash(), nil
	case !isNewClient && c.Producer != row.Producer:
		return 0, fmt.Errorf("transactional ID %q: expected %+v, actual %+v: %w", c.ID, row.Producer, c.Producer, participant.ErrFenced)
	default:
		if changed = *row; row.State == StateOngoing {
			changed.decide(false)
		} else if !row.State.IsCompleting() {
			changed.State = StateEmpty
		}
		changed.advanceEpoch(c.NewProducerID)
	}
	changed.Previous, changed.OwnerName, changed.Timeout, changed.UpdatedMillis = c.Producer, c.Init.UserName, c.Init.Timeout, nowMillis
	if err := r.putRowWithinLimits(&changed); err != nil {
		return 0, err
	}
	return changed.Producer.Hash(), nil
}

func (r *Registry) applyAdd(c *Command, nowMillis int64) (number uint64, err error) {
	row := r.GetRow(c.ID)
	if err := row.CheckProducer(c.Producer); err != nil {
		return 0, err
	}
	changed := *row
	switch {
	case row.State.IsCompleting():
		return 0, fmt.Errorf("transactional ID %q: %w", c.ID, ErrConcurrent)
	case row.State != StateOngoing:
		changed.State, changed.Number, changed.Writer, changed.IsCommit = StateOngoing, r.lastNumber+1, row.Producer, false
		changed.Previous, changed.StartMillis, changed.IsImplicit, changed.MayBeOutdated = Producer{}, nowMillis, c.Add.IsImplicit, false
	}
	changed.PartitionIDs, changed.ShardIDs = mergeIDs(row.PartitionIDs, c.Add.PartitionIDs), mergeIDs(row.ShardIDs, c.Add.ShardIDs)
	changed.UpdatedMillis = nowMillis
	if err := r.putRowWithinLimits(&changed); err != nil {
		return 0, err
	}
	r.lastNumber = max(r.lastNumber, changed.Number)
	return changed.Number, nil
}

func (r *Registry) applyEnd(c *Command, nowMillis int64) (number uint64, err error) {
	row, end := r.GetRow(c.ID), c.End
	if row != nil && row.isRepeatedEnd(c.Producer, end) {
		return row.Number, nil
	}
	if err := row.CheckProducer(c.Producer); err != nil {
		return 0, err
	}
	changed := *row
	switch {
	case row.State == StateOngoing && !end.AdvancesEpoch && end.Number != row.Number:
		return row.Number, fmt.Errorf("transactional ID %q: expected transaction %d, actual %d: %w", c.ID, row.Number, end.Number, ErrWrongNumber)
	case row.State == StateOngoing:
		changed.decide(end.IsCommit)
	case !end.AdvancesEpoch:
		return 0, fmt.Errorf("%w: transactional ID %q is in the state %s", ErrInvalidState, c.ID, row.State)
	case row.State.IsCompleting():
		return 0, fmt.Errorf("transactional ID %q: %w", c.ID, ErrConcurrent)
	default: // a transaction without participants
		changed.Writer, changed.IsCommit, changed.MayBeOutdated = row.Producer, end.IsCommit, false
		changed = *changed.Complete()
	}
	if changed.UpdatedMillis = nowMillis; end.AdvancesEpoch || row.IsImplicit {
		changed.advanceEpoch(c.NewProducerID)
	}
	r.putRow(&changed)
	return changed.Number, nil
}

// isRepeatedEnd reports whether the last transaction is that of sender, and has the decision of end. A commit stays
// true after its producer is fenced. An abort does not count if the producer would continue with a fenced epoch.
func (r *Row) isRepeatedEnd(sender Producer, end *End) bool {
	switch {
	case r.State == StateOngoing || sender != r.Writer || sender == Producer{} || end.IsCommit != r.IsCommit:
		return false
	case sender == r.Producer:
		return !end.AdvancesEpoch
	case end.IsCommit:
		return !r.MayBeOutdated
	default:
		return (end.AdvancesEpoch || r.IsImplicit) && sender == r.Previous
	}
}
