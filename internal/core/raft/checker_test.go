package raft

import (
	"bytes"
	"slices"
	"testing"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// checker compares what the replicas do with the history of the whole group. It
// does not use the quorum function that it checks.
type checker struct {
	t testing.TB
	// commits[i] is the entry at index i. Index 1 is the initial checkpoint.
	commits []commit
	leaders map[Term]Vote
	// previousTerms maps each entry that was ever written to the term of the entry before it.
	previousTerms map[Position]Term
	// syncedEntries and syncedCheckpoints cover all that was ever durable, even if it was lost later.
	syncedEntries     map[syncedEntry]bool
	syncedCheckpoints map[identity.ReplicaID]Index

	// hasLostState lists the replicas that lost durable state and have not recovered.
	hasLostState map[identity.ReplicaID]bool
	// voterSets lists each set of voters that was ever in effect.
	voterSets [][]identity.Member
}

type commit struct {
	entry Entry
	// leaderTerm is the term in which entry was committed.
	leaderTerm Term
}

type syncedEntry struct {
	replicaID identity.ReplicaID
	position  Position
}

func newChecker(t testing.TB) *checker {
	return &checker{
		t:                 t,
		commits:           []commit{{}, {entry: Entry{Index: 1, Term: 1}, leaderTerm: 1}},
		leaders:           map[Term]Vote{},
		previousTerms:     map[Position]Term{},
		syncedEntries:     map[syncedEntry]bool{},
		syncedCheckpoints: map[identity.ReplicaID]Index{},
		hasLostState:      map[identity.ReplicaID]bool{},
	}
}

func (c *checker) getCommitIndex() Index { return Index(len(c.commits) - 1) }

func (c *checker) reportViolation(n *node, format string, arguments ...any) {
	c.t.Helper()
	c.t.Fatalf(formatMember(n.member)+": "+format, arguments...)
}

func (c *checker) checkOutput(n *node, output *Output) {
	c.checkInvariants(n)
	c.checkLogMatching(n, output.Write.Entries)
	if n.group.GetRole() == RoleLeader && n.ledTerm != n.group.GetTerm() {
		c.checkNewLeader(n)
	}
	commitIndex := c.getCommitIndex()
	for _, entry := range output.Committed {
		c.checkCommitted(n, entry)
	}
	if c.getCommitIndex() > commitIndex {
		c.checkMajority(n, n.group.GetCommittedConfiguration().Voters)
		c.checkMajority(n, n.group.GetCommittedConfiguration().OutgoingVoters)
	}
	for _, message := range output.Messages {
		if message.Kind == MessageVoteResponse && !message.IsRejected {
			c.checkVoteIsDurable(n, message.Term, Vote{ReplicaID: message.To.ReplicaID, BootID: message.ToBootID})
		}
	}
	voters := n.group.GetConfiguration().Voters
	if !slices.ContainsFunc(c.voterSets, func(known []identity.Member) bool { return slices.Equal(known, voters) }) {
		c.voterSets = append(c.voterSets, voters)
	}
}

func (c *checker) checkInvariants(n *node) {
	g := n.group
	if expected := g.leader.IsZero() && g.CanCampaign(); expected == g.election.deadline.IsZero() {
		c.reportViolation(n, "election timer is set: expected %t", expected)
	}
	if g.leadership == nil {
		return
	}
	expected := slices.DeleteFunc(g.GetConfiguration().ListMembers(), func(member identity.Member) bool { return member == n.member })
	if !g.CanCampaign() || !slices.EqualFunc(expected, g.leadership.followers, func(member identity.Member, f *follower) bool {
		return f.member == member
	}) {
		c.reportViolation(n, "progress table differs from configuration %+v", g.GetConfiguration())
	}
}

func (c *checker) checkLogMatching(n *node, entries []Entry) {
	for _, entry := range entries {
		actual := n.group.log.getPosition(entry.Index - 1).Term
		if expected, isKnown := c.previousTerms[entry.getPosition()]; isKnown && expected != actual {
			c.reportViolation(n, "term before entry %v: expected %d, actual %d", entry.getPosition(), expected, actual)
		}
		c.previousTerms[entry.getPosition()] = actual
	}
}

func (c *checker) checkNewLeader(n *node) {
	term, self := n.group.GetTerm(), Vote{ReplicaID: n.member.ReplicaID, BootID: n.bootID}
	if other, isKnown := c.leaders[term]; isKnown {
		c.reportViolation(n, "term %d already had leader %d", term, other.ReplicaID)
	}
	c.leaders[term] = self
	c.checkVoteIsDurable(n, term, self)
	for _, commit := range c.commits[n.group.log.base.Index:] {
		if commit.leaderTerm < term && !n.group.log.hasPosition(commit.entry.getPosition()) {
			c.reportViolation(n, "leader of term %d lacks committed entry %v", term, commit.entry.getPosition())
		}
	}
}

func (c *checker) checkVoteIsDurable(n *node, term Term, vote Vote) {
	if stored := n.disk.HardState; stored.Term < term || stored.Term == term && stored.Vote != vote {
		c.reportViolation(n, "used vote %v in term %d while the disk holds %+v", vote, term, stored)
	}
}

func (c *checker) checkCommitted(n *node, entry Entry) {
	if n.appliedIndex++; entry.Index != n.appliedIndex {
		c.reportViolation(n, "applied index: expected %d, actual %d", n.appliedIndex, entry.Index)
	}
	if entry.Index > c.getCommitIndex() {
		c.commits = append(c.commits, commit{entry: entry, leaderTerm: n.group.GetTerm()})
		n.cluster.recordEvent(n, "committed %v", formattedEntry(entry))
	}
	if expected := c.commits[entry.Index].entry; expected.Term != entry.Term || !bytes.Equal(expected.Data, entry.Data) {
		c.reportViolation(n, "committed entry: expected %v, actual %v", formattedEntry(expected), formattedEntry(entry))
	}
}

// checkMajority checks that a majority of voters has synced the last committed entry.
func (c *checker) checkMajority(n *node, voters []identity.Member) {
	position, syncedCount := c.commits[c.getCommitIndex()].entry.getPosition(), 0
	for _, voter := range voters {
		if c.syncedEntries[syncedEntry{voter.ReplicaID, position}] || c.syncedCheckpoints[voter.ReplicaID] >= position.Index {
			syncedCount++
		}
	}
	if len(voters) > 0 && syncedCount <= len(voters)/2 {
		c.reportViolation(n, "committed entry %v is on %d of the voters %v", position, syncedCount, voters)
	}
}

// checkDisk checks that the disk holds one consistent log after write.
func (c *checker) checkDisk(n *node, write *Write) {
	for _, entry := range write.Entries {
		c.syncedEntries[syncedEntry{n.member.ReplicaID, entry.getPosition()}] = true
	}
	previous := n.disk.Checkpoint.Position
	c.syncedCheckpoints[n.member.ReplicaID] = max(c.syncedCheckpoints[n.member.ReplicaID], previous.Index)
	for _, entry := range n.disk.Entries {
		if entry.Index != previous.Index+1 || c.previousTerms[entry.getPosition()] != previous.Term {
			c.reportViolation(n, "stored entry %v does not follow %v", entry.getPosition(), previous)
		}
		previous = entry.getPosition()
	}
	if n.disk.CommitIndex > previous.Index || n.disk.HardState.Term < previous.Term {
		c.reportViolation(n, "stored log ends at %v with commit index %d and term %d", previous, n.disk.CommitIndex, n.disk.HardState.Term)
	}
}

// checkRecovery checks that a replica that cleared its flag has every entry that it may have acknowledged.
func (c *checker) checkRecovery(n *node) {
	if actual := n.disk.Checkpoint.Position.Index + Index(len(n.disk.Entries)); min(actual, n.appliedIndex) <= n.recoveryFloor {
		c.reportViolation(n, "recovered at stored index %d and applied index %d: expected both above %d",
			actual, n.appliedIndex, n.recoveryFloor)
	}
	delete(c.hasLostState, n.member.ReplicaID)
}

func (c *checker) checkRead(n *node, read pendingRead) {
	if n.appliedIndex < read.minIndex {
		c.reportViolation(n, "stale read: expected at least index %d, actual %d", read.minIndex, n.appliedIndex)
	}
}

// canLoseState reports whether the fault model allows member to lose durable state:
// those that have lost state must remain a minority of every set of voters.
func (c *checker) canLoseState(member identity.Member) bool {
	for _, voters := range c.voterSets {
		lostCount := 0
		for _, voter := range voters {
			if voter == member || c.hasLostState[voter.ReplicaID] {
				lostCount++
			}
		}
		if lostCount > 0 && 2*lostCount >= len(voters) {
			return false
		}
	}
	return true
}
