package consumergroup

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Group is the replicated state of one group. The zero value has no members.
type Group struct {
	// Epoch increases with each change of the members, their subscriptions or their topics. It exceeds the epochs of all former members.
	Epoch int32 `cbor:"1,keyasint,omitempty"`
	// TargetEpoch is the Epoch for which the targets were planned.
	TargetEpoch int32    `cbor:"2,keyasint,omitempty"`
	Members     []Member `cbor:"3,keyasint,omitempty"` // sorted by ID
	Plan        Plan     `cbor:"4,keyasint,omitzero"`

	// owned has the Assigned and Revoking partitions of all members.
	owned       map[partitionKey]struct{}
	memberBytes int
}

// Plan describes how the current targets were computed.
type Plan struct {
	// Number increases by one with each Target.
	Number      uint64 `cbor:"1,keyasint,omitempty"`
	ViewVersion uint64 `cbor:"2,keyasint,omitempty"`
	// InputHash covers the members, their topics and the partitions of those.
	InputHash uint64  `cbor:"3,keyasint,omitempty"`
	Assignor  string  `cbor:"4,keyasint,omitempty"`
	Topics    []Topic `cbor:"5,keyasint,omitempty"` // sorted by ID
}

func (p *Plan) getSizeBytes() int {
	sizeBytes := topicOverheadBytes * len(p.Topics)
	for _, topic := range p.Topics {
		sizeBytes += len(topic.Name)
	}
	return sizeBytes
}

// Member shares its slices with snapshots.
type Member struct {
	ID           string       `cbor:"1,keyasint"`
	InstanceID   string       `cbor:"2,keyasint,omitempty"`
	Client       Client       `cbor:"3,keyasint"`
	Subscription Subscription `cbor:"4,keyasint"`

	Epoch int32 `cbor:"5,keyasint"`
	// PreviousEpoch is that of a client that has missed the last response.
	PreviousEpoch int32 `cbor:"6,keyasint,omitempty"`
	// HasLeft marks a static member that keeps its partitions for a successor, until its session ends.
	HasLeft bool `cbor:"7,keyasint,omitempty"`

	Target   []Partition `cbor:"8,keyasint,omitempty"`
	Assigned []Partition `cbor:"9,keyasint,omitempty"`
	// Revoking has the partitions that have left Assigned, and whose release the client has not reported.
	Revoking []Partition `cbor:"10,keyasint,omitempty"`
}

// Client is the settings of a member that do not affect the targets.
type Client struct {
	ID               string        `cbor:"1,keyasint,omitempty"`
	Host             string        `cbor:"2,keyasint,omitempty"`
	RackID           string        `cbor:"3,keyasint,omitempty"`
	SessionTimeout   time.Duration `cbor:"4,keyasint,omitempty"`
	RebalanceTimeout time.Duration `cbor:"5,keyasint,omitempty"`
	// ClassicProtocol, unless empty, is the assignor that a member of the classic protocol expects in its responses.
	ClassicProtocol string `cbor:"6,keyasint,omitempty"`
}

// Subscription selects the topics of a member.
type Subscription struct {
	Topics  []string `cbor:"1,keyasint,omitempty"` // sorted
	Pattern string   `cbor:"2,keyasint,omitempty"`
	// Assignor is empty if the member prefers none.
	Assignor string `cbor:"3,keyasint,omitempty"`
	// UserName, unless empty, is the user who must be permitted to describe the topics.
	UserName string `cbor:"4,keyasint,omitempty"`
}

// GetSizeBytes returns what s adds to a member.
func (s *Subscription) GetSizeBytes() int {
	sizeBytes := len(s.Pattern) + len(s.Assignor) + len(s.UserName)
	for _, name := range s.Topics {
		sizeBytes += nameOverheadBytes + len(name)
	}
	return sizeBytes
}

func (s *Subscription) isEqual(other *Subscription) bool {
	return s.Pattern == other.Pattern && s.Assignor == other.Assignor && s.UserName == other.UserName && slices.Equal(s.Topics, other.Topics)
}

// IsClassic reports whether m uses the classic protocol.
func (m *Member) IsClassic() bool { return m.Client.ClassicProtocol != "" }

