package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The functions of this file change nothing if they return an error. freeBytes is how
// much the group may grow.

func (g *group) applyJoin(sender Sender, join *Join, freeBytes int) error {
	current, err := g.identifyMember(sender)
	if err != nil {
		if !join.IsNew || g.findMember(sender.MemberID) != nil {
			return err
		}
		current = g.findInstance(sender.InstanceID)
	}
	joined := member{ID: sender.MemberID, InstanceID: sender.InstanceID, Settings: join.Member}
	var previous member // zero for a member that replaces none
	if current != nil {
		previous = *current
		joined.InstanceID, joined.Assignment = previous.InstanceID, previous.Assignment
		freeBytes += previous.getSizeBytes()
	} else if len(g.Members) >= MaxMemberCount {
		return fmt.Errorf("%w: the group has %d members", ErrLimitExceeded, len(g.Members))
	}
	sizeBytes := joined.getSizeBytes() + len(join.ProtocolType) - len(g.ProtocolType)
	if err := cmp.Or(g.checkProtocols(join, previous.ID), checkSize("member", sizeBytes, freeBytes)); err != nil {
		return err
	}

	if current != nil && previous.ID != joined.ID {
		g.removeMembers(func(m member) bool { return m.ID == previous.ID })
	}
	if g.LeaderID == previous.ID {
		g.LeaderID = joined.ID
	}
	g.ProtocolType, g.Consumers = join.ProtocolType, nil
	g.putMember(joined)
	if current == nil || !g.keepsGeneration(&previous, &joined) {
		g.startRebalance()
		g.findMember(joined.ID).HasJoined = true
		g.finishJoinIfComplete()
	}
	return nil
}

// keepsGeneration reports whether the current generation remains valid after joined
// has taken the place of previous.
func (g *group) keepsGeneration(previous, joined *member) bool {
	if previous.ID != joined.ID {
		// A static member has restarted. In StateSyncing, the assignment would name its old ID.
		return g.State == StateStable && g.selectProtocol() == g.Protocol
	}
	if g.State == StateJoining || !previous.hasProtocols(joined.Settings.Protocols) {
		return false
	}
	// A leader also joins to replace the assignment. For consumers, its Sync shows whether it does.
	return g.State == StateSyncing || joined.ID != g.LeaderID || g.ProtocolType == ConsumerProtocolType
}

// hasPendingJoin reports whether join repeats one that waits for the other members.
func (g *group) hasPendingJoin(sender Sender, join *Join) bool {
	m, err := g.identifyMember(sender)
	return err == nil && m.HasJoined && m.hasProtocols(join.Member.Protocols)
}

// checkProtocols returns nil if join shares a protocol with all members but replacedID.
func (g *group) checkProtocols(join *Join, replacedID string) error {
	hasOthers := slices.ContainsFunc(g.Members, func(m member) bool { return m.ID != replacedID })
	if join.ProtocolType == "" || len(join.ProtocolType) > MaxNameBytes || hasOthers && join.ProtocolType != g.ProtocolType {
		return fmt.Errorf("%w: protocol type %.40q in a group of type %q", ErrInconsistentProtocol, join.ProtocolType, g.ProtocolType)
	}
	if !slices.ContainsFunc(join.Member.Protocols, func(protocol Protocol) bool { return g.isSupported(protocol.Name, replacedID) }) {
		return fmt.Errorf("%w: no protocol is common to all members", ErrInconsistentProtocol)
	}
	return nil
}

// isSupported reports whether all members but ignoredID support a protocol.
func (g *group) isSupported(protocolName, ignoredID string) bool {
	for index := range g.Members {
		if m := &g.Members[index]; m.ID != ignoredID && m.findProtocol(protocolName) < 0 {
			return false
		}
	}
	return true
}

// selectProtocol returns the common protocol that most members prefer.
func (g *group) selectProtocol() (selected string) {
	voteCounts := map[string]int{}
	for _, protocol := range g.Members[0].Settings.Protocols {
		if g.isSupported(protocol.Name, "") {
			voteCounts[protocol.Name] = 0
		}
	}
	for index := range g.Members {
		for _, protocol := range g.Members[index].Settings.Protocols {
			if voteCount, isCommon := voteCounts[protocol.Name]; isCommon {
				if voteCount >= voteCounts[selected] {
					selected = protocol.Name
				}
				voteCounts[protocol.Name]++
				break
			}
		}
	}
	return selected
}

func (g *group) startRebalance() {
	if g.State != StateJoining {
		g.State, g.IsForming = StateJoining, g.State == StateEmpty
	}
}

