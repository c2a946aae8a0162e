package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// maxUnansweredCount is the number of consecutive retry timeouts after which a
	// follower whose link is up counts as unreachable.
	maxUnansweredCount = 6
	// maxImmediateRewindCount is the number of rejections without progress that a
	// leader answers at once. Later ones pause the session.
	maxImmediateRewindCount = 3
)

// follower is a leader's record of another member.
type follower struct {
	member  identity.Member
	isVoter bool
	// stalledBootID is the process whose last session ended with entries in flight, until it accepts
	// one. A link that loses only large packets is redialed at once, and then answers empty appends.
	stalledBootID identity.BootID
	session
}

// session is everything that a leader knows about one process of a follower over
// one link in one term. It is zero while the link is down. Nothing carries over to
// the next session, because the follower's disk may have been replaced in between.
type session struct {
	sessionID identity.SessionID
	bootID    identity.BootID
	lineageID identity.LineageID

	// The highest values in the follower's responses.
	acceptedIndex, matchIndex, commitIndex Index
	readRound                              uint64
	hasResponded                           bool

	// proof is the strongest in any response.
	proof diskProof
	// hasShutdownRecord means that there were responses and that all had one.
	hasShutdownRecord bool
	// recoveryIndex is the recovery entry that was appended after bootID was known, or
	// noRecoveryIndex. That entry is newer than every message that the follower may have forgotten.
	recoveryIndex      Index
	hasSentRecoveryEnd bool

	nextIndex Index
	// rewindIndex is the entry before nextIndex as of the last rewind. The entries
	// after both it and matchIndex, and before nextIndex, are in flight.
	rewindIndex     Index
	rewindCount     uint64
	sentCommitIndex Index
	// promptIndex is the last commit index that ExpediteCommits has covered, and promptCommitCount the number that remains.
	promptIndex       Index
	promptCommitCount uint8
	// isMessageDue makes the next output hold a message even if there are no entries to send.
	isMessageDue bool

	// isCatchingUp means that the entry at nextIndex is compacted.
	isCatchingUp     bool
	catchUpMissCount int
	// hasReachedTail means that the follower has been within MaxLagBytes since it last caught up.
	hasReachedTail bool

	// retryDeadline is set while the follower has yet to report something that the leader waits for.
	retryDeadline   time.Time
	retryCount      int // timeouts since the last progress
	unansweredCount int // timeouts since the last response
	rejectionCount  int // rejections since matchIndex last advanced
	// unansweredSince is the first timeout of unansweredCount.
	unansweredSince time.Time
	// pauseDeadline is set while no entries may be sent.
	pauseDeadline time.Time
}

func (f *follower) isResponsive() bool { return f.isAnswering() && f.bootID != f.stalledBootID }

func (f *follower) isAnswering() bool {
	return f.bootID != 0 && f.unansweredCount < maxUnansweredCount
}

// recordTimeout omits the timeout that makes the follower unresponsive until a response has had two round trips to arrive.
func (s *session) recordTimeout(roundTripTime time.Duration, now time.Time) {
	if s.unansweredCount == 0 {
		s.unansweredSince = now
	}
	if s.unansweredCount < maxUnansweredCount-1 || now.Sub(s.unansweredSince) >= 2*roundTripTime {
		s.unansweredCount++
	}
}

// canVote reports whether f would answer a candidate, with a vote that counts toward a majority.
func (f *follower) canVote() bool { return f.isResponsive() && f.proof == proofComplete }

func (f *follower) isHealthy() bool { return f.canVote() && f.hasReachedTail }

// rewindTo continues replication after index and makes rejections of earlier appends obsolete.
func (s *session) rewindTo(index Index) {
	s.rewindIndex, s.nextIndex, s.isMessageDue = index, index+1, true
	s.rewindCount++
}

func (s *session) resetRetryTimer() { s.retryDeadline, s.retryCount = time.Time{}, 0 }

// deriveFollowers makes the progress table list exactly the other members of the
// latest configuration. No other function adds or removes a follower.
func (l *leadership) deriveFollowers() {
	configuration := l.local.getConfiguration()
	var followers []*follower
	for _, member := range configuration.ListMembers() {
		if member.ReplicaID == l.local.config.Self.ReplicaID {
			continue
		}
		f := l.findFollower(member.ReplicaID)
		if f == nil {
			f = &follower{member: member, session: l.local.newSession(member.NodeID, l.local.config.Peers.GetBootID(member.NodeID))}
		}
		f.isVoter = configuration.IsVoter(member.ReplicaID)
		followers = append(followers, f)
	}
	l.followers = followers
}

