package coordinator

import (
	"maps"
	"time"
)

// syncDeadlines removes a member that learns of a generation and then sends only heartbeats. It would
// keep partitions that it has never been told of. It covers the generations that begin in the leader's term.
type syncDeadlines struct {
	// initialGeneration may have had its Syncs in an earlier term.
	initialGeneration, generation int32
	// deadlines has the members that have learned of generation, with a zero time once their Sync has arrived.
	deadlines map[string]time.Time
}

func (d *syncDeadlines) selectGeneration(generation int32) {
	if d.generation != generation || d.deadlines == nil {
		d.generation, d.deadlines = generation, map[string]time.Time{}
	}
}

// recordJoinResult follows the successful response to a Join.
func (d *syncDeadlines) recordJoinResult(g *group, memberID string, now time.Time) {
	d.selectGeneration(g.Generation)
	if _, isKnown := d.deadlines[memberID]; !isKnown && g.Generation != d.initialGeneration {
		d.deadlines[memberID] = now.Add(max(g.getRebalanceTimeout(), MinSessionTimeout))
	}
}

func (d *syncDeadlines) recordSync(g *group, sender Sender) {
	if d.selectGeneration(g.Generation); g.checkSender(sender) == nil {
		d.deadlines[sender.MemberID] = time.Time{}
	}
}

// getDeadline returns zero unless the member still owes its Sync to a stable group.
func (d *syncDeadlines) getDeadline(g *group, memberID string) time.Time {
	if g.State != StateStable || g.Generation != d.generation {
		return time.Time{}
	}
	return d.deadlines[memberID]
}

// dropFormerMembers bounds the deadlines while static members restart within one generation.
func (d *syncDeadlines) dropFormerMembers(g *group) {
	if len(d.deadlines) > len(g.Members) {
		maps.DeleteFunc(d.deadlines, func(memberID string, _ time.Time) bool { return g.findMember(memberID) == nil })
	}
}

func (g *group) getRebalanceTimeout() (timeout time.Duration) {
	for index := range g.Members {
		timeout = max(timeout, g.Members[index].Settings.RebalanceTimeout)
	}
	return timeout
}
