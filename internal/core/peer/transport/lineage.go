package transport

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Lineage is what a hello says about the lineage of its sender. Package lineage interprets
// all fields but ID. It is zero in the hello of a release without lineages.
type Lineage struct {
	ID identity.LineageID `cbor:"1,keyasint"`
	// IsCommitted means that ID is the current lineage of the node in the sender's view.
	IsCommitted bool `cbor:"2,keyasint,omitempty"`
	// Commit is zero, or a part of the sender's view that identifies its history.
	Commit identity.LineageCommit `cbor:"3,keyasint,omitzero"`

	// These decide between two processes of one node.
	Rank       uint64 `cbor:"4,keyasint,omitempty"`
	IsPending  bool   `cbor:"5,keyasint,omitempty"`
	HasMoved   bool   `cbor:"6,keyasint,omitempty"`
	IsRefused  bool   `cbor:"8,keyasint,omitempty"`
	HasContact bool   `cbor:"7,keyasint,omitempty"`

	// These describe the disk on which the process has started.
	WALEnd         uint64          `cbor:"20,keyasint,omitempty"`
	PreviousBootID identity.BootID `cbor:"21,keyasint,omitempty"`
}

// Process describes the sender of a hello.
type Process struct {
	ClusterID   identity.ClusterID
	NodeID      identity.NodeID
	BootID      identity.BootID
	PeerAddress string
	Lineage     Lineage
	ViewVersion uint64
}

// Guard takes part in every handshake between two members.
type Guard interface {
	// DescribeLineage returns the Lineage for a hello.
	DescribeLineage() Lineage
	// CheckPeer returns an error to refuse the connection. isDialer describes the local node.
	CheckPeer(peer Process, isDialer bool) error
	// CanBeRetiredBy is false for an acceptor that may belong to a copy of the cluster.
	CanBeRetiredBy(peer Process) bool
	// HandleReply receives the acceptor's refusal, which may be nil, and the address at
	// which it knows the local node, which may be empty.
	HandleReply(peer Process, refusal error, knownAddress string)
}

// openGuard accepts every peer.
type openGuard struct{}

func (openGuard) DescribeLineage() Lineage           { return Lineage{} }
func (openGuard) CheckPeer(Process, bool) error      { return nil }
func (openGuard) CanBeRetiredBy(Process) bool        { return true }
func (openGuard) HandleReply(Process, error, string) {}

// SetGuard replaces the default Guard, which has no lineage and accepts every peer.
func (t *Transport) SetGuard(guard Guard) { t.guard = guard }

// GetLineageID returns the lineage of the process that GetBootID names.
func (t *Transport) GetLineageID(nodeID identity.NodeID) identity.LineageID {
	if p := t.peers[nodeID]; p != nil && p.link != nil {
		return p.link.remote.Lineage.ID
	}
	return 0
}

func (h *hello) describeProcess() Process {
	return Process{ClusterID: h.ClusterID, NodeID: h.NodeID, BootID: h.BootID, PeerAddress: h.Addresses.Peer, Lineage: h.Lineage, ViewVersion: h.View.Version}
}

// checkLineage requires that remote is a member.
func (t *Transport) checkLineage(remote hello, isDialer bool) error {
	if err := t.guard.CheckPeer(remote.describeProcess(), isDialer); err != nil {
		return err
	}
	return t.checkNotDuplicate(remote)
}

// checkNotDuplicate protects a link from any process but a successor on the same data
// directory. All others wait until the link is reset or silent.
func (t *Transport) checkNotDuplicate(remote hello) error {
	p := t.peers[remote.NodeID]
	if p == nil || p.link == nil {
		return nil
	}
	if linked := &p.link.remote; linked.Lineage.ID != remote.Lineage.ID {
		return fmt.Errorf("node ID %d at %s: %w", remote.NodeID, linked.Addresses.Peer, ErrDuplicateNode)
	}
	return nil
}

// IdentifyProcess calls done with the process that listens on address. Its hello is that of
// an empty node, so the acceptor learns nothing.
func (t *Transport) IdentifyProcess(address string, done func(Process, error)) {
	if t.isClosed {
		t.config.Loop.Post(func() { done(Process{}, errClosed) })
		return
	}
	c := t.dialWithHello(address, hello{Purpose: purposeCall, BootID: t.config.BootID, Versions: t.config.Versions})
	c.session, c.isAnonymous = identification{c, done}, true
}

// identification is the session of IdentifyProcess. It ends with the handshake.
type identification struct {
	*connection
	done func(Process, error)
}

func (i identification) start() {
	i.Close()
	i.done(i.remote.describeProcess(), nil)
}

func (identification) handleFrame([]byte) error { return nil }

func (i identification) handleFailure(err error) { i.done(Process{}, err) }
