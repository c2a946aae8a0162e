package transport

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const protocolMagic = "churnlog"

// purpose is what a connection carries after its handshake.
type purpose uint8

const (
	purposeLink       purpose = 1
	purposeCall       purpose = 2
	purposeStream     purpose = 3
	purposeForwarding purpose = 4
	purposeBypass     purpose = 5
)

// hello is the first frame in each direction. The dialer sends it first. All releases
// must decode it, so it can only gain fields.
type hello struct {
	Purpose purpose `cbor:"1,keyasint"`
	// ClusterID and NodeID are zero if the sender is not a member yet.
	ClusterID identity.ClusterID `cbor:"2,keyasint"`
	NodeID    identity.NodeID    `cbor:"3,keyasint"`
	BootID    identity.BootID    `cbor:"4,keyasint"`
	Addresses network.Addresses  `cbor:"5,keyasint"`
	// Destination is the node that the sender expects. A call by address ignores it.
	Destination identity.NodeID `cbor:"6,keyasint"`
	// Refusal is set in the reply of an acceptor that closes the connection.
	Refusal *errcode.Error `cbor:"7,keyasint,omitempty"`
	// Versions are those that the dialer offers, or the one that the acceptor selects.
	Versions version.Range `cbor:"8,keyasint"`
	// View is zero if the sender has no metadata.
	View    identity.ViewPosition `cbor:"12,keyasint,omitzero"`
	Lineage Lineage               `cbor:"13,keyasint,omitzero"`
	// KnownAddress is where the acceptor knows the dialer's node, unless the dialer advertises that address.
	KnownAddress string `cbor:"14,keyasint,omitempty"`
}

func (t *Transport) buildHello(use purpose, destination identity.NodeID) hello {
	return hello{
		Purpose:     use,
		ClusterID:   t.clusterID,
		NodeID:      t.nodeID,
		BootID:      t.config.BootID,
		Addresses:   t.config.Addresses,
		Destination: destination,
		Versions:    t.config.Versions,
		View:        t.directory.GetViewPosition(),
		Lineage:     t.guard.DescribeLineage(),
	}
}

func encodeHello(message hello) []byte {
	return append([]byte(protocolMagic), codec.Marshal(message)...)
}

func decodeHello(payload []byte) (hello, error) {
	reader := codec.NewReader(payload)
	if magic := reader.ReadFixed(len(protocolMagic)); string(magic) != protocolMagic {
		return hello{}, fmt.Errorf("expected magic %q, actual %q: %w", protocolMagic, magic, codec.ErrMalformed)
	}
	return codec.Unmarshal[hello](reader.ReadFixed(reader.Len()))
}

// checkHello decides, for dialer and acceptor alike, whether the two ends may connect,
// and returns the version that they then speak.
func (t *Transport) checkHello(remote hello, isDialer bool) (version.Number, error) {
	selected, err := version.Negotiate(remote.Versions, t.config.Versions)
	if err = cmp.Or(t.checkIdentity(remote), err); err == nil && t.isMember(remote) {
		err = t.checkLineage(remote, isDialer)
	}
	return selected, err
}

func (t *Transport) checkIdentity(remote hello) error {
	switch {
	case remote.Purpose < purposeLink || remote.Purpose > purposeBypass || remote.BootID == 0:
		return fmt.Errorf("hello with purpose %d and boot ID %d: %w", remote.Purpose, remote.BootID, codec.ErrMalformed)
	case !t.clusterID.IsZero() && !remote.ClusterID.IsZero() && remote.ClusterID != t.clusterID:
		return fmt.Errorf("cluster IDs %s and %s: %w", t.clusterID, remote.ClusterID, ErrClusterMismatch)
	case t.isMember(remote) && t.directory.IsRetired(remote.NodeID) && remote.Purpose != purposeForwarding:
		return fmt.Errorf("node ID %d: %w", remote.NodeID, ErrRetired)
	case remote.View.DivergesFrom(t.directory.GetViewPosition()):
		return fmt.Errorf("view versions %d and %d: %w", t.directory.GetViewPosition().Version, remote.View.Version, ErrHistoryMismatch)
	case remote.Purpose == purposeCall:
		return nil
	case !t.isMember(remote) || remote.Destination != t.nodeID || remote.NodeID == t.nodeID:
		return fmt.Errorf("node %d expected node %d, actual %d: %w",
			remote.NodeID, remote.Destination, t.nodeID, ErrNodeMismatch)
	case t.hasEndedLinks && remote.Purpose != purposeForwarding:
		return fmt.Errorf("node %d has left the cluster: %w", t.nodeID, ErrNodeMismatch)
	default:
		return nil
	}
}

// isMember reports whether both ends have a NodeID in the same cluster.
func (t *Transport) isMember(remote hello) bool {
	return t.nodeID != 0 && remote.NodeID != 0 && remote.ClusterID == t.clusterID
}

// canBeRetiredBy is false for the nodes that a disaster recovery has left behind. They may
// have formed a controller of their own, and retired the survivors. So may a copy of the cluster.
// Within one History, only a newer view can have a retirement that the local one lacks.
func (t *Transport) canBeRetiredBy(remote hello) bool {
	local, peer := t.directory.GetViewPosition(), remote.describeProcess()
	switch {
	case !t.isMember(remote) || t.directory.IsRetired(remote.NodeID) || t.checkNotDuplicate(remote) != nil:
		return false
	case remote.View.History.Token == local.History.Token:
		return remote.View.Version >= local.Version && t.guard.CheckPeer(peer, true) == nil
	default:
		return remote.View.History.CanRetire(local.History) && t.guard.CanBeRetiredBy(peer)
	}
}

// answerHello is the acceptor's half of the handshake.
func (c *connection) answerHello(payload []byte) error {
	t := c.transport
	remote, err := decodeHello(payload)
	reply := t.buildHello(remote.Purpose, remote.NodeID)
	if err == nil {
		reply.Versions.Max, err = t.checkHello(remote, false)
		reply.Versions.Min = reply.Versions.Max
	}
	if address := t.GetPeerAddress(remote.NodeID); t.isMember(remote) && address != remote.Addresses.Peer {
		reply.KnownAddress = address
	}
	if err != nil {
		t.stats.RefusedHandshakeCount++
		reply.Refusal = errcode.From(err)
	}
	c.Send(encodeHello(reply))
	c.remote = remote
	return err
}

// checkReply is the dialer's half of the handshake.
func (c *connection) checkReply(payload []byte) error {
	t := c.transport
	remote, err := decodeHello(payload)
	if err != nil {
		return err
	}
	if c.remote = remote; c.isAnonymous {
		return nil
	}
	var refusal error
	if remote.Refusal != nil {
		refusal = fmt.Errorf("refused by peer: %w", remote.Refusal)
		if remote.Refusal.Is(ErrRetired) && t.canBeRetiredBy(remote) && !t.isRetired {
			t.isRetired = true
			t.directory.HandleRetirement()
		}
	}
	if t.isMember(remote) {
		t.guard.HandleReply(remote.describeProcess(), refusal, remote.KnownAddress)
	}
	_, err = t.checkHello(remote, true)
	return cmp.Or(refusal, err)
}
