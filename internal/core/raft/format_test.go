package raft

import (
	"fmt"
	"strings"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func formatNode(nodeID identity.NodeID) string { return string(rune('A' + nodeID - 1)) }

// formatMember returns the node's letter and the ReplicaID, such as C3.
func formatMember(member identity.Member) string {
	return fmt.Sprintf("%s%d", formatNode(member.NodeID), member.ReplicaID)
}

var messageKindNames = map[MessageKind]string{
	MessageAppend: "Append", MessageCatchUp: "CatchUp", MessageTimeoutNow: "TimeoutNow",
	MessageAppendResponse: "AppendResponse", MessagePreVote: "PreVote", MessagePreVoteResponse: "PreVoteResponse",
	MessageVote: "Vote", MessageVoteResponse: "VoteResponse",
}

var (
	roleNames    = map[Role]string{RoleFollower: "follower", RolePreCandidate: "pre-candidate", RoleCandidate: "candidate", RoleLeader: "leader"}
	outcomeNames = map[MoveOutcome]string{MoveOpen: "open", MoveCompleted: "completed", MoveAborted: "aborted"}
)

// formatIf returns the empty string unless isShown.
func formatIf(isShown bool, format string, arguments ...any) string {
	if !isShown {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

func formatPosition(position Position) string {
	return fmt.Sprintf("%d@%d", position.Index, position.Term)
}

func formatMembers(members []identity.Member) string {
	var names []string
	for _, member := range members {
		names = append(names, formatMember(member))
	}
	return "(" + strings.Join(names, " ") + ")"
}

func formatConfiguration(c Configuration) string {
	return "voters=" + formatMembers(c.Voters) +
		formatIf(c.IsJoint(), " outgoing=%s", formatMembers(c.OutgoingVoters)) +
		formatIf(len(c.Learners) > 0, " learners=%s", formatMembers(c.Learners)) +
		formatIf(c.MoveVersion > 0, " move=%d:%s", c.MoveVersion, outcomeNames[c.MoveOutcome])
}

// formattedEntry defers formatting, which most simulated events never need.
type formattedEntry Entry

func (e formattedEntry) String() string {
	content := string(e.Data)
	if e.Kind == EntryNoOp || e.Kind == EntryRecovery {
		content = "no-op"
	} else if configuration, err := decodeConfiguration(e.Data); err == nil {
		content = formatConfiguration(configuration)
	}
	return formatPosition(Position{Index: e.Index, Term: e.Term}) + " " + content
}

func formatMessage(m *Message) string {
	return fmt.Sprintf("%s->%s %s term=%d", formatMember(m.From), formatMember(m.To), messageKindNames[m.Kind], m.Term) +
		formatIf(m.Position.Index > 0, " position=%s", formatPosition(m.Position)) +
		formatIf(len(m.Entries) > 0, " entry_count=%d", len(m.Entries)) +
		formatIf(m.AcceptedIndex > 0, " accepted=%d match=%d", m.AcceptedIndex, m.MatchIndex) +
		formatIf(m.CommitIndex > 0, " commit=%d", m.CommitIndex) +
		formatIf(len(m.Sources) > 0, " sources=%s", formatMembers(m.Sources)) +
		formatIf(m.IsUrgent, " urgent") + formatIf(m.IsRejected, " rejected") +
		formatIf(m.IsRecovering, " recovering") + formatIf(m.EndsRecovery, " ends_recovery") + "\n"
}

func formatFollower(f FollowerStatus) string {
	return fmt.Sprintf("%s: match=%d", formatMember(f.Member), f.MatchIndex) +
		formatIf(!f.IsVoter, " learner") + formatIf(f.IsHealthy, " healthy") + formatIf(f.IsCatchingUp, " catching_up") +
		formatIf(f.CatchUpMissCount > 0, " miss_count=%d", f.CatchUpMissCount) + "\n"
}

// String returns one line for each running replica.
func (c *cluster) String() string {
	var text strings.Builder
	for _, n := range c.listRunningReplicas() {
		g := n.group
		fmt.Fprintf(&text, "%s: %s term=%d last=%s commit=%d %s%s%s\n", formatMember(n.member), roleNames[g.GetRole()], g.GetTerm(),
			formatPosition(g.log.getLastPosition()), g.GetCommitIndex(), formatConfiguration(g.GetConfiguration()),
			formatIf(g.IsRecovering(), " recovering"),
			formatIf(g.hardState.ShutdownPosition.Index > 0, " shutdown=%s", formatPosition(g.hardState.ShutdownPosition)))
	}
	return text.String()
}
