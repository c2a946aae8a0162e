package raft

import (
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// Peers tells a Group about the links of its node.
type Peers interface {
	// GetBootID returns the BootID of the peer's process, or 0 while the link is down.
	GetBootID(identity.NodeID) identity.BootID
	// GetLineageID returns the lineage of that process.
	GetLineageID(identity.NodeID) identity.LineageID
}

// Config holds the identities and dependencies of a Group. Every field but HasLazyFollowers is required.
type Config struct {
	GroupID   identity.GroupID
	Self      identity.Member
	BootID    identity.BootID
	LineageID identity.LineageID
	Peers     Peers
	// GetRoundTripTime returns the current round trip of the link to a node, which is up. It includes
	// the time for which messages wait behind earlier ones.
	GetRoundTripTime func(identity.NodeID) time.Duration
	// IsNodeDown reports whether the cluster, and not only this node, has lost contact with a node.
	// A move may wait while it holds, so the caller takes the output periodically while HasOpenMove holds.
	IsNodeDown func(identity.NodeID) bool
	// SuccessionOffset is not negative and equal on all replicas. It differs between groups with the same voters,
	// or one of those would take all leaderships of a dead node.
	SuccessionOffset int
	Random           *rand.Rand
	Limits           *Limits
	// HasLazyFollowers reports whether a message costs more than it gains if followers apply commands earlier.
	HasLazyFollowers func() bool
	// IsConfigurationConfirmed reports whether a source outside the group has vouched for the
	// configuration since the given processes started. It must not call the Group's inputs.
	IsConfigurationConfirmed func(voterBootIDs []identity.BootID) bool
}

// localState is what a replica has in every role. Its methods change no role.
type localState struct {
	config    Config
	hardState HardState
	log       entryLog
	writes    writeTracker

	// Invariant: log.base.Index <= appliedIndex <= commitIndex <= the last index.
	commitIndex Index
	// appliedIndex is the last index that was in Output.Committed or was installed.
	appliedIndex Index

	move Move
	// isFrozen is set from Freeze until EnterGeneration.
	isFrozen bool

	// These counters span terms, so one process never uses a value twice.
	lastSessionID identity.SessionID
	lastReadRound uint64
}

// Group is one replica's part in the consensus of a group. It changes roles, and leaves replication to leadership.
type Group struct {
	localState

	// leader is the leader of hardState.Term, or zero if it is unknown or suspected.
	leader identity.Member
	// At most one of leadership and candidacy is set. A follower has neither.
	leadership *leadership
	candidacy  *candidacy
	upstream   upstream
	election   electionTimer

	// outbox holds the messages of elections and the rejections of stale leaders until
	// the next TakeOutput. Replication messages are built there and never queued.
	outbox []Message
	// withheldVote is a granted vote that waits for the hard state to be durable.
	withheldVote *Message
}

// NewGroup returns a follower that resumes from state. A new replica starts from
// State{HardState: HardState{IsRecovering: true}}.
func NewGroup(config Config, state State, now time.Time) *Group {
	g := &Group{localState: localState{config: config, hardState: state.HardState, log: newEntryLog(state.Checkpoint)}}
	for _, entry := range state.Entries {
		g.log.appendEntry(entry)
	}
	last := g.log.getLastPosition()
	g.writes = writeTracker{writtenIndex: last.Index, durableIndex: last.Index}
	g.appliedIndex = g.log.base.Index
	g.commitIndex = max(g.appliedIndex, min(state.CommitIndex, last.Index))
	g.flagIfSuperseded()
	g.observeTerm(last.Term, now)
	g.scheduleFirstElection(now)
	return g
}

// Output is the work that a Group hands to its host.
type Output struct {
	Write Write
	// Messages may be sent before Write is durable.
	Messages []Message
	// Committed continues the entries of earlier outputs or the last installation.
	Committed []Entry
	// ConfirmedReadRound is the highest round of this leader's term whose reads may
	// be served once Committed is applied, or 0.
	ConfirmedReadRound uint64
	// CatchUp is set each time the leader repeats that the replica is behind its log.
	CatchUp *CatchUp
}

// TakeOutput acts on the inputs since its last call and overwrites output with the
// result. It reuses output.Messages. The entry slices in output alias the log and
// are valid until the next call that changes g.
func (g *Group) TakeOutput(now time.Time, output *Output) {
	clear(output.Messages)
	*output = Output{Messages: append(output.Messages[:0], g.outbox...)}
	g.outbox = nil

	if g.leadership != nil {
		g.advanceLeader(now, output)
	} else {
		g.reportToLeader(output)
	}
	assertAtLeast(g, "commit index", g.appliedIndex, g.commitIndex)
	assertAtLeast(g, "last index", g.commitIndex, g.log.getLastIndex())
	g.takeWrite(&output.Write)
	output.Committed = g.log.getEntries(g.appliedIndex, g.commitIndex)
	g.appliedIndex = g.commitIndex
}

// GetDeadline returns when Tick has work to do, as of the last TakeOutput. It is
// zero for an idle group.
func (g *Group) GetDeadline() time.Time {
	if g.leadership != nil {
		return g.leadership.getDeadline()
	}
	return g.election.deadline
}

// Tick handles the timers that are due. An early call has no effect.
func (g *Group) Tick(now time.Time) {
	switch {
	case g.leadership != nil:
		g.leadership.expireLeaderTimers(now)
	case sched.IsDue(g.election.deadline, now):
		g.startPreVote(now)
	}
}

// HandlePeerUp reports a new link to nodeID.
func (g *Group) HandlePeerUp(nodeID identity.NodeID, now time.Time) {
	switch g.GetRole() {
	case RoleLeader:
		g.leadership.restartSessions(nodeID, g.config.Peers.GetBootID(nodeID))
	case RolePreCandidate:
		g.expediteElection(0, now)
	case RoleFollower, RoleCandidate:
	}
}

// HandlePeerDown reports that the link to nodeID was reset, was refused or is silent.
func (g *Group) HandlePeerDown(nodeID identity.NodeID, now time.Time) {
	switch g.GetRole() {
	case RoleLeader:
		g.leadership.restartSessions(nodeID, 0)
	case RoleCandidate:
		g.abandonBallots(nodeID, now)
	case RoleFollower:
		// Without a leader, nodeID may host the candidate that this replica waits for.
		if g.leader.NodeID == nodeID || g.leader.IsZero() {
			g.SuspectLeader(now)
		}
	case RolePreCandidate:
	}
}

// observeTerm makes the replica a follower in term if that is above its own.
func (g *Group) observeTerm(term Term, now time.Time) {
	if term > g.hardState.Term {
		g.enterTerm(term)
		g.stepDown(now)
	}
}

// enterTerm ends everything that belongs to the previous term, except the role.
func (g *Group) enterTerm(term Term) {
	assertAtLeast(g, "new term", g.hardState.Term+1, term)
	g.hardState.Term, g.hardState.Vote = term, Vote{}
	g.writes.markHardStateChanged()
	g.leader, g.upstream, g.withheldVote = identity.Member{}, upstream{}, nil
}

// stepDown makes the replica a follower that knows no leader.
func (g *Group) stepDown(now time.Time) {
	g.leader, g.leadership, g.candidacy = identity.Member{}, nil, nil
	g.awaitOtherCandidates(now)
}

func (r *localState) issueSessionID() identity.SessionID {
	r.lastSessionID++
	return r.lastSessionID
}

// getConfiguration returns the latest configuration. The pointer is valid until the log changes.
func (r *localState) getConfiguration() *Configuration {
	return &r.log.getLatestConfiguration().Configuration
}
