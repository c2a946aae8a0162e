// Package transport connects the nodes of a cluster.
//
// Each pair of nodes shares one link, which carries the messages of all their
// groups, one heartbeat and remote procedure calls. Either node may dial it. A
// link is ordered, but a sender drops what exceeds its byte bound, and nothing is
// retransmitted on the next link. Bulk data uses streams, which are separate
// connections, and so is the bypass of a busy link. All state for a peer is keyed by its NodeID and ends when the
// peer is retired or no longer used.
//
// Every method is called on the event loop, and every callback runs there. No
// method calls an Observer before it returns. docs/formats.md describes
// the wire format.
package transport

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	defaultHeartbeatInterval = 200 * time.Millisecond
	defaultSilenceTimeout    = time.Second
)

// Directory is the transport's view of cluster membership.
type Directory interface {
	// GetPeerAddress returns the address to dial, or "" if none is known.
	GetPeerAddress(identity.NodeID) string
	// IsRetired reports whether the node has permanently left the cluster.
	IsRetired(identity.NodeID) bool
	// ObserveAddresses receives the addresses that a member advertised in a handshake.
	ObserveAddresses(identity.NodeID, network.Addresses)
	// HandleRetirement is called, once, when a member of this cluster refuses a
	// connection because the local NodeID is retired.
	HandleRetirement()
	// GetViewPosition identifies the metadata from which IsRetired answers.
	GetViewPosition() identity.ViewPosition
}

// Observer follows the state of links. The calls for one peer alternate, starting
// with HandlePeerUp, so a new BootID or connection is a Down followed by an Up.
type Observer interface {
	HandlePeerUp(identity.NodeID)
	HandlePeerDown(identity.NodeID)
}

// Receiver produces heartbeats and consumes the messages and heartbeats of peers.
// It may retain a payload.
type Receiver interface {
	// HandleMessages receives one or more whole messages from the peer's outbox.
	HandleMessages(from identity.NodeID, payload []byte)
	// BuildHeartbeat returns the payload of a heartbeat, which the transport copies.
	// It arrives after all earlier messages and before all later ones.
	BuildHeartbeat(to identity.NodeID) []byte
	// HandleHeartbeat receives what the peer's BuildHeartbeat returned.
	HandleHeartbeat(from identity.NodeID, payload []byte)
}

// Config holds the dependencies and timeouts of a Transport.
type Config struct {
	Loop          sched.Queue
	Network       network.Network
	Random        *rand.Rand
	Logger        *slog.Logger
	BootID        identity.BootID
	ListenAddress string
	// Addresses are advertised in every handshake.
	Addresses network.Addresses
	// Versions are the cluster versions that a handshake accepts. The default is version.Supported.
	Versions version.Range
	// HeartbeatInterval defaults to 200 ms.
	HeartbeatInterval time.Duration
	// SilenceTimeout is how long a link may deliver no byte before it is closed. It
	// is checked once per HeartbeatInterval, and defaults to 1 s.
	SilenceTimeout time.Duration
	// BusyLinkBytes is the send queue, and half of the bytes per HeartbeatInterval, from which a link
	// gets a bypass. It defaults to 256 KiB.
	BusyLinkBytes int
}

// Stats holds the gauges and counters of a Transport. Traffic counters cover
// only links and bypasses.
type Stats struct {
	PeerCount       int // gauge: peers with any state
	LinkCount       int // gauge: peers that are up
	ConnectionCount int // gauge: links, streams, forwarding, one-shot calls and handshakes
	QueuedBytes     int // gauge: accepted for a link and not yet written

	SentFrameCount        uint64
	SentBytes             uint64
	ReceivedFrameCount    uint64
	ReceivedBytes         uint64
	DroppedMessageCount   uint64 // because a link was over its byte bound
	DialCount             uint64
	LinkLossCount         uint64
	RefusedHandshakeCount uint64
}

// Transport is one node's end of all its links.
type Transport struct {
	config    Config
	clusterID identity.ClusterID // zero until SetIdentity
	nodeID    identity.NodeID    // zero until SetIdentity

	directory            Directory
	guard                Guard
	receiver             Receiver
	observers            []Observer
	handlers             map[string]requestHandler // by method name
	acceptStream         func(network.Conn) network.Handler
	acceptForwarding     func(ForwardingConn) network.Handler
	handleEarlyHeartbeat func(from identity.NodeID, payload []byte)

	listener          network.Listener
	peers             map[identity.NodeID]*peer
	peerList          []*peer // the values of peers, in creation order
	unflushed         []*peer // those with isUnflushed set
	unflushedBypasses []*bypass
	connections       []*connection // every open connection
	lastCallID        uint64

	ticker        sched.Timer // nil until SetIdentity
	delayedFlush  *sched.Alarm
	refresh       *sched.Trigger
	stats         Stats
	starvation    starvation
	isRetired     bool
	hasEndedLinks bool
	isClosed      bool
}

// New returns a Transport without an identity. The caller sets a Directory and
// a Receiver before it calls Listen or SetIdentity.
func New(config Config) *Transport {
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, defaultSilenceTimeout)
	config.Versions = cmp.Or(config.Versions, version.Supported)
	t := &Transport{config: config, guard: openGuard{}, handlers: map[string]requestHandler{}, peers: map[identity.NodeID]*peer{}}
	t.refresh = sched.NewTrigger(config.Loop, func() { t.visitPeers((*peer).applyDirectory) })
	t.delayedFlush = sched.NewAlarm(config.Loop, t.Flush)
	return t
}

