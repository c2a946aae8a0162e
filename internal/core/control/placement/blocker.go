package placement

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Cause is why a required change cannot start, as a phrase for operators.
type Cause string

// The causes of a Blocker.
const (
	CauseNoTarget  Cause = "no live, active node can receive the replica; add or undrain a node, or lower the replica count"
	CauseDiskFull  Cause = "every eligible node would exceed the disk usage limit"
	CauseNoMemory  Cause = "every eligible node has as many replicas as its memory allows; add a node or memory"
	CauseNoQuorum  Cause = "too few voters are reachable for a quorum"
	CauseOutage    Cause = "repair is delayed or rate-limited because a zone or more than a third of the nodes is unreachable, or many are unhealthy"
	CauseMoveLimit Cause = "the limit on open moves per node is reached"

	CauseMaintenance Cause = "the voter is needed for a quorum until the maintenance of another node ends"
	CauseVoterDown   Cause = "another voter is down, and the move could cost the quorum; start or remove that node"
	CauseDiskUnknown Cause = "an eligible node has yet to report its disk usage"
	CauseStalled     Cause = "every eligible node has failed to receive replicas; check that it can dial its peers"

	CauseAssignedNodeUnfit Cause = "the assigned node is down, in maintenance or lagging, or lacks disk space or memory"
	CauseDisconnected      Cause = "its node has no link to any eligible node; repair its network"
)

// Blocker counts the groups whose required change waits for one cause.
type Blocker struct {
	Cause Cause
	// NodeID and NodeName identify the node whose replicas must move. They are zero
	// for groups that only change their replica count.
	NodeID   identity.NodeID
	NodeName string
	// GroupCount is the number of blocked groups, and GroupName is one of them, as TOPIC/PARTITION.
	GroupCount int
	GroupName  string
}

// String returns b as a sentence for operators.
func (b Blocker) String() string {
	groups := b.GroupName
	if b.GroupCount > 1 {
		groups = fmt.Sprintf("%s and %d more", groups, b.GroupCount-1)
	}
	if b.NodeID == 0 {
		return fmt.Sprintf("%s cannot reach the target replica count: %s", groups, b.Cause)
	}
	return fmt.Sprintf("%s cannot move off node %q (ID %d): %s", groups, b.NodeName, b.NodeID, b.Cause)
}

type blockerKey struct {
	cause  Cause
	source *node
}

// addBlocker records that cause blocks moving g off source, which may be nil.
func (b *planBuilder) addBlocker(cause Cause, source *node, g *group) {
	b.plan.BlockedMoves = append(b.plan.BlockedMoves, PendingMove{GroupID: g.row.ID, Source: source.getID(), Reason: getRequiredReason(source), Cause: cause})
	key := blockerKey{cause, source}
	if index, exists := b.blockerIndexes[key]; exists {
		b.plan.Blockers[index].GroupCount++
		return
	}
	topic, _ := b.view.GetTopicByID(g.row.TopicID)
	blocker := Blocker{Cause: cause, GroupCount: 1, GroupName: fmt.Sprintf("%s/%d", topic.Name, g.row.Partition)}
	if source != nil {
		blocker.NodeID, blocker.NodeName = source.id, source.name
	}
	b.blockerIndexes[key] = len(b.plan.Blockers)
	b.plan.Blockers = append(b.plan.Blockers, blocker)
}
