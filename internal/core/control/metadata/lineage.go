package metadata

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// MaxLineageCount is the number of commits that Node.Lineages keeps.
const MaxLineageCount = 4

// GetLineageID returns the only lineage of the node that is not superseded or uncommitted.
func (n *Node) GetLineageID() identity.LineageID {
	if len(n.Lineages) == 0 {
		return identity.DeriveFirstLineageID(n.JoinToken)
	}
	return n.GetLastLineageCommit().LineageID
}

// GetLastLineageCommit returns zero while the node is in its first lineage.
func (n *Node) GetLastLineageCommit() identity.LineageCommit {
	if len(n.Lineages) == 0 {
		return identity.LineageCommit{}
	}
	return n.Lineages[len(n.Lineages)-1]
}

// IsLineageSuperseded reports whether the row lists id, and a later lineage too.
func (n *Node) IsLineageSuperseded(id identity.LineageID) bool {
	isListed := id == identity.DeriveFirstLineageID(n.JoinToken) ||
		slices.ContainsFunc(n.Lineages, func(commit identity.LineageCommit) bool { return commit.LineageID == id })
	return isListed && id != n.GetLineageID()
}

// FindLastLineageCommit returns the newest commit of any member, or zero.
func (v *View) FindLastLineageCommit() identity.LineageCommit {
	var last identity.LineageCommit
	for node := range v.Nodes() {
		if commit := node.GetLastLineageCommit(); commit.ViewVersion > last.ViewVersion {
			last = commit
		}
	}
	return last
}

// ExcludesLineageCommit reports whether v would list commit if both belonged to one
// history, and does not.
func (v *View) ExcludesLineageCommit(commit identity.LineageCommit) bool {
	if commit.ViewVersion == 0 || commit.ViewVersion > v.Version || v.IsNodeRetired(commit.NodeID) {
		return false
	}
	node, _ := v.GetNode(commit.NodeID)
	isDropped := len(node.Lineages) == MaxLineageCount && commit.ViewVersion < node.Lineages[0].ViewVersion
	return !isDropped && !slices.Contains(node.Lineages, commit)
}

// CommitLineage supersedes the lineage of a node. It needs cluster version 2.
type CommitLineage struct {
	NodeID    identity.NodeID    `cbor:"1,keyasint"`
	LineageID identity.LineageID `cbor:"2,keyasint"`
	// PreviousID must be the current lineage. Otherwise the delayed request of a process
	// could supersede its successor.
	PreviousID identity.LineageID `cbor:"3,keyasint"`
}

func (o *CommitLineage) apply(t *transaction) error {
	node, exists := t.GetNode(o.NodeID)
	switch currentID := node.GetLineageID(); {
	case !exists:
		return fmt.Errorf("commit a lineage of node ID %d: %w", o.NodeID, ErrNodeNotFound)
	case currentID == o.LineageID:
		return nil
	case currentID != o.PreviousID:
		return fmt.Errorf("commit a lineage of node %q: expected lineage %016x, actual %016x: %w", node.Name, o.PreviousID, currentID, ErrStale)
	}
	kept := node.Lineages[max(0, len(node.Lineages)+1-MaxLineageCount):]
	node.Lineages = append(slices.Clone(kept), identity.LineageCommit{NodeID: node.ID, LineageID: o.LineageID, ViewVersion: t.Version})
	// Node.Version stays, or a concurrent plan would change the addresses of only some nodes.
	t.putNode(node)
	t.changedNodes = append(t.changedNodes, node.ID)
	return nil
}
