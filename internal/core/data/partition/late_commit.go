package partition

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// maxCommitDelay is how much older than its application the time of a new batch may be.
const maxCommitDelay = 2 * time.Second

// commitObserver finds batches that committed long after the time in their command, for example
// after a disk stall. No consumer could read them before, so they must age from their commit.
// Its state is local to the process.
type commitObserver struct {
	hasReplayEnded bool
	// endOffset is that of the log at the last observation.
	endOffset int64
	// lateCommits has the observed times that are not replicated yet, at most one per
	// segment, by ascending offset.
	lateCommits []segment.AppendTime
}

// ObserveReplayEnd implements statemachine.Retainer.
func (m *Machine) ObserveReplayEnd() {
	m.commits.hasReplayEnded, m.commits.endOffset = true, m.GetOffsets().End
}

// ObserveTime implements statemachine.Retainer.
func (m *Machine) ObserveTime(appliedAt time.Time) {
	observer := &m.commits
	if !observer.hasReplayEnded {
		return
	}
	for stored := range m.log.ListAppendTimes(observer.endOffset) {
		deadline := time.UnixMilli(min(stored.LastAppendMillis, appliedAt.UnixMilli())).Add(maxCommitDelay)
		if deadline.Before(appliedAt) {
			observer.lateCommits = slices.DeleteFunc(observer.lateCommits, func(late segment.AppendTime) bool { return late.BaseOffset == stored.BaseOffset })
			observer.lateCommits = append(observer.lateCommits, segment.AppendTime{BaseOffset: stored.BaseOffset, LastAppendMillis: appliedAt.UnixMilli()})
		}
	}
	observer.endOffset = m.GetOffsets().End
	m.dropObsoleteLateCommits()
}

func (m *Machine) dropObsoleteLateCommits() {
	m.commits.lateCommits = slices.DeleteFunc(m.commits.lateCommits, func(late segment.AppendTime) bool { return !m.log.CanRaiseAppendTime(late) })
}

// findOffsetByAge is segment.Log.FindOffsetByAge with the times of late commits.
func (m *Machine) findOffsetByAge(limitMillis int64) int64 {
	offset := m.log.FindOffsetByAge(limitMillis)
	for _, late := range m.commits.lateCommits {
		if late.LastAppendMillis >= limitMillis {
			offset = min(offset, late.BaseOffset)
		}
	}
	return offset
}
