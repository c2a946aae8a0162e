package controller

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

const (
	// A plan is followed by a pause of planPauseFactor times its duration, so planning uses a fifth
	// of one core and creations rarely wait for it. After a plan that opens moves, a pause above
	// maxMovingPlanPause would leave nodes without any.
	planPauseFactor    = 4
	minPlanPause       = 2 * time.Millisecond
	maxMovingPlanPause = 500 * time.Millisecond
	// downtimePlanInterval is the resolution of the timeouts of unreachable nodes.
	downtimePlanInterval = 500 * time.Millisecond
	// loadPlanDelay is how long changes of load and disk usage wait for a plan.
	loadPlanDelay = 5 * time.Second
	// A plan reads every group, and a creation, which is already balanced, rarely needs one. So it waits by the number of groups.
	creationDelayPerGroup = 100 * time.Microsecond
	minDelayedGroupCount  = 1000
	// A reader waits at most this long for a plan that is due.
	readerDelayPerGroup = 20 * time.Microsecond
	maxReaderDelay      = time.Second
)

// planLoop computes plans off the loop, one at a time, and proposes them.
type planLoop struct {
	planLoopConfig
	trigger    *sched.Trigger
	isPlanning bool      // from the capture of the input until its plan is applied
	needsPlan  bool      // the input has changed since its capture
	nextPlanAt time.Time // the earliest start of the next plan

	// readers wait for the next plan. readerTimeout computes one that is not proposed.
	readers       []planReader
	readerTimeout *sched.Trigger
}

type planLoopConfig struct {
	loop, workQueue    sched.Queue
	logger             *slog.Logger
	getView            func() *metadata.View
	captureInput       func() placement.Input
	listAddressChanges func() []metadata.Operation
	hasDownMember      func() bool
	recordOutage       func([]identity.NodeID)
	proposeCommand     func(metadata.Command, func(error))
}

// planReader is a query that needs a plan. Exactly one of its functions is called, on the loop.
type planReader struct {
	// prepare is called at the capture of input. Its result runs on the work queue.
	prepare func(input placement.Input) (read func(placement.Plan))
	fail    func(error)
}

func newPlanLoop(config planLoopConfig) *planLoop {
	l := &planLoop{planLoopConfig: config}
	l.trigger, l.readerTimeout = sched.NewTrigger(config.loop, l.startPlan), sched.NewTrigger(config.loop, l.planForReaders)
	return l
}

func (l *planLoop) close() {
	l.trigger.Stop()
	l.readerTimeout.Stop()
	readers := l.readers
	l.readers = nil
	for _, reader := range readers {
		l.loop.Post(func() { reader.fail(errTermEnded) })
	}
}

func (l *planLoop) requestPlan() {
	l.needsPlan = true
	l.trigger.Schedule()
}

func (l *planLoop) requestPlanAfter(delay time.Duration) { l.trigger.ScheduleAfter(delay) }

// handleViewChange is called with the view before delta. Either may be nil.
func (l *planLoop) handleViewChange(previous *metadata.View, delta *metadata.Delta) {
	if delta != nil && previous.CountGroups() >= minDelayedGroupCount && onlyCreatesGroups(previous, delta) {
		l.requestPlanAfter(min(time.Duration(previous.CountGroups())*creationDelayPerGroup, loadPlanDelay))
	} else {
		l.requestPlan()
	}
}

// onlyCreatesGroups reports whether all rows of delta belong to new topics, or end the creation of a group.
func onlyCreatesGroups(previous *metadata.View, delta *metadata.Delta) bool {
	return delta.CountRows() == len(delta.Topics)+len(delta.Groups) && len(delta.Groups) > 0 &&
		!slices.ContainsFunc(delta.Topics, func(topic metadata.Topic) bool {
			_, existed := previous.GetTopicByID(topic.ID)
			return existed
		}) &&
		!slices.ContainsFunc(delta.Groups, func(group metadata.Group) bool {
			row, existed := previous.GetGroup(group.ID)
			return existed && !row.IsCreating
		})
}

// addReader passes reader a plan whose input is captured after the call. If a plan is due anyway, it waits for that one.
func (l *planLoop) addReader(reader planReader) {
	l.readers = append(l.readers, reader)
	if groupCount := l.getView().CountGroups(); groupCount >= minDelayedGroupCount && (l.isPlanning || l.needsPlan) {
		l.readerTimeout.ScheduleAfter(min(time.Duration(groupCount)*readerDelayPerGroup, maxReaderDelay))
	} else {
		l.planForReaders()
	}
}

