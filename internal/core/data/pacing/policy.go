package pacing

// Priority orders the copies that a node receives. A lower value goes first.
type Priority uint8

const (
	// PriorityAtRisk is for a group that has lost a voter and cannot lose another.
	PriorityAtRisk Priority = iota
	// PriorityRepair replaces an unreachable voter, or brings a lagging one up to date.
	PriorityRepair
	// PriorityPlanned belongs to a drain, a refill or a change of the replica count.
	PriorityPlanned
	// PriorityBalance is for a copy for which neither a group nor an operator waits.
	PriorityBalance
)

// Policy says how urgently a node copies a group.
type Policy struct {
	Priority Priority
	// ReservedFraction, in (0, 1], is the part of the reserved copy rate that the receiving node
	// gets regardless of the client load. With several copies, the highest applies to all together.
	ReservedFraction float64
	// IsShortTail marks the planned copy of a partition with remote storage, whose size sets the reserved rate.
	IsShortTail bool
}
