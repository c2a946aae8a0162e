package coordinator

import (
	"fmt"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

type stateDocument struct {
	FormatVersion uint32   `cbor:"1,keyasint"`
	Groups        []group  `cbor:"2,keyasint,omitempty"`
	Departures    []uint64 `cbor:"3,keyasint,omitempty"`
}

type snapshot struct {
	groups     *btree.BTreeG[*group]
	departures []uint64
}

// TakeSnapshot takes constant time. Afterwards, the first command for a group copies it.
func (m *Machine) TakeSnapshot() statemachine.Snapshot {
	m.snapshotCount++
	return snapshot{m.groups.Clone(), m.departures}
}

func (s snapshot) State() []byte {
	document := stateDocument{FormatVersion: formatVersion, Groups: make([]group, 0, s.groups.Len()), Departures: s.departures}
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
	groups, sizeBytes, usage, userMemberBytes := newGroupTree(), 0, userUsage{}, 0
	for _, g := range document.Groups { // a copy, so that no group keeps the others in memory
		if _, isDuplicate := groups.ReplaceOrInsert(&g); isDuplicate || !g.isWellFormed() {
			return fmt.Errorf("coordinator state: group %q is duplicate or inconsistent: %w", g.Name, codec.ErrMalformed)
		}
		g.memberBytes, g.offsetBytes = sumSizes(g.Members, (*member).getSizeBytes), sumSizes(g.Offsets, (*Offset).getSizeBytes)
		g.snapshotCount = m.snapshotCount
		sizeBytes += g.getSizeBytes()
		usage.addBytes(g.OwnerName, g.getSizeBytes())
		userMemberBytes += g.getUserMemberBytes()
	}
	m.groups, m.sizeBytes, m.userUsage, m.userMemberBytes = groups, sizeBytes, usage, userMemberBytes
	m.departures = document.Departures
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
	return g.State <= StateStable && (g.State == StateEmpty) == (len(g.Members) == 0) &&
		(g.State < StateSyncing || g.findMember(g.LeaderID) != nil)
}
