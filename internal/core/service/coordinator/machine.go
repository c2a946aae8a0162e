package coordinator

import (
	"fmt"
	"io/fs"
	"time"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// formatVersion is the version of commands and snapshots.
	formatVersion = 1
	btreeDegree   = 16
)

// command is one entry of a shard's log. Exactly one of its pointers is set.
type command struct {
	FormatVersion uint32 `cbor:"1,keyasint"`
	// UnixMillis is the cluster time or statemachine.UnknownMillis. The machine has no other clock.
	UnixMillis int64       `cbor:"2,keyasint"`
	Request    *Request    `cbor:"3,keyasint,omitzero"`
	Transition *transition `cbor:"4,keyasint,omitzero"`
	Expiry     *expiry     `cbor:"5,keyasint,omitzero"`
	// DepartureCount, if positive, makes a successful Request append its sender to Machine.departures,
	// and keep that many elements. The leader sets it for a Leave, from cluster version 3.
	DepartureCount int `cbor:"6,keyasint,omitempty"`

	Registry *registry.Command   `cbor:"80,keyasint,omitzero"`
	Marker   *participant.Marker `cbor:"81,keyasint,omitzero"`

	ConsumerUpdate *consumerUpdate `cbor:"150,keyasint,omitzero"`
}

func (c command) encode(now time.Time) []byte {
	c.FormatVersion, c.UnixMillis = formatVersion, now.UnixMilli()
	if now.IsZero() {
		c.UnixMillis = statemachine.UnknownMillis
	}
	return codec.Marshal(c)
}

// Machine is one replica's copy of a shard. It has no files.
type Machine struct {
	// groups shares its nodes and groups with snapshots.
	groups        *btree.BTreeG[*group]
	sizeBytes     int // the sum over groups
	userUsage     userUsage
	snapshotCount uint64
	// userMemberBytes is the sum of getUserMemberBytes over groups.
	userMemberBytes int
	// departures has the Request.hashMemberID of the members that left last, oldest first.
	// Snapshots share its elements, which are never modified.
	departures []uint64

	registry     *registry.Registry
	transactions participant.Table
	// pendingGroups has the sorted names of the groups for which each open transaction has committed offsets, by producer ID.
	pendingGroups map[int64][]string

	// The remaining fields do not affect the replicated state.
	expiryPlanner expiryPlanner
	// onMembershipChange, unless nil, is called during Apply.
	onMembershipChange func(groupName string)
}

var _ statemachine.Machine = (*Machine)(nil)

// NewMachine returns an empty machine. Commands and snapshots do not call getView.
func NewMachine(getView func() *metadata.View) *Machine {
	return &Machine{
		groups: newGroupTree(), userUsage: userUsage{}, registry: registry.New(), pendingGroups: map[int64][]string{}, expiryPlanner: expiryPlanner{getView: getView},
	}
}

func newGroupTree() *btree.BTreeG[*group] {
	return btree.NewG(btreeDegree, func(a, b *group) bool { return a.Name < b.Name })
}

// getGroup returns an empty group if none has the name. The caller must not modify
// the result, nor use it after the next command.
func (m *Machine) getGroup(name string) (g *group, exists bool) {
	key := &group{Name: name}
	if g, exists = m.groups.Get(key); exists {
		return g, true
	}
	return key, false
}

// visitGroups is an iterator over the groups, by ascending name.
func (m *Machine) visitGroups(yield func(*group) bool) { m.groups.Ascend(yield) }

// Apply executes an encoded command. It panics on one in a newer format: newer replicas
// execute that command, so refusing it would make this replica diverge.
func (m *Machine) Apply(term uint64, encoded []byte) statemachine.Result {
	c, err := codec.Unmarshal[command](encoded)
	switch {
	case c.FormatVersion > formatVersion:
		panic(fmt.Sprintf("apply committed coordinator command: expected format version %d, actual %d", formatVersion, c.FormatVersion))
	case err != nil:
	case c.Request != nil:
		err = m.applyRequest(c.Request, c.UnixMillis)
		if err == nil && c.DepartureCount > 0 {
			m.departures = append(m.departures[max(len(m.departures)+1-c.DepartureCount, 0):], c.Request.hashMemberID())
		}
	case c.Transition != nil:
		err = m.changeMembership(c.Transition.Group, c.UnixMillis, 0, func(g *group, _ int) error { return g.applyTransition(term, c.Transition) })
	case c.ConsumerUpdate != nil:
		err = m.applyConsumerUpdate(term, c.ConsumerUpdate, c.UnixMillis)
	case c.Expiry != nil:
		m.applyExpiry(c.Expiry, c.UnixMillis)
	case c.Registry != nil:
		return m.registry.Apply(c.Registry, raft.Term(term), c.UnixMillis)
	case c.Marker != nil:
		m.applyMarker(*c.Marker, c.UnixMillis)
	default:
		err = errUnknownOperation
	}
	return statemachine.Result{Err: err}
}

var errUnknownOperation = fmt.Errorf("%w: no known operation is set", errcode.ErrInvalidArgument)

