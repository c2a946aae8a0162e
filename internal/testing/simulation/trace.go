package simulation

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// traceHashMultiplier is the 64-bit FNV prime.
const traceHashMultiplier = 1099511628211

// replicaRecord is what the simulation knows about one ReplicaID, across restarts.
type replicaRecord struct {
	member  identity.Member
	history *history
	replicaRun

	commitments commitments
	// lostStates has what the disk held before each loss from which the replica has yet to recover.
	lostStates []raft.State
	damages    []damage
	// copyStates has what both disks of a copyPair held at its end. The remaining one counts
	// as an old disk until it has applied copyEndIndex.
	copyStates   []raft.State
	copyEndIndex raft.Index
	// verifiedIndex is the last durable checkpoint whose files were read back, up to verifiedOffset.
	verifiedIndex  raft.Index
	verifiedOffset int64
}

// replicaRun is the part of a replicaRecord that belongs to the replica's latest process.
type replicaRun struct {
	process                 *process
	group                   *raft.Group
	appliedIndex, lastIndex raft.Index
	// sessionIDs has the session of the last append to each follower.
	sessionIDs map[identity.ReplicaID]identity.SessionID
}

// handleOutput passes one output of a replica through the checks, before it takes effect.
func (s *simulation) handleOutput(p *process, trace replica.Trace) {
	r, output := s.selectRecord(p.machine, trace.Self.ReplicaID), trace.Output
	if r == nil {
		r = &replicaRecord{member: trace.Self, history: s.findOrAddHistory(trace.GroupID)}
		s.replicas[trace.Self.ReplicaID], s.hosts[trace.Self.NodeID] = r, p.machine
	}
	if r.group != trace.Group {
		s.handleReplicaStart(r, p, trace)
	}
	if output.Write.Sequence != 0 {
		s.handleWrite(r, trace)
	}
	if r.group.GetRole() == raft.RoleLeader && r.history.leaders[r.group.GetTerm()] != r.group {
		s.logger.Info("elected", "group", trace.GroupID, "member", r.member, "term", r.group.GetTerm())
		s.checkElectionQuorum(r)
		s.checkNewLeader(r)
		s.triggerFault(p)
	}
	for index := range output.Messages {
		s.handleSentMessage(r, &output.Messages[index])
	}
	previousIndex := r.history.getLastIndex()
	for _, entry := range output.Committed {
		s.checkAppliedEntry(r, entry)
	}
	for index := previousIndex + 1; index <= r.history.getLastIndex(); index++ {
		s.checkEntryIsDurable(r.history, index)
	}
	if len(r.lostStates) > 0 && !r.group.IsRecovering() {
		s.addCount(countRecovery)
		r.lostStates = nil
	}
	r.lastIndex = r.group.GetLastIndex()
	s.extendTraceHash(uint64(s.getTime()), uint64(r.member.ReplicaID), uint64(r.lastIndex), uint64(r.appliedIndex))
}

func (s *simulation) handleReplicaStart(r *replicaRecord, p *process, trace replica.Trace) {
	r.checkReplicaIdentity(trace)
	r.replicaRun = replicaRun{
		process:      p,
		group:        trace.Group,
		appliedIndex: trace.Group.GetCommitIndex() - raft.Index(len(trace.Output.Committed)),
		lastIndex:    trace.Group.GetLastIndex(),
		sessionIDs:   map[identity.ReplicaID]identity.SessionID{},
	}
	if r.appliedIndex > 0 {
		r.checkMachineState(r.appliedIndex, trace.Machine.TakeSnapshot().State())
	}
	if configuration := r.group.GetConfiguration(); s.view != nil && hasSmallHalf(configuration) && s.view.IsConfigurationObsolete(trace.GroupID, configuration) {
		s.addCount(countObsoleteStart)
	}
	s.checkRestartedReplica(r)
}

func (s *simulation) handleWrite(r *replicaRecord, trace replica.Trace) {
	s.lastActivityAt = s.getTime()
	write := &trace.Output.Write
	if checkpoint := write.Checkpoint; checkpoint != nil {
		if r.history.getLastIndex() == 0 {
			r.history.recordInitialState(checkpoint, trace.Machine)
		}
		s.logger.Info("installed", "group", trace.GroupID, "member", r.member, "position", checkpoint.Position)
		r.checkCheckpoint(checkpoint, trace.Machine.TakeSnapshot().State())
		r.appliedIndex = checkpoint.Position.Index
		if r.lastIndex > 0 {
			s.addCount(countVoterInstallation)
		} else if r.appliedIndex > 1 {
			s.addCount(countInstallation)
		}
	}
	if len(write.Entries) > 0 && write.Entries[0].Index <= r.lastIndex {
		s.addCount(countTruncation)
	}
	hasConfiguration := slices.ContainsFunc(write.Entries, func(entry raft.Entry) bool { return entry.Kind == raft.EntryConfiguration })
	if hasConfiguration {
		r.checkProgressTable()
	}
	if hasConfiguration || write.HasHardState || write.Checkpoint != nil {
		s.triggerFault(r.process)
		r.considerSmallGroupBackup()
	}
}

func (s *simulation) handleSentMessage(r *replicaRecord, message *raft.Message) {
	s.lastActivityAt, r.process.bootID = s.getTime(), message.FromBootID
	s.extendTraceHash(uint64(message.To.ReplicaID), uint64(message.Kind), uint64(message.Term), uint64(message.Position.Index))
	switch {
	case message.Kind == raft.MessageAppend:
		r.sessionIDs[message.To.ReplicaID] = message.SessionID
	case message.Kind == raft.MessageVoteResponse && !message.IsRejected:
		r.recordVote(message)
		r.commitments.voteTerm = message.Term
	case message.Kind == raft.MessageAppendResponse && message.MatchIndex > 0:
		r.commitments.matchTerm, r.commitments.matchIndex = message.Term, message.MatchIndex
		if !message.IsRecovering {
			r.commitments.provenIndex = max(r.commitments.provenIndex, min(message.MatchIndex, message.CommitIndex))
		}
	}
}

func (s *simulation) extendTraceHash(values ...uint64) {
	for _, value := range values {
		s.traceHash = (s.traceHash ^ value) * traceHashMultiplier
	}
}

func hasSmallHalf(configuration raft.Configuration) bool {
	isSmall := func(voters []identity.Member) bool { return len(voters) > 0 && len(voters) <= maxSmallVoterCount }
	return isSmall(configuration.Voters) || isSmall(configuration.OutgoingVoters)
}