// IsReconciled reports whether m owns exactly its target.
func (m *Member) IsReconciled() bool {
	return len(m.Revoking) == 0 && haveSameKeys(m.Assigned, m.Target)
}

// getSizeBytes counts the target twice, so that no grant or revocation enlarges a member. It is 0 for nil.
func (m *Member) getSizeBytes() int {
	if m == nil {
		return 0
	}
	client := &m.Client
	sizeBytes := memberOverheadBytes + len(m.ID) + len(m.InstanceID) + len(client.ID) + len(client.Host) + len(client.RackID) + len(client.ClassicProtocol) +
		m.Subscription.GetSizeBytes() + 2*partitionBytes*len(m.Target)
	for p := range m.visitOwned {
		if !containsPartition(m.Target, p) {
			sizeBytes += partitionBytes
		}
	}
	return sizeBytes
}

// visitOwned is an iterator over Assigned and Revoking.
func (m *Member) visitOwned(yield func(Partition) bool) {
	for _, partitions := range [][]Partition{m.Assigned, m.Revoking} {
		for _, p := range partitions {
			if !yield(p) {
				return
			}
		}
	}
}

// Sender is the member from which a request comes. Generation is its epoch.
type Sender struct {
	MemberID, InstanceID string
	Generation           int32
}

// CountMembers returns 0 for nil.
func (g *Group) CountMembers() int {
	if g == nil {
		return 0
	}
	return len(g.Members)
}

// GetSizeBytes returns 0 for nil.
func (g *Group) GetSizeBytes() int {
	if g == nil {
		return 0
	}
	return groupOverheadBytes + g.memberBytes + g.Plan.getSizeBytes()
}

// Clone returns nil for nil. Once either copy has changed, the other may only be encoded or passed to PlanTarget.
func (g *Group) Clone() *Group {
	if g == nil {
		return nil
	}
	cloned := *g
	cloned.Members = slices.Clone(g.Members)
	return &cloned
}

// Restore derives the unexported fields of a decoded group, and checks its invariants.
func (g *Group) Restore() error {
	g.owned, g.memberBytes = nil, 0
	ownedCount := 0
	for index := range g.Members {
		m := &g.Members[index]
		isSorted := slices.IsSortedFunc(m.Target, comparePartitions) && slices.IsSortedFunc(m.Assigned, comparePartitions) && slices.IsSortedFunc(m.Revoking, comparePartitions)
		g.addUsage(m)
		if ownedCount += len(m.Assigned) + len(m.Revoking); !isSorted || ownedCount != len(g.owned) || index > 0 && g.Members[index-1].ID >= m.ID {
			return fmt.Errorf("member %q is out of order, or shares a partition: %w", m.ID, codec.ErrMalformed)
		}
	}
	return nil
}

// FindTopicName returns "" for a topic to which no member subscribes.
func (g *Group) FindTopicName(topicID identity.Token) string {
	if index, isFound := slices.BinarySearchFunc(g.Plan.Topics, Topic{ID: topicID}, compareTopics); isFound {
		return g.Plan.Topics[index].Name
	}
	return ""
}

