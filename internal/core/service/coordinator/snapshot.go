package coordinator

import (
	"cmp"
	"fmt"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

type stateDocument struct {
	FormatVersion uint32   `cbor:"1,keyasint"`
	Groups        []group  `cbor:"2,keyasint,omitempty"`
	Departures    []uint64 `cbor:"3,keyasint,omitempty"`

	Registry     registry.Document  `cbor:"80,keyasint,omitzero"`
	Transactions *participant.Table `cbor:"81,keyasint,omitzero"`
	// PendingGroups is parallel to Transactions.Open.
	PendingGroups [][]string `cbor:"82,keyasint,omitempty"`
}

type snapshot struct {
	groups     *btree.BTreeG[*group]
	departures []uint64

	buildRegistry func() registry.Document
	transactions  participant.Table
	pendingGroups [][]string
}

// TakeSnapshot copies only the open and recent transactions. Afterwards, the first command for a group copies it.
func (m *Machine) TakeSnapshot() statemachine.Snapshot {
	m.snapshotCount++
	return snapshot{m.groups.Clone(), m.departures, m.registry.TakeSnapshot(), m.transactions.Clone(), m.listPendingGroups()}
}

func (s snapshot) State() []byte {
	document := stateDocument{FormatVersion: formatVersion, Groups: make([]group, 0, s.groups.Len()), Departures: s.departures}
	if document.Registry, document.PendingGroups = s.buildRegistry(), s.pendingGroups; !s.transactions.IsEmpty() {
		document.Transactions = &s.transactions
	}
	s.groups.Ascend(func(g *group) bool {
		document.Groups = append(document.Groups, *g)
		return true
	})
	return codec.Marshal(document)
}

func (snapshot) Files() []statemachine.File { return nil }
func (snapshot) Sync() error                { return nil }
func (snapshot) DeleteObsoleteFiles() error { return nil }

// Restore replaces all groups with those of an encoded state.
func (m *Machine) Restore(state []byte) error {
	document, err := codec.Unmarshal[stateDocument](state)
	if err != nil {
		return err
	}
	if document.FormatVersion != formatVersion {
		return fmt.Errorf("coordinator state: expected format version %d, actual %d: %w", formatVersion, document.FormatVersion, codec.ErrMalformed)
	}
	transactions := cmp.Or(document.Transactions, new(participant.Table))
	restoredRegistry, err := registry.Restore(document.Registry)
	if len(document.PendingGroups) != len(transactions.Open) {
		err = fmt.Errorf("%d open transactions have %d lists of groups: %w", len(transactions.Open), len(document.PendingGroups), codec.ErrMalformed)
	}
	if err = cmp.Or(err, transactions.Validate()); err != nil {
		return fmt.Errorf("coordinator state: %w", err)
	}
	groups, sizeBytes, usage, userMemberBytes := newGroupTree(), 0, userUsage{}, 0
	for _, g := range document.Groups { // a copy, so that no group keeps the others in memory
		if _, isDuplicate := groups.ReplaceOrInsert(&g); isDuplicate || !g.isWellFormed() {
			return fmt.Errorf("coordinator state: group %q is duplicate or inconsistent: %w", g.Name, codec.ErrMalformed)
		}
		g.memberBytes, g.offsetBytes = sumSizes(g.Members, (*member).getSizeBytes), sumSizes(g.Offsets, (*Offset).getSizeBytes)
		g.setPending(g.Pending)
		if g.Consumers != nil {
			if err := g.Consumers.Restore(); err != nil {
				return fmt.Errorf("coordinator state: group %q: %w", g.Name, err)
			}
		}
		g.snapshotCount = m.snapshotCount
		sizeBytes += g.getSizeBytes()
		usage.addBytes(g.OwnerName, g.getSizeBytes())
		userMemberBytes += g.getUserMemberBytes()
	}
	m.groups, m.sizeBytes, m.userUsage, m.userMemberBytes = groups, sizeBytes, usage, userMemberBytes
	m.departures, m.registry, m.transactions, m.pendingGroups = document.Departures, restoredRegistry, *transactions, map[int64][]string{}
	for index, open := range transactions.Open {
		m.pendingGroups[open.ProducerID] = document.PendingGroups[index]
	}
	return nil
}

// isWellFormed checks the invariants on which searches and index expressions depend.
func (g *group) isWellFormed() bool {
	for index := range g.Members {
		if m := &g.Members[index]; m.Settings.validate() != nil || index > 0 && g.Members[index-1].ID >= m.ID {
			return false
		}
	}
	for index := 1; index < len(g.Offsets); index++ {
		if g.Offsets[index-1].PartitionID >= g.Offsets[index].PartitionID {
			return false
		}
	}
	return g.State <= StateStable && (g.Consumers == nil || g.State == StateEmpty) && (g.State == StateEmpty) == (len(g.Members) == 0) &&
		(g.State < StateSyncing || g.findMember(g.LeaderID) != nil)
}
