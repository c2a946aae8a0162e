package raft

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// maxRejectionIntervalFactor bounds the time between the repetitions of a rejection, in units of Limits.Retry.Max.
const maxRejectionIntervalFactor = 4

// upstream is a follower's side of replication. It lasts for one term.
type upstream struct {
	// The leader's latest session.
	bootID    identity.BootID
	sessionID identity.SessionID
	readRound uint64

	// acceptedIndex ends the prefix that is committed or known to match the leader's
	// log. The commit index never passes it, since later entries may be from other leaders.
	acceptedIndex      Index
	reportedMatchIndex Index

	// Until repeatRejectionAt, appends up to rewindCount get no further rejection.
	repeatRejectionAt time.Time
	// repetitionCount is how often a rejection was repeated since the last accepted append.
	repetitionCount int

	// What the next output holds.
	isResponseDue           bool
	isDeferrableResponseDue bool
	isRejected              bool
	possibleMatch           Position
	rewindCount             uint64
	catchUp                 *CatchUp
}

// handleAppend handles the three kinds of message that a leader sends.
func (g *Group) handleAppend(message *Message, now time.Time) {
	if message.Term < g.hardState.Term {
		g.outbox = append(g.outbox, g.newResponse(MessageAppendResponse, message, true))
		return
	}
	if g.leadership != nil {
		return // a term has one leader, so no correct replica sent this
	}
	g.followLeader(message)

	u := &g.upstream
	isAccepted := g.acceptEntries(message.Position, message.Entries)
	if isAccepted {
		u.repetitionCount = 0
	} else {
		u.rejectAppend(&g.log, g.config.Limits.Retry.Max, message, now)
	}
	// The response to accepted entries waits until they are durable.
	isEmpty := isAccepted && len(message.Entries) == 0
	u.isResponseDue = u.isResponseDue || isEmpty && !message.IsDeferrable || message.ReadRound > u.readRound
	u.isDeferrableResponseDue = u.isDeferrableResponseDue || isEmpty
	u.readRound = max(u.readRound, message.ReadRound)
	g.commitIndex = max(g.commitIndex, min(message.CommitIndex, u.acceptedIndex))
	if message.EndsRecovery {
		g.endRecovery()
	}

	switch {
	case message.Kind == MessageCatchUp && !isAccepted:
		u.catchUp = &CatchUp{Sources: slices.Clone(message.Sources), MinIndex: message.Position.Index, IsUrgent: message.IsUrgent}
	case message.Kind == MessageTimeoutNow && isAccepted && g.CanCampaign() && g.reachesQuorum():
		g.startElection(now)
	}
}

// rejectAppend schedules one rejection per rewind of the leader. All appends of the next
// round trip fail for the same reason, so a repetition only serves to replace a lost one.
func (u *upstream) rejectAppend(log *entryLog, interval time.Duration, message *Message, now time.Time) {
	if message.RewindCount <= u.rewindCount && !u.repeatRejectionAt.IsZero() {
		if now.Before(u.repeatRejectionAt) {
			return
		}
		u.repetitionCount++
	}
	delay := Backoff{Initial: interval, Max: maxRejectionIntervalFactor * interval}.getDelay(u.repetitionCount)
	u.isRejected, u.isResponseDue, u.repeatRejectionAt = true, true, now.Add(delay)
	u.possibleMatch, u.rewindCount = log.findPossibleMatch(message.Position), message.RewindCount
}

// followLeader adopts the sender of message as the leader of the current term.
func (g *Group) followLeader(message *Message) {
	g.leader, g.candidacy, g.election = message.From, nil, electionTimer{}
	if u := &g.upstream; u.sessionID != message.SessionID {
		u.bootID, u.sessionID = message.FromBootID, message.SessionID
		u.isRejected, u.isResponseDue, u.repeatRejectionAt = false, true, time.Time{}
	}
}

// acceptEntries adds entries to the log if it contains previous, the entry before them.
func (g *Group) acceptEntries(previous Position, entries []Entry) bool {
	lastIndex := previous.Index + Index(len(entries))
	if lastIndex < g.commitIndex {
		g.upstream.acceptedIndex = max(g.upstream.acceptedIndex, g.commitIndex)
		return true
	}
	if previous.Index < g.commitIndex {
		// Committed entries may be compacted and are never replaced.
		skippedCount := g.commitIndex - previous.Index
		previous, entries = entries[skippedCount-1].getPosition(), entries[skippedCount:]
	}
	if !g.log.hasPosition(previous) {
		return false
	}
	for len(entries) > 0 && g.log.hasPosition(entries[0].getPosition()) {
		entries = entries[1:]
	}
	if len(entries) > 0 && entries[0].Index <= g.log.getLastIndex() {
		g.truncateLog(entries[0].Index - 1)
	}
	for _, entry := range entries {
		g.log.appendEntry(entry)
		if entry.Kind == EntryRecovery {
			g.flagIfSuperseded()
		}
	}
	g.upstream.acceptedIndex = max(g.upstream.acceptedIndex, lastIndex)
	return true
}

func (g *Group) truncateLog(lastIndex Index) {
	assertAtLeast(g, "last index after a truncation", g.commitIndex, lastIndex)
	g.log.truncateAfter(lastIndex)
	g.writes.invalidateAfter(lastIndex)
	g.upstream.acceptedIndex = min(g.upstream.acceptedIndex, lastIndex)
}

// reportToLeader answers all appends since the last output with at most one response.
func (g *Group) reportToLeader(output *Output) {
	u := &g.upstream
	output.CatchUp, u.catchUp = u.catchUp, nil
	matchIndex := min(u.acceptedIndex, g.writes.durableIndex)
	isAwaited := u.isResponseDue || matchIndex != u.reportedMatchIndex
	if g.leader.IsZero() || !g.writes.isFlagDurable() || !isAwaited && !u.isDeferrableResponseDue {
		return
	}
	response := g.newMessage(MessageAppendResponse, g.leader, u.bootID, u.sessionID)
	response.AcceptedIndex, response.MatchIndex = u.acceptedIndex, matchIndex
	response.CommitIndex, response.ReadRound, response.IsDeferrable = g.commitIndex, u.readRound, !isAwaited
	if u.isRejected {
		response.IsRejected, response.Position, response.RewindCount = true, u.possibleMatch, u.rewindCount
	}
	output.Messages = append(output.Messages, response)
	u.reportedMatchIndex, u.isResponseDue, u.isDeferrableResponseDue, u.isRejected = matchIndex, false, false, false
}