func (g *group) finishJoinIfComplete() {
	if len(g.Members) == 0 || !g.IsForming && !slices.ContainsFunc(g.Members, func(m member) bool { return !m.HasJoined }) {
		g.finishJoin()
	}
}

// finishJoin starts the next generation. A static member that has not joined stays
// until its session ends, but cannot lead, so the group waits if it has no other.
func (g *group) finishJoin() {
	g.removeMembers(func(m member) bool { return !m.HasJoined && m.InstanceID == "" })
	switch firstIndex := slices.IndexFunc(g.Members, func(m member) bool { return m.HasJoined }); {
	case len(g.Members) == 0:
		g.State, g.Protocol, g.LeaderID = StateEmpty, "", ""
	case firstIndex < 0:
		return
	default:
		if leader := g.findMember(g.LeaderID); leader == nil || !leader.HasJoined {
			g.LeaderID = g.Members[firstIndex].ID
		}
		g.State, g.Protocol = StateSyncing, g.selectProtocol()
	}
	g.Generation, g.IsForming = g.Generation%math.MaxInt32+1, false
	for index := range g.Members {
		g.Members[index].HasJoined = false
	}
}

// checkSync returns nil if sync belongs to the current generation, and that has started.
func (g *group) checkSync(sender Sender, sync *Sync) error {
	if err := g.checkHeartbeat(sender); err != nil {
		return err
	}
	if cmp.Or(sync.ProtocolType, g.ProtocolType) != g.ProtocolType || cmp.Or(sync.Protocol, g.Protocol) != g.Protocol {
		return fmt.Errorf("%w: the generation uses protocol %q of type %q", ErrInconsistentProtocol, g.Protocol, g.ProtocolType)
	}
	return nil
}

// applySync stores the first assignment that the leader sends in a generation.
func (g *group) applySync(sender Sender, sync *Sync, freeBytes int) error {
	if err := g.checkSync(sender, sync); err != nil || g.State != StateSyncing || sender.MemberID != g.LeaderID {
		return err
	}
	assignments := make([][]byte, len(g.Members))
	for _, assignment := range sync.Assignments {
		if index, isFound := g.searchMembers(assignment.MemberID); isFound {
			assignments[index] = assignment.Data
		}
	}
	addedBytes := 0
	for index, assignment := range assignments {
		addedBytes += len(assignment) - len(g.Members[index].Assignment)
	}
	if err := checkSize("assignment", addedBytes, freeBytes); err != nil {
		return err
	}
	for index, assignment := range assignments {
		g.Members[index].Assignment = assignment
	}
	g.State = StateStable
	g.memberBytes += addedBytes
	return nil
}

func (g *group) applyLeave(sender Sender) error {
	if static := g.findInstance(sender.InstanceID); static != nil && sender.MemberID == "" {
		sender.MemberID = static.ID
	}
	if _, err := g.identifyMember(sender); err != nil {
		return err
	}
	g.evictMembers([]string{sender.MemberID})
	return nil
}

func (g *group) evictMembers(sortedIDs []string) {
	isEvicted := func(m member) bool {
		_, isListed := slices.BinarySearch(sortedIDs, m.ID)
		return isListed
	}
	if g.removeMembers(isEvicted) {
		g.startRebalance()
		g.finishJoinIfComplete()
	}
}

// transition is a step of the protocol that the leader of the shard decides, from what
// is not replicated. It is ignored unless term, generation and state are those that the
// leader saw.
type transition struct {
	Group      string `cbor:"1,keyasint"`
	Term       uint64 `cbor:"2,keyasint"`
	Generation int32  `cbor:"3,keyasint"`
	State      State  `cbor:"4,keyasint"`
	// EvictedIDs is the sorted members to remove. If it is empty, State ends instead.
	EvictedIDs []string `cbor:"5,keyasint,omitempty"`
}

func (g *group) applyTransition(term uint64, t *transition) error {
	switch {
	case t.Term != term || t.Generation != g.Generation || t.State != g.State || g.State == StateEmpty:
		return fmt.Errorf("%w: the transition is for %s of generation %d in term %d", ErrRebalanceInProgress, t.State, t.Generation, t.Term)
	case len(t.EvictedIDs) > 0:
		g.evictMembers(t.EvictedIDs)
	case g.State == StateJoining:
		g.finishJoin()
	case g.State == StateSyncing:
		g.evictMembers([]string{g.LeaderID})
	default:
		g.startRebalance()
	}
	return nil
}