// SetDirectory sets the source of addresses and retirements.
func (t *Transport) SetDirectory(directory Directory) { t.directory = directory }

// SetReceiver sets the consumer of messages and heartbeats.
func (t *Transport) SetReceiver(receiver Receiver) { t.receiver = receiver }

// AddObserver adds an Observer. Observers are called in the order of addition.
func (t *Transport) AddObserver(observer Observer) { t.observers = append(t.observers, observer) }

// Listen starts to accept connections on Config.ListenAddress.
func (t *Transport) Listen() error {
	listener, err := t.config.Network.Listen(t.config.ListenAddress, t.acceptConnection)
	if err != nil {
		return fmt.Errorf("listen for peers on %q: %w", t.config.ListenAddress, err)
	}
	t.listener = listener
	return nil
}

// GetListenAddress returns the address that Listen bound, with the actual port.
func (t *Transport) GetListenAddress() string { return t.listener.GetAddress() }

// SetIdentity makes the node a member. Until then it has no links, and takes
// part only in calls by address. The identity of a process never changes.
func (t *Transport) SetIdentity(clusterID identity.ClusterID, nodeID identity.NodeID) {
	t.clusterID, t.nodeID = clusterID, nodeID
	if t.ticker == nil && !t.isClosed {
		t.ticker = sched.RepeatAligned(t.config.Loop, t.config.HeartbeatInterval, t.tick)
		t.RefreshPeers()
	}
}

// SetMinVersion makes later handshakes refuse a peer that supports only versions below
// clusterVersion.
func (t *Transport) SetMinVersion(clusterVersion version.Number) {
	t.config.Versions.Min = clusterVersion
}

// GetMinVersion returns the lowest version that a peer may have, which is the cluster version once that is known.
func (t *Transport) GetMinVersion() version.Number { return t.config.Versions.Min }

// Retain keeps a link to nodeID, and redials it with backoff, until the matching
// Release. It has no effect for the local node or a retired one.
func (t *Transport) Retain(nodeID identity.NodeID) {
	if p := t.ensurePeer(nodeID); p != nil {
		p.retainCount++
		if p.retainCount == 1 {
			p.requestLink()
		}
	}
}

// Release reverts one Retain.
func (t *Transport) Release(nodeID identity.NodeID) {
	if p := t.peers[nodeID]; p != nil {
		p.retainCount--
	}
}

// RefreshPeers reports that the Directory changed. A later task drops retired
// peers, retained or not, and dials unreachable peers whose address is new.
func (t *Transport) RefreshPeers() { t.refresh.Schedule() }

// EndLinks makes a later task close all links and streams, and refuses new ones. A retired node
// calls it, because peers that have not learned of its retirement would wait for its answers.
func (t *Transport) EndLinks() {
	t.hasEndedLinks = true
	t.RefreshPeers()
}

// GetBootID returns the BootID of nodeID, or 0 while its link is down.
func (t *Transport) GetBootID(nodeID identity.NodeID) identity.BootID {
	if p := t.peers[nodeID]; p != nil && p.link != nil {
		return p.link.remote.BootID
	}
	return 0
}

// GetReceivedBytes returns what the current link to nodeID has received, with incomplete frames, or 0 while it is down.
func (t *Transport) GetReceivedBytes(nodeID identity.NodeID) int64 {
	if p := t.peers[nodeID]; p != nil && p.link != nil {
		return p.link.polledBytes
	}
	return 0
}

// GetPeerAddress returns the address of the linked process of nodeID, or else that of the Directory.
func (t *Transport) GetPeerAddress(nodeID identity.NodeID) string {
	if p := t.peers[nodeID]; p != nil && p.link != nil {
		return p.link.remote.Addresses.Peer
	}
	return t.directory.GetPeerAddress(nodeID)
}

// Resolve calls done with one address for each IP address of the host in address.
func (t *Transport) Resolve(address string, done func([]string, error)) {
	t.config.Network.Resolve(address, done)
}

// CountPeers returns the number of nodes for which the transport holds any state.
func (t *Transport) CountPeers() int { return len(t.peers) }

// GetStats returns the current gauges and counters.
func (t *Transport) GetStats() Stats {
	stats := t.stats
	stats.PeerCount, stats.ConnectionCount = len(t.peers), len(t.connections)
	for _, p := range t.peerList {
		if p.link != nil {
			stats.LinkCount++
			stats.QueuedBytes += p.link.GetQueuedBytes() + p.outbox.Len()
		}
	}
	return stats
}

// Close closes the listener and all connections, and fails all pending calls.
// Observers are not notified.
func (t *Transport) Close() {
	if t.isClosed {
		return
	}
	t.isClosed, t.observers = true, nil
	t.flushBypasses()
	t.visitPeers((*peer).flushOutbox)
	t.refresh.Stop()
	t.delayedFlush.Set(time.Time{})
	if t.ticker != nil {
		t.ticker.Stop()
	}
	if t.listener != nil {
		t.listener.Close()
	}
	t.visitPeers(func(p *peer) { p.remove(errClosed) })
	failConnections(t.connections, errClosed)
}

// visitPeers calls visit for each peer. visit may add and remove peers.
func (t *Transport) visitPeers(visit func(*peer)) {
	for _, p := range slices.Clone(t.peerList) {
		if !p.isRemoved {
			visit(p)
		}
	}
}

// deleteElement removes element from list and keeps the order of the others.
func deleteElement[T comparable](list []T, element T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == element })
}
