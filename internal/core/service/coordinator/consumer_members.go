package coordinator

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

// This file applies commands to group.Consumers, and answers requests from it. A group keeps that type until a classic
// member joins it while it is empty. consumer_monitor.go has the part of the shard's leader.

// errClassicRebalance makes a member of the consumer protocol repeat its join.
var errClassicRebalance = fmt.Errorf("the classic members are in a rebalance: %w", ErrPending)

// consumerUpdate is a change of group.Consumers that the leader of the shard decides. It is ignored in another term.
// Exactly one of Target, Evictions and Converted is set. It needs version.ConsumerProtocol.
type consumerUpdate struct {
	Group string `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
	// UserName and UserCount are those of Request.
	UserName  string `cbor:"3,keyasint,omitempty"`
	UserCount int    `cbor:"4,keyasint,omitempty"`

	Target    *consumergroup.Target    `cbor:"5,keyasint,omitzero"`
	Evictions []consumergroup.Eviction `cbor:"6,keyasint,omitempty"`
	// Converted replaces the classic members of the stable generation Converted.TargetEpoch.
	Converted *consumergroup.Group `cbor:"7,keyasint,omitzero"`
}

func (g *group) hasConsumers() bool { return g.Consumers.CountMembers() > 0 }

func (g *group) countMembers() int { return len(g.Members) + g.Consumers.CountMembers() }

// getConsumers returns g.Consumers, or what a group without one would start with.
func (g *group) getConsumers() *consumergroup.Group {
	if g.Consumers == nil {
		return &consumergroup.Group{Epoch: g.Generation, TargetEpoch: g.Generation}
	}
	return g.Consumers
}

func (m *Machine) changeConsumers(r *Request, unixMillis int64, change func(*consumergroup.Group, int) error) error {
	return m.changeMembership(r.Group, unixMillis, m.getReservedBytes(r), m.limitToShare(r, func(g *group, freeBytes int) error {
		if len(g.Members) > 0 {
			return errClassicRebalance
		}
		consumers := g.getConsumers()
		freeBytes -= consumers.GetSizeBytes() - g.Consumers.GetSizeBytes() + len(ConsumerProtocolType) - len(g.ProtocolType)
		err := change(consumers, max(freeBytes, 0))
		if err == nil {
			g.Consumers, g.Generation, g.ProtocolType = consumers, consumers.Epoch, ConsumerProtocolType
		}
		return err
	}))
}

// applyConsumerRequest executes a ConsumerHeartbeat, or a Join or Leave of a group that has consumers.
func (m *Machine) applyConsumerRequest(r *Request, unixMillis int64) error {
	sender := consumergroup.Sender(r.Sender)
	return m.changeConsumers(r, unixMillis, func(consumers *consumergroup.Group, freeBytes int) error {
		if r.ConsumerHeartbeat != nil {
			return consumers.ApplyHeartbeat(sender, &r.ConsumerHeartbeat.Heartbeat, freeBytes)
		}
		if r.Leave != nil {
			return consumers.RemoveMember(sender)
		}
		join, isValid := newClassicJoin(&r.Join.Member, r.Join.Member.Protocols[0])
		if !isValid || r.Join.ProtocolType != ConsumerProtocolType {
			return fmt.Errorf("%w: a group of the consumer protocol needs the protocol type %q and a subscription", ErrInconsistentProtocol, ConsumerProtocolType)
		}
		join.IsNew, join.Subscription.UserName = r.Join.IsNew, r.UserName
		return consumers.ApplyClassicJoin(sender, join, freeBytes)
	})
}

func (m *Machine) applyConsumerUpdate(term uint64, u *consumerUpdate, unixMillis int64) error {
	r := &Request{Group: u.Group, UserName: u.UserName, UserCount: u.UserCount}
	switch g, _ := m.getGroup(u.Group); {
	case u.Term != term:
		return errTermEnded
	case u.Converted != nil:
		return m.changeMembership(u.Group, unixMillis, 0, m.limitToShare(r, func(g *group, freeBytes int) error { return g.applyConversion(u.Converted, freeBytes) }))
	case !g.hasConsumers():
		return fmt.Errorf("the group has lost its members: %w", errcode.ErrUnavailable)
	}
	return m.changeConsumers(r, unixMillis, func(consumers *consumergroup.Group, freeBytes int) error {
		if u.Target != nil {
			return consumers.ApplyTarget(u.Target, freeBytes)
		}
		consumers.EvictMembers(u.Evictions)
		return nil
	})
}

// readConsumerResult answers a ConsumerHeartbeat, or a Heartbeat, Join or Sync of a group that has consumers.
func (g *group) readConsumerResult(r *Request) (response Response, err error) {
	consumers, sender := g.getConsumers(), consumergroup.Sender(r.Sender)
	if r.ConsumerHeartbeat != nil {
		response.Heartbeat, err = consumers.ReadResult(sender, &r.ConsumerHeartbeat.Heartbeat)
		return response, err
	}
	if joined := consumers.FindMember(sender.MemberID); r.Join != nil && joined != nil {
		sender.Generation = joined.Epoch
	}
	m, err := consumers.FindClassicMember(sender)
	switch {
	case err != nil:
		return Response{}, err
	case r.Heartbeat != nil && consumers.MustRejoin(m):
		return Response{}, ErrRebalanceInProgress
	case r.Heartbeat != nil:
		return Response{}, nil
	case r.Sync != nil:
		response.Assignment = encodeAssignment(consumers, m)
	}
	response.Group = Summary{Name: g.Name, State: StateStable, Generation: m.Epoch, ProtocolType: g.ProtocolType, Protocol: m.Client.ClassicProtocol}
	return response, nil
}

func (g *group) summarizeConsumers() Summary {
	summary := Summary{
		Name: g.Name, State: StateStable, Generation: g.Generation, ProtocolType: g.ProtocolType, Protocol: g.Consumers.Plan.Assignor,
		MemberCount: len(g.Consumers.Members), HasConsumerProtocol: true,
	}
	switch {
	case summary.MemberCount == 0:
		summary.State = StateEmpty
	case g.Consumers.Epoch != g.Consumers.TargetEpoch:
		summary.State = StateAssigning
	case !g.Consumers.IsReconciled():
		summary.State = StateReconciling
	}
	return summary
}

// describeConsumers uses the formats of the classic protocol, which every tool can read.
func (g *group) describeConsumers() []MemberDescription {
	descriptions := make([]MemberDescription, len(g.Consumers.Members))
	for index := range descriptions {
		m := &g.Consumers.Members[index]
		descriptions[index] = MemberDescription{
			ID: m.ID, InstanceID: m.InstanceID, ClientID: m.Client.ID, ClientHost: m.Client.Host, Epoch: m.Epoch,
			Metadata: encodeSubscription(g.Consumers.ListTopicNames(m)), Assignment: encodeAssignment(g.Consumers, m),
		}
	}
	return descriptions
}

// checkConsumerCommit is checkCommitter for a group that has consumers.
func (g *group) checkConsumerCommit(sender Sender, offsets []Offset) error {
	return g.Consumers.CheckCommit(consumergroup.Sender(sender), (&Request{CommitOffsets: &CommitOffsets{Offsets: offsets}}).listPartitionIDs())
}

// applyConversion also compares the members, because a static one restarts within a generation.
func (g *group) applyConversion(converted *consumergroup.Group, freeBytes int) error {
	if g.State != StateStable || g.Generation != converted.TargetEpoch ||
		!slices.EqualFunc(g.Members, converted.Members, func(m member, c consumergroup.Member) bool { return m.ID == c.ID }) {
		return errClassicRebalance
	}
	if err := converted.Restore(); err != nil {
		return err
	}
	if err := checkSize("group", converted.GetSizeBytes()-g.memberBytes, freeBytes); err != nil {
		return err
	}
	g.Consumers, g.Generation = converted, converted.Epoch
	g.State, g.Members, g.memberBytes, g.Protocol, g.LeaderID = StateEmpty, nil, 0, "", ""
	return nil
}
