package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Instrumentation lets a simulation observe replicas, and reach rare paths with little
// data. A real node uses the zero value.
type Instrumentation struct {
	// OnOutput receives every output of every replica.
	OnOutput func(Trace)
	// RaftLimits replaces raft.DefaultLimits.
	RaftLimits *raft.Limits
	// MaxTailAge is how long applied entries stay in memory. The default is 10 s.
	MaxTailAge time.Duration
	// MaxTailBytes bounds their size. The default is 48 MiB.
	MaxTailBytes int64
	// Forker runs the lanes. The default is Config.Loop, if that is one.
	Forker sched.Forker
	// MinForkInputCount is the number of messages and ready replicas from which lanes take them. The default is 64.
	MinForkInputCount int
}

// Trace is one output of a replica, before the host has carried out any of it. Its
// receiver must change nothing, and must not retain Output.
type Trace struct {
	GroupID identity.GroupID
	Self    identity.Member
	Group   *raft.Group
	Machine statemachine.Machine
	Output  *raft.Output
}

func (r *replica) traceOutput(output *raft.Output) {
	if onOutput := r.host.config.OnOutput; onOutput != nil {
		self := identity.Member{ReplicaID: r.assignment.ReplicaID, NodeID: r.host.nodeID}
		onOutput(Trace{GroupID: r.assignment.GroupID, Self: self, Group: r.group, Machine: r.machine, Output: output})
	}
}