// ListTopicNames returns the sorted names that m subscribes to, with those matches of its pattern that its target has.
func (g *Group) ListTopicNames(m *Member) []string {
	if m.Subscription.Pattern == "" {
		return m.Subscription.Topics
	}
	names := slices.Clone(m.Subscription.Topics)
	for topicID := range IterateTopics(m.Target) {
		names = append(names, g.FindTopicName(topicID))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsReconciled reports whether every member owns exactly its target.
func (g *Group) IsReconciled() bool {
	for index := range g.Members {
		if !g.Members[index].IsReconciled() {
			return false
		}
	}
	return true
}

func (g *Group) searchMembers(memberID string) (index int, isFound bool) {
	return sort.Find(g.CountMembers(), func(index int) int { return cmp.Compare(memberID, g.Members[index].ID) })
}

// FindMember returns nil for an unknown ID, and if g is nil. The result is valid until the next change.
func (g *Group) FindMember(memberID string) *Member {
	if index, isFound := g.searchMembers(memberID); isFound {
		return &g.Members[index]
	}
	return nil
}

func (g *Group) findInstance(instanceID string) *Member {
	for index := 0; instanceID != "" && index < len(g.Members); index++ {
		if g.Members[index].InstanceID == instanceID {
			return &g.Members[index]
		}
	}
	return nil
}

// IdentifyMember returns the member that sender claims to be, whatever its epoch.
func (g *Group) IdentifyMember(sender Sender) (*Member, error) {
	if m := g.FindMember(sender.MemberID); m != nil && (sender.InstanceID == "" || sender.InstanceID == m.InstanceID) {
		return m, nil
	}
	if g.findInstance(sender.InstanceID) != nil {
		return nil, fmt.Errorf("%w %q", ErrFencedInstance, sender.InstanceID)
	}
	return nil, fmt.Errorf("%w %q", ErrUnknownMember, sender.MemberID)
}

// CheckCommit accepts the current epoch of a member, and an earlier one for the partitions that it has owned since then (KIP-1251).
func (g *Group) CheckCommit(sender Sender, partitionIDs []identity.GroupID) error {
	m, err := g.IdentifyMember(sender)
	switch {
	case err != nil:
		return err
	case m.HasLeft:
		return fmt.Errorf("%w %q: it has left", ErrUnknownMember, m.ID)
	case sender.Generation == m.Epoch:
		return nil
	}
	isPermitted := map[identity.GroupID]bool{}
	for p := range m.visitOwned {
		isPermitted[p.ID] = p.Epoch <= sender.Generation
	}
	if sender.Generation < m.Epoch && !slices.ContainsFunc(partitionIDs, func(partitionID identity.GroupID) bool { return !isPermitted[partitionID] }) {
		return nil
	}
	if err = ErrStaleEpoch; m.IsClassic() {
		err = ErrIllegalGeneration
	}
	return fmt.Errorf("%w: expected %d, actual %d", err, m.Epoch, sender.Generation)
}

// RemoveMember executes the request of an administrator, who may name only the instance ID, or of a classic member.
func (g *Group) RemoveMember(sender Sender) error {
	if static := g.findInstance(sender.InstanceID); static != nil && sender.MemberID == "" {
		sender.MemberID = static.ID
	}
	m, err := g.IdentifyMember(sender)
	if err == nil {
		g.removeMember(m)
	}
	return err
}

// Eviction names a member whose session or revocation has timed out.
type Eviction struct {
	_        struct{} `cbor:",toarray"`
	MemberID string
	// Epoch keeps a member that has made progress since.
	Epoch int32
}

// EvictMembers ignores the members that have left.
func (g *Group) EvictMembers(evictions []Eviction) {
	for _, eviction := range evictions {
		if m := g.FindMember(eviction.MemberID); m != nil && m.Epoch == eviction.Epoch {
			g.removeMember(m)
		}
	}
}

func (g *Group) removeMember(m *Member) {
	g.Epoch = max(g.Epoch, m.Epoch) + 1
	if g.deleteMember(m); len(g.Members) == 0 {
		*g = Group{Epoch: g.Epoch, TargetEpoch: g.Epoch, Plan: Plan{Number: g.Plan.Number + 1, Assignor: g.Plan.Assignor}}
	}
}

func (g *Group) deleteMember(m *Member) {
	index, _ := g.searchMembers(m.ID)
	g.removeUsage(m)
	if g.Members = slices.Delete(g.Members, index, index+1); 2*len(g.Members) < cap(g.Members) {
		g.Members = slices.Clone(g.Members)
	}
}

// putMember adds m, or replaces the member with its ID.
func (g *Group) putMember(m Member) {
	if index, isFound := g.searchMembers(m.ID); isFound {
		g.removeUsage(&g.Members[index])
		g.Members[index] = m
	} else {
		g.Members = slices.Insert(g.Members, index, m)
	}
	g.addUsage(&m)
}

func (g *Group) addUsage(m *Member) {
	if g.memberBytes += m.getSizeBytes(); g.owned == nil {
		g.owned = map[partitionKey]struct{}{}
	}
	for p := range m.visitOwned {
		g.owned[p.getKey()] = struct{}{}
	}
}

func (g *Group) removeUsage(m *Member) {
	g.memberBytes -= m.getSizeBytes()
	for p := range m.visitOwned {
		delete(g.owned, p.getKey())
	}
}
