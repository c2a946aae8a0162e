package consumergroup

import (
	"cmp"
	"fmt"
	"slices"
)

// A member of the classic protocol reports its partitions in a JoinGroup request, which is one step of its reconciliation,
// and learns its assignment from SyncGroup. Its epoch serves as its generation, and it never leads the group.

// NamedPartition is a partition as the classic protocol names it.
type NamedPartition struct {
	Topic     string
	Partition int32
}

// ClassicJoin is a JoinGroup request.
type ClassicJoin struct {
	// IsNew admits a member ID that the group does not have.
	IsNew bool
	// Client has a ClassicProtocol.
	Client       Client
	Subscription Subscription
	Owned        []NamedPartition
}

// ApplyClassicJoin is ApplyHeartbeat for a member of the classic protocol.
func (g *Group) ApplyClassicJoin(sender Sender, join *ClassicJoin, freeBytes int) error {
	if _, err := g.IdentifyMember(sender); err != nil && !join.IsNew {
		return err
	}
	topicIndexes := map[string]int{}
	for index := 0; len(join.Owned) > 0 && index < len(g.Plan.Topics); index++ {
		topicIndexes[g.Plan.Topics[index].Name] = index
	}
	owned := map[partitionKey]bool{}
	for _, p := range join.Owned {
		if index, isSubscribed := topicIndexes[p.Topic]; isSubscribed { // no member waits for another topic
			owned[partitionKey{g.Plan.Topics[index].ID, p.Partition}] = true
		}
	}
	planned, err := g.planJoin(sender, &Heartbeat{Client: join.Client, Subscription: join.Subscription, HasTopics: true}, owned)
	if err != nil {
		return err
	}
	return g.applyChange(planned, freeBytes)
}

// FindClassicMember returns the sender of a Heartbeat or SyncGroup request.
func (g *Group) FindClassicMember(sender Sender) (*Member, error) {
	switch m, err := g.IdentifyMember(sender); {
	case err != nil:
		return nil, err
	case !m.IsClassic():
		return nil, fmt.Errorf("%w %q: it uses the consumer protocol", ErrUnknownMember, m.ID)
	case sender.Generation != m.Epoch:
		return nil, fmt.Errorf("%w: expected %d, actual %d", ErrIllegalGeneration, m.Epoch, sender.Generation)
	default:
		return m, nil
	}
}

// MustRejoin reports whether a classic member can make progress by joining again.
func (g *Group) MustRejoin(m *Member) bool {
	next := *m
	g.reconcileMember(&next, nil, false)
	return len(m.Revoking) > 0 || next.Epoch != m.Epoch
}

// ConvertMembers returns the group that continues a stable generation of the classic protocol. Each of members has its
// ID, settings and Assigned, and as Revoking what it owned when it joined. topics names their partitions.
func ConvertMembers(generation int32, members []Member, topics []Topic) *Group {
	g := &Group{Epoch: generation + 1, TargetEpoch: generation, Plan: Plan{Topics: slices.SortedFunc(slices.Values(topics), compareTopics)}}
	isTaken := map[partitionKey]bool{}
	takePartitions := func(partitions []Partition) (taken []Partition) {
		for _, p := range partitions {
			if !isTaken[p.getKey()] { // a classic assignor may give a partition to several members
				isTaken[p.getKey()], p.Epoch = true, generation
				taken = append(taken, p)
			}
		}
		return SortPartitions(taken)
	}
	members = slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	for index := range members {
		members[index].Assigned = takePartitions(members[index].Assigned)
	}
	for _, m := range members {
		m.Epoch, m.Target, m.Revoking = generation, slices.Clone(m.Assigned), takePartitions(m.Revoking)
		for index := range m.Target {
			m.Target[index].Epoch = 0
		}
		m.Subscription.Topics = slices.Compact(slices.Sorted(slices.Values(m.Subscription.Topics)))
		g.putMember(m)
	}
	return g
}