// restartSessions replaces the sessions with nodeID. A bootID of 0 only ends them.
func (l *leadership) restartSessions(nodeID identity.NodeID, bootID identity.BootID) {
	for _, f := range l.followers {
		if f.member.NodeID == nodeID {
			if !f.isCatchingUp && f.nextIndex > max(f.acceptedIndex, f.rewindIndex)+1 {
				f.stalledBootID = f.bootID
			}
			f.session = l.local.newSession(nodeID, bootID)
		}
	}
}

// newSession assumes that the follower has the whole log, until it rejects an append.
func (r *localState) newSession(nodeID identity.NodeID, bootID identity.BootID) session {
	if bootID == 0 {
		return session{}
	}
	s := session{sessionID: r.issueSessionID(), bootID: bootID, lineageID: r.config.Peers.GetLineageID(nodeID), recoveryIndex: noRecoveryIndex}
	s.rewindTo(r.log.getLastIndex())
	return s
}

// isNearTail reports whether waiting for f would delay a commit only briefly.
func (r *localState) isNearTail(f *follower) bool { return r.IsWithinMaxLag(f.matchIndex) }

// IsWithinMaxLag reports whether the committed entries after matchIndex are in memory and have at most MaxLagBytes.
func (r *localState) IsWithinMaxLag(matchIndex Index) bool {
	return matchIndex >= r.log.base.Index && r.log.countBytes(matchIndex, r.commitIndex) <= r.config.Limits.MaxLagBytes
}

func (l *leadership) handleAppendResponse(response *Message, now time.Time) {
	f := l.findFollower(response.From.ReplicaID)
	// A follower is ahead of this log only if it installed the checkpoint of a later leader.
	if f == nil || response.AcceptedIndex > l.local.log.getLastIndex() || response.ReadRound > l.local.lastReadRound {
		return
	}
	f.recordResponse(response, l.local.getFollowerProof(f, response))
	if f.isCatchingUp || f.acceptedIndex >= min(f.rewindIndex+1, l.local.log.getLastIndex()) {
		f.stalledBootID = 0
	}
	switch {
	case f.isCatchingUp:
		f.handleCatchUpResponse(&l.local.log)
	case response.IsRejected && response.RewindCount == f.rewindCount:
		f.handleRejection(&l.local.log, l.local.config.Limits.Retry, response.Position, now)
	default:
		f.nextIndex = max(f.nextIndex, f.acceptedIndex+1)
	}
	f.hasReachedTail = f.hasReachedTail || l.local.isNearTail(f)
}

// recordResponse merges response into s. Each field changes in one direction only,
// so the order and number of deliveries do not matter.
func (s *session) recordResponse(response *Message, proof diskProof) {
	hasProgress := !s.hasResponded || response.MatchIndex > s.matchIndex ||
		response.CommitIndex > s.commitIndex || response.ReadRound > s.readRound
	// During a catch-up the timer repeats the request, which read rounds must not postpone.
	if hasProgress && !s.isCatchingUp {
		s.resetRetryTimer()
	}
	if response.MatchIndex > s.matchIndex {
		s.matchIndex, s.rejectionCount = response.MatchIndex, 0
	}
	s.acceptedIndex = max(s.acceptedIndex, response.AcceptedIndex)
	s.commitIndex = max(s.commitIndex, response.CommitIndex)
	s.readRound = max(s.readRound, response.ReadRound)
	if !s.hasResponded || proof < s.proof {
		s.proof = proof
	}
	s.hasShutdownRecord = response.ShutdownPosition != Position{} && (s.hasShutdownRecord || !s.hasResponded)
	s.hasResponded, s.unansweredCount = true, 0
}

func (f *follower) handleRejection(log *entryLog, retry Backoff, possibleMatch Position, now time.Time) {
	f.rewindTo(max(f.acceptedIndex, log.findPossibleMatch(possibleMatch).Index))
	if excessCount := f.rejectionCount - maxImmediateRewindCount; excessCount >= 0 {
		f.pauseDeadline, f.isMessageDue = now.Add(retry.getDelay(excessCount)), false
	}
	f.rejectionCount++
}

func (f *follower) handleCatchUpResponse(log *entryLog) {
	if f.acceptedIndex < f.nextIndex {
		return // no installation yet
	}
	f.rewindTo(f.acceptedIndex)
	f.resetRetryTimer()
	if f.acceptedIndex < log.base.Index {
		f.catchUpMissCount++
	} else {
		f.isCatchingUp, f.catchUpMissCount = false, 0
	}
}
