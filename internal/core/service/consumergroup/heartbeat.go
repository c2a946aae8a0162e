package consumergroup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// The epochs with a special meaning in a heartbeat.
const (
	// JoinEpoch states that the sender owns no partition.
	JoinEpoch  = 0
	LeaveEpoch = -1
	// StaticLeaveEpoch keeps the partitions for the next member with the same instance ID.
	StaticLeaveEpoch = -2
)

// Heartbeat is what a member reports. The empty fields of Client and Subscription are unchanged, unless a flag says otherwise.
type Heartbeat struct {
	Client       Client       `cbor:"1,keyasint,omitzero"`
	Subscription Subscription `cbor:"2,keyasint,omitzero"`
	HasTopics    bool         `cbor:"3,keyasint,omitempty"`
	HasPattern   bool         `cbor:"4,keyasint,omitempty"`
	HasOwned     bool         `cbor:"5,keyasint,omitempty"`
	Owned        []OwnedTopic `cbor:"6,keyasint,omitempty"`
}

// OwnedTopic has the partitions of one topic that a client consumes.
type OwnedTopic struct {
	_       struct{} `cbor:",toarray"`
	TopicID identity.Token
	Indexes []int32
}

// Validate checks what does not depend on the state of the group, except the syntax of the pattern.
func (h *Heartbeat) Validate(sender Sender) error {
	ownedCount := len(h.Owned)
	for _, topic := range h.Owned {
		ownedCount += len(topic.Indexes)
	}
	var problem string
	switch isJoin := sender.Generation == JoinEpoch; {
	case h.Subscription.Assignor != "" && assignors[h.Subscription.Assignor] == nil:
		return fmt.Errorf("%w %.40q: expected %s or %s", ErrUnknownAssignor, h.Subscription.Assignor, AssignorUniform, AssignorRange)
	case ownedCount > maxOwnedCount:
		return fmt.Errorf("%w: the member reports %d topics and partitions: the limit is %d", ErrLimitExceeded, ownedCount, maxOwnedCount)
	case sender.MemberID == "":
		problem = "the member ID is empty"
	case sender.Generation < StaticLeaveEpoch:
		problem = fmt.Sprintf("the member epoch is %d", sender.Generation)
	case isJoin && (h.Client.RebalanceTimeout <= 0 || h.Client.SessionTimeout <= 0):
		problem = "a join needs a positive rebalance timeout"
	case isJoin && !h.HasTopics && !h.HasPattern:
		problem = "a join needs topic names or a regular expression"
	case isJoin && ownedCount > len(h.Owned):
		problem = "a join must report no partition"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", errcode.ErrInvalidArgument, problem)
}

// collectOwned returns nil if h does not report the partitions.
func (h *Heartbeat) collectOwned() map[partitionKey]bool {
	if !h.HasOwned {
		return nil
	}
	owned := map[partitionKey]bool{}
	for _, topic := range h.Owned {
		for _, index := range topic.Indexes {
			owned[partitionKey{topic.TopicID, index}] = true
		}
	}
	return owned
}

func (h *Heartbeat) updateSettings(m *Member) {
	reported, client, subscription := &h.Client, &m.Client, &m.Subscription
	*client = Client{
		ID: cmp.Or(reported.ID, client.ID), Host: cmp.Or(reported.Host, client.Host), RackID: cmp.Or(reported.RackID, client.RackID),
		SessionTimeout: cmp.Or(reported.SessionTimeout, client.SessionTimeout), RebalanceTimeout: cmp.Or(reported.RebalanceTimeout, client.RebalanceTimeout),
		ClassicProtocol: reported.ClassicProtocol,
	}
	subscription.Assignor = cmp.Or(h.Subscription.Assignor, subscription.Assignor)
	if h.HasTopics {
		subscription.Topics, subscription.UserName = slices.Compact(slices.Sorted(slices.Values(h.Subscription.Topics))), h.Subscription.UserName
	}
	if h.HasPattern {
		subscription.Pattern, subscription.UserName = h.Subscription.Pattern, h.Subscription.UserName
	}
}

// change replaces previous, which is nil for a new member, with next, which is nil for a removal.
type change struct{ previous, next *Member }

func (c change) hasEffect() bool {
	return c.previous == nil || c.next == nil || c.previous.ID != c.next.ID || c.previous.Epoch != c.next.Epoch || c.previous.HasLeft != c.next.HasLeft ||
		c.previous.Client != c.next.Client || !c.previous.Subscription.isEqual(&c.next.Subscription)
}

// NeedsCommand reports whether ApplyHeartbeat would change g, or returns its error.
func (g *Group) NeedsCommand(sender Sender, h *Heartbeat) (bool, error) {
	planned, err := g.planHeartbeat(sender, h)
	return err == nil && planned.hasEffect(), err
}

// ApplyHeartbeat executes a valid heartbeat. g may grow by freeBytes.
func (g *Group) ApplyHeartbeat(sender Sender, h *Heartbeat, freeBytes int) error {
	planned, err := g.planHeartbeat(sender, h)
	if err != nil {
		return err
	}
	return g.applyChange(planned, freeBytes)
}

func (g *Group) planHeartbeat(sender Sender, h *Heartbeat) (change, error) {
	if sender.Generation == JoinEpoch {
		return g.planJoin(sender, h, map[partitionKey]bool{})
	}
	m, err := g.IdentifyMember(sender)
	if err != nil {
		return change{}, err
	}
	next := new(*m)
	switch epoch := sender.Generation; {
	case epoch == LeaveEpoch, epoch == StaticLeaveEpoch && m.InstanceID == "":
		next = nil
	case epoch == StaticLeaveEpoch:
		next.HasLeft = true
		next.releaseUntargeted()
	case m.HasLeft || m.IsClassic() || epoch != m.Epoch && epoch != m.PreviousEpoch:
		return change{}, fmt.Errorf("%w: expected %d, actual %d", ErrFencedEpoch, m.Epoch, epoch)
	case epoch == m.Epoch:
		h.updateSettings(next)
		g.reconcileMember(next, h.collectOwned(), false)
	default: // its partitions precede the response that it has missed
		h.updateSettings(next)
	}
	return change{m, next}, nil
}

// planJoin continues the member with the sender's ID or instance ID, if there is one. owned is all that the client consumes.
func (g *Group) planJoin(sender Sender, h *Heartbeat, owned map[partitionKey]bool) (change, error) {
	previous := g.FindMember(sender.MemberID)
	if previous == nil {
		previous = g.findInstance(sender.InstanceID)
	}
	next := &Member{ID: sender.MemberID, InstanceID: sender.InstanceID, Epoch: g.Epoch + 1}
	h.updateSettings(next)
	switch {
	case previous == nil && len(g.Members) >= MaxMemberCount:
		return change{}, fmt.Errorf("%w: the group has %d members", ErrLimitExceeded, len(g.Members))
	case previous == nil:
		return change{nil, next}, nil
	case sender.InstanceID != "" && sender.InstanceID != previous.InstanceID:
		return change{}, fmt.Errorf("%w: member %q has the instance ID %q", errcode.ErrInvalidArgument, previous.ID, previous.InstanceID)
	case previous.ID != next.ID && !previous.HasLeft && !previous.IsClassic() && !next.IsClassic(): // the classic protocol has no static leave
		return change{}, fmt.Errorf("%w: %q belongs to member %q", ErrUnreleasedInstance, sender.InstanceID, previous.ID)
	}
	next.InstanceID, next.Epoch, next.PreviousEpoch = previous.InstanceID, previous.Epoch, previous.PreviousEpoch
	next.Target, next.Assigned, next.Revoking = previous.Target, previous.Assigned, previous.Revoking
	g.reconcileMember(next, owned, true)
	return change{previous, next}, nil
}

// reconcileMember moves the assignment of m one step toward its target. owned is nil if the client has not reported its partitions.
// Unless isFinal is set, the client may still be about to consume others of its assignment.
func (g *Group) reconcileMember(m *Member, owned map[partitionKey]bool, isFinal bool) {
	isOwned := func(p Partition) bool { return owned == nil || owned[p.getKey()] }
	if m.IsReconciled() || slices.ContainsFunc(m.Revoking, isOwned) {
		return
	}
	kept, revoked := splitPartitions(m.Assigned, m.Target)
	isChanged, epoch := len(m.Revoking)+len(revoked) > 0, max(m.Epoch+1, g.TargetEpoch)
	if isFinal {
		revoked = slices.DeleteFunc(revoked, func(p Partition) bool { return !isOwned(p) })
	}
	for index := 0; index < len(m.Target) && len(revoked) == 0; index++ {
		p := m.Target[index]
		if _, hasOwner := g.owned[p.getKey()]; !hasOwner || containsPartition(m.Revoking, p) {
			p.Epoch = epoch
			kept, isChanged = append(kept, p), true
		}
	}
	if isChanged {
		m.Assigned, m.Revoking, m.PreviousEpoch, m.Epoch = SortPartitions(kept), revoked, m.Epoch, epoch
	}
}

// releaseUntargeted is for a member without a client.
func (m *Member) releaseUntargeted() {
	m.Assigned, _ = splitPartitions(m.Assigned, m.Target)
	m.Revoking = nil
}

func (g *Group) applyChange(c change, freeBytes int) error {
	if c.next == nil {
		g.removeMember(c.previous)
		return nil
	}
	changesTargets := c.previous == nil || !c.previous.Subscription.isEqual(&c.next.Subscription)
	if changesTargets && c.next.Subscription.Pattern != "" && g.countPatternsWith(c.next) > maxPatternCount {
		return fmt.Errorf("%w: the members have %d regular expressions", ErrLimitExceeded, maxPatternCount)
	}
	if err := checkGrowth("member", c.next.getSizeBytes()-c.previous.getSizeBytes(), freeBytes); err != nil {
		return err
	}
	if c.previous != nil && c.previous.ID != c.next.ID {
		g.deleteMember(c.previous)
	}
	if g.putMember(*c.next); changesTargets {
		g.Epoch++
	}
	return nil
}

func (g *Group) countPatternsWith(changed *Member) int {
	patterns := map[string]bool{changed.Subscription.Pattern: true}
	for index := range g.Members {
		if m := &g.Members[index]; m.ID != changed.ID && m.Subscription.Pattern != "" {
			patterns[m.Subscription.Pattern] = true
		}
	}
	return len(patterns)
}

// Result answers a heartbeat.
type Result struct {
	Epoch int32 `cbor:"1,keyasint,omitempty"`
	// HasAssignment is false if the client already has Assigned, which is then omitted.
	HasAssignment bool        `cbor:"2,keyasint,omitempty"`
	Assigned      []Partition `cbor:"3,keyasint,omitempty"`
	// IsWaiting means that the member lacks a target or a part of it.
	IsWaiting bool `cbor:"4,keyasint,omitempty"`
}

// GetSizeBytes estimates the memory of r.
func (r *Result) GetSizeBytes() int { return partitionBytes * len(r.Assigned) }

// ReadResult returns the answer to a heartbeat that is applied, or that needs no command.
func (g *Group) ReadResult(sender Sender, h *Heartbeat) (Result, error) {
	if sender.Generation < JoinEpoch {
		return Result{Epoch: sender.Generation}, nil
	}
	m, err := g.IdentifyMember(sender)
	if err != nil {
		return Result{}, err
	}
	result := Result{Epoch: m.Epoch, IsWaiting: g.Epoch != g.TargetEpoch && len(m.Target) == 0 || !m.IsReconciled()}
	if sender.Generation != m.Epoch || h.HasOwned && (h.HasTopics || h.HasPattern) { // a client sends all fields after an error
		result.HasAssignment, result.Assigned = true, m.Assigned
	}
	return result, nil
}
