package statemachine

import "time"

// Retainer is implemented by a Machine that deletes data by a policy from the cluster metadata.
// Its methods are called on the event loop, and now is that of Machine.PlanCommand.
type Retainer interface {
	// ObserveReplayEnd is called once, before the first command that may have committed after the
	// start of this process. The machine cannot tell when an earlier one did.
	ObserveReplayEnd()
	// ObserveTime reports when the last command was applied. From ObserveReplayEnd on, it is called about
	// once a second on every replica that has the time, and before each PlanDeletion that has one.
	ObserveTime(appliedAt time.Time)
	// PlanDeletion returns a command that deletes what the policy does not retain, or nil. The local
	// metadata may be outdated. So the leader must then synchronize it with the controller, and may
	// propose command only if isPolicyUnchanged holds afterward.
	PlanDeletion(now time.Time) (command []byte, isPolicyUnchanged func() bool)
	// ObserveLeadership is called when the replica starts to serve in the Raft term.
	ObserveLeadership(term uint64)
	// HasUnappliedDeletion reports whether the machine lists bytes that FileEditor.DiscardFiles has freed. PlanCommand
	// then returns their deletion. Until that applies, the leader must take no client's command, which it could delete too.
	HasUnappliedDeletion() bool
	// CancelUnappliedDeletion reports those bytes as damaged instead, because another leader has retained them.
	CancelUnappliedDeletion()
	// CancelStoredDeletion is a CancelUnappliedDeletion that affects only later processes. It writes in the background.
	CancelStoredDeletion()
}
