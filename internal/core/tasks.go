package core

import (
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// newTasks returns what the leader of a group does besides the commands that its machine plans.
func (c *Core) newTasks(assignment replica.Assignment, machine statemachine.Machine) (tasks []leadertask.Task) {
	if machine, isPartition := machine.(*partition.Machine); isPartition {
		tasks = append(tasks, c.Remote.NewTasks(assignment.GroupID, machine)...)
		tasks = append(tasks, c.newCompactionTask(assignment.GroupID, machine))
	}
	return append(tasks, c.Transactions.NewTasks(machine)...)
}