func (m *Machine) applyRequest(r *Request, unixMillis int64) error {
	g, _ := m.getGroup(r.Group)
	switch err := r.validate(); {
	case err != nil:
		return err
	case r.List != nil:
		return errUnknownOperation
	case r.CommitOffsets != nil && r.Transaction != nil:
		return m.applyTransactionalCommit(r, unixMillis)
	case r.CommitOffsets != nil:
		return m.changeGroup(r.Group, unixMillis, m.getReservedBytes(r), m.limitToShare(r, func(g *group, freeBytes int) error {
			return g.applyCommit(r.Sender, r.CommitOffsets.Offsets, freeBytes)
		}))
	case r.ConsumerHeartbeat != nil, g.hasConsumers() && (r.Join != nil || r.Leave != nil):
		return m.applyConsumerRequest(r, unixMillis)
	case r.Join != nil:
		return m.changeMembership(r.Group, unixMillis, m.getReservedBytes(r), m.limitToShare(r, func(g *group, freeBytes int) error {
			return g.applyJoin(r.Sender, r.Join, freeBytes)
		}))
	case r.Sync != nil:
		return m.changeMembership(r.Group, unixMillis, m.getReservedBytes(r), m.limitToShare(r, func(g *group, freeBytes int) error {
			return g.applySync(r.Sender, r.Sync, freeBytes)
		}))
	case r.Leave != nil:
		return m.changeMembership(r.Group, unixMillis, 0, func(g *group, _ int) error { return g.applyLeave(r.Sender) })
	default:
		return m.applyDeletion(r, unixMillis)
	}
}

func (m *Machine) applyDeletion(r *Request, unixMillis int64) error {
	switch g, exists := m.getGroup(r.Group); {
	case !exists:
		return fmt.Errorf("%w: %q", ErrGroupNotFound, r.Group)
	case r.DeleteOffsets != nil:
		return m.changeGroup(r.Group, unixMillis, 0, func(g *group, _ int) error {
			return g.applyOffsetDeletion(r.Sender, r.DeleteOffsets.PartitionIDs)
		})
	case r.Delete == nil:
		return errUnknownOperation
	case g.countMembers() > 0:
		return fmt.Errorf("%w: %q has %d, which must stop first", ErrGroupNotEmpty, r.Group, g.countMembers())
	case len(g.Pending) > 0:
		return fmt.Errorf("%w: %q has offsets in an open transaction, which must end first", ErrGroupNotEmpty, r.Group)
	default:
		m.deleteGroup(g)
		return nil
	}
}

// groupChange modifies g, which may grow by freeBytes, or returns an error and leaves it unchanged.
type groupChange func(g *group, freeBytes int) error

func (m *Machine) changeMembership(name string, unixMillis int64, reservedBytes int, change groupChange) error {
	err := m.changeGroup(name, unixMillis, reservedBytes, change)
	if err == nil && m.onMembershipChange != nil {
		m.onMembershipChange(name)
	}
	return err
}

// changeGroup creates the group if change succeeds. reservedBytes of the shard stay free.
func (m *Machine) changeGroup(name string, unixMillis int64, reservedBytes int, change groupChange) error {
	g, exists := m.getGroup(name)
	otherBytes, previousOwnerName, previousMemberBytes := m.sizeBytes, g.OwnerName, g.getUserMemberBytes()
	if exists {
		otherBytes -= g.getSizeBytes()
	}
	if g.snapshotCount != m.snapshotCount {
		g = g.clone()
		g.snapshotCount = m.snapshotCount
	}
	limitBytes := min(maxGroupBytes, maxShardBytes-reservedBytes-otherBytes)
	if err := change(g, max(limitBytes-g.getSizeBytes(), 0)); err != nil {
		return err
	}
	if !exists && g.countMembers() == 0 && len(g.Offsets)+len(g.Pending) == 0 {
		return nil
	}
	g.ActiveUnixMillis = max(g.ActiveUnixMillis, unixMillis)
	m.groups.ReplaceOrInsert(g)
	m.userUsage.addBytes(previousOwnerName, otherBytes-m.sizeBytes)
	m.userUsage.addBytes(g.OwnerName, g.getSizeBytes())
	m.userMemberBytes += g.getUserMemberBytes() - previousMemberBytes
	m.sizeBytes = otherBytes + g.getSizeBytes()
	return nil
}

func (m *Machine) deleteGroup(g *group) {
	m.groups.Delete(g)
	m.userUsage.addBytes(g.OwnerName, -g.getSizeBytes())
	m.userMemberBytes -= g.getUserMemberBytes()
	m.sizeBytes -= g.getSizeBytes()
}

// ReadFile fails for every name.
func (*Machine) ReadFile(name string, _ int64, _ []byte) error {
	return fmt.Errorf("read coordinator file %q: %w", name, fs.ErrNotExist)
}

// SizeBytes returns 0, the size of the machine's files.
func (*Machine) SizeBytes() int64 { return 0 }

// IsSealed returns false: a shard is never deleted.
func (*Machine) IsSealed() bool { return false }

// Close has nothing to release.
func (*Machine) Close() {}
