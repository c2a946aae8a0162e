package raft

import "github.com/churnlog/churnlog/internal/base/identity"

// MessageKind selects the fields of a Message that have a meaning.
type MessageKind uint8

// The values of MessageKind are part of the peer protocol.
const (
	// MessageAppend carries entries. Without entries it requests an immediate response.
	MessageAppend MessageKind = iota + 1
	// MessageCatchUp is an empty append at the start of the leader's log. A follower
	// that rejects it fetches a checkpoint from Sources.
	MessageCatchUp
	// MessageTimeoutNow is an empty append after which the follower starts an election.
	MessageTimeoutNow
	// MessageAppendResponse reports a follower's whole state, so any one replaces all earlier ones.
	MessageAppendResponse
	// MessagePreVote asks whether the recipient would vote in the term after Term.
	MessagePreVote
	MessagePreVoteResponse
	MessageVote
	MessageVoteResponse
	// MessageReadProbe asks a node which leaderships of the sender's node it follows. Hosts
	// exchange it and its response for all their groups, so neither names a group or replica.
	MessageReadProbe
	MessageReadProbeResponse
)

// isAppend reports whether k is sent by a leader.
func (k MessageKind) isAppend() bool {
	return k == MessageAppend || k == MessageCatchUp || k == MessageTimeoutNow
}

// Message is a request or a response between two replicas of a group.
type Message struct {
	GroupID  identity.GroupID
	From, To identity.Member
	// ToBootID of a request is the recipient's BootID when the session began. A
	// response echoes FromBootID of the request.
	FromBootID, ToBootID identity.BootID
	// SessionID names a replication session or a candidacy. A response echoes it.
	SessionID identity.SessionID
	// Term is the sender's current term.
	Term Term
	Kind MessageKind

	// IsRecovering is the sender's flag.
	IsRecovering bool
	// IsRejected marks a refused vote, or the response to an append that did not match the log.
	IsRejected bool
	// EndsRecovery, in an append, tells the follower to clear its flag and its shutdown record.
	EndsRecovery bool
	// IsUrgent is CatchUp.IsUrgent.
	IsUrgent bool
	// IsDeferrable marks an append that only announces the commit index, and its response.
	// No client waits for either, so the host may delay it to share a frame.
	IsDeferrable bool

	// Position is the entry before Entries in an append, the candidate's last entry
	// in a vote request, and the follower's last entry that may match in a rejection.
	Position Position
	// ShutdownPosition is the sender's shutdown record.
	ShutdownPosition Position
	// CommitIndex is the sender's commit index, in an append or its response.
	CommitIndex Index
	// ReadRound is the leader's latest read round. A response echoes the highest one.
	ReadRound uint64
	// Digest, in a MessageReadProbeResponse, covers the followed leaderships.
	Digest uint64
	// RewindCount is how often the leader has reset its cursor in this session. A
	// rejection echoes it, so all rejections of one pipeline cause a single rewind.
	RewindCount uint64
	// AcceptedIndex, in a response, is the end of the prefix that matches the
	// leader's log. MatchIndex is the end of the durable part of that prefix.
	AcceptedIndex, MatchIndex Index

	Entries []Entry
	// Sources is CatchUp.Sources.
	Sources []identity.Member
}

// maxCounter bounds the terms and indexes of valid input, so that no arithmetic on them overflows.
const maxCounter = 1 << 62

// isWellFormed reports whether a correct replica could have sent m.
func (m *Message) isWellFormed() bool {
	switch {
	case m.Kind < MessageAppend || m.Kind > MessageVoteResponse,
		m.From.IsZero() || m.From.ReplicaID == m.To.ReplicaID || m.FromBootID == 0,
		m.Term > maxCounter || m.Position.Index > maxCounter || m.Position.Term > m.Term,
		m.Kind.isAppend() && m.Position.Index == 0,
		m.MatchIndex > m.AcceptedIndex:
		return false
	}
	previous := m.Position
	for index := range m.Entries {
		entry := &m.Entries[index]
		if entry.Index != previous.Index+1 || entry.Term < previous.Term || entry.Term > m.Term || entry.validate() != nil {
			return false
		}
		previous = entry.getPosition()
	}
	return true
}

// newMessage returns a message from this replica to one process of another.
func (r *localState) newMessage(kind MessageKind, to identity.Member, toBootID identity.BootID, sessionID identity.SessionID) Message {
	return Message{
		GroupID:          r.config.GroupID,
		From:             r.config.Self,
		To:               to,
		FromBootID:       r.config.BootID,
		ToBootID:         toBootID,
		SessionID:        sessionID,
		Term:             r.hardState.Term,
		Kind:             kind,
		IsRecovering:     r.hardState.IsRecovering,
		ShutdownPosition: r.hardState.ShutdownPosition,
	}
}

func (r *localState) newResponse(kind MessageKind, request *Message, isRejected bool) Message {
	response := r.newMessage(kind, request.From, request.FromBootID, request.SessionID)
	response.IsRejected = isRejected
	return response
}
