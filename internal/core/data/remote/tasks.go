package remote

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
)

// NewTasks returns what the leader of a partition does if its topic has remote storage, now or later.
// Uploads are no task, because they outlast a leadership.
func (s *Service) NewTasks(groupID identity.GroupID, machine *partition.Machine) []leadertask.Task {
	newTask := func(plan func(*partitionState, time.Time) *leadertask.Step) leadertask.Task {
		return func(now time.Time) *leadertask.Step {
			if state := s.partitions[groupID]; state != nil && state.machine == machine {
				return plan(state, now)
			}
			return nil
		}
	}
	return []leadertask.Task{newTask(s.planRoll), newTask(s.planIndexEdit)}
}

// planRoll leaves segments their full size while they cannot be uploaded.
func (s *Service) planRoll(state *partitionState, now time.Time) *leadertask.Step {
	active, exists := state.machine.GetActiveSegment()
	if !exists || s.check.err != nil || !state.policy.needsRoll(active, s.rollBytes, s.config.Limits.RollAge, now) {
		return nil
	}
	return &leadertask.Step{Command: partition.EncodeRoll(now)}
}