func (l *planLoop) prepareReaders(input placement.Input) (readPlan func(placement.Plan)) {
	reads := make([]func(placement.Plan), len(l.readers))
	for index, reader := range l.readers {
		reads[index] = reader.prepare(input)
	}
	l.readers = nil
	return func(plan placement.Plan) {
		for _, read := range reads {
			read(plan)
		}
	}
}

func (l *planLoop) planForReaders() {
	if len(l.readers) == 0 {
		return
	}
	input := l.captureInput()
	readPlan := l.prepareReaders(input)
	l.workQueue.Post(func() {
		plan := placement.PlanChanges(input)
		if !plan.IsEmpty() {
			l.loop.Post(l.requestPlan) // a reader may be waiting for it
		}
		readPlan(plan)
	})
}

func (l *planLoop) startPlan() {
	if l.isPlanning {
		l.needsPlan = true
		return
	}
	if pause := l.nextPlanAt.Sub(l.loop.Now()); pause > 0 {
		l.trigger.ScheduleAfter(pause)
		return
	}
	l.isPlanning, l.needsPlan = true, false
	input, addressChanges := l.captureInput(), l.listAddressChanges()
	readPlan := l.prepareReaders(input)
	l.workQueue.Post(func() {
		startedAt := l.workQueue.Now()
		plan := placement.PlanChanges(input)
		commands := divideCommand(input.View.NewCommand(append(addressChanges, plan.Operations...)...))
		pause := getPlanPause(plan, l.workQueue.Now().Sub(startedAt))
		l.loop.Post(func() {
			l.nextPlanAt = l.loop.Now().Add(pause)
			l.recordOutage(plan.OutageNodeIDs)
			l.executePlan(commands)
		})
		readPlan(plan)
	})
}

// getPlanPause returns the time from the end of plan, which took duration, to the next one.
func getPlanPause(plan placement.Plan, duration time.Duration) time.Duration {
	pause := max(planPauseFactor*duration, minPlanPause)
	if slices.ContainsFunc(plan.Operations, func(operation metadata.Operation) bool { return operation.OpenMove != nil }) {
		return min(pause, maxMovingPlanPause)
	}
	return pause
}

// divideCommand keeps the operations on one group together and in order, because those of a later command would be stale.
func divideCommand(whole metadata.Command) (parts []metadata.Command) {
	partIndexes := map[identity.GroupID]int{}
	for _, operation := range whole.Operations {
		var groupID identity.GroupID
		switch {
		case operation.OpenMove != nil:
			groupID = operation.OpenMove.GroupID
		case operation.AbortMove != nil:
			groupID = operation.AbortMove.GroupID
		case operation.ReplaceGroup != nil:
			groupID = operation.ReplaceGroup.GroupID
		case operation.SetPreferredLeader != nil:
			groupID = operation.SetPreferredLeader.GroupID
		}
		index, isKnown := partIndexes[groupID]
		if !isKnown {
			index = len(partIndexes) / maxGroupsPerCommand
			partIndexes[groupID] = index
		}
		if index == len(parts) {
			parts = append(parts, whole)
			parts[index].Operations = nil
		}
		parts[index].Operations = append(parts[index].Operations, operation)
	}
	return parts
}

func (l *planLoop) executePlan(commands []metadata.Command) {
	if len(commands) == 0 {
		l.finishPlan()
		return
	}
	baseVersion := commands[0].BaseVersion
	l.proposeCommand(commands[0], func(err error) {
		l.logger.Debug("proposed a plan", "operation_count", len(commands[0].Operations), "error", err)
		l.needsPlan, commands = true, commands[1:]
		if l.getView().Version == baseVersion {
			l.nextPlanAt = l.loop.Now().Add(proposalRetryDelay)
		}
		if err != nil && !errors.Is(err, metadata.ErrStale) {
			commands = nil
		}
		l.executePlan(commands)
	})
}

func (l *planLoop) finishPlan() {
	if l.isPlanning = false; l.needsPlan {
		l.trigger.Schedule()
	} else if l.hasDownMember() {
		l.trigger.ScheduleAfter(downtimePlanInterval)
	}
}
