// Package lineage decides which of several copies of a data directory is the node, and keeps
// the copies of a whole cluster apart from their originals.
//
// Consensus does not depend on its choice, because package raft lets only one lineage of a
// replica count. A wrong refusal does cost a node, so a refusal is final only if its evidence
// comes from the node's own history. docs/consensus.md describes the rules.
//
// Unless a method says otherwise it must be called on the event loop.
package lineage

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// firstProbeDelay lets the other nodes of a copied cluster receive a hello from a copy
	// before it is refused, so that they do not fall back to the addresses of the originals.
	firstProbeDelay = 400 * time.Millisecond
	// yieldTime is how long a copy accepts no peer after one has reported a link to another
	// process of its node. An original that the copy cannot reach has that time to reconnect.
	yieldTime = 5 * time.Second
	// commitTimeout exceeds the timeout of a call to the controller.
	commitTimeout = 25 * time.Second
)

// Config holds the dependencies and settings of a Guard.
type Config struct {
	Loop          sched.Queue
	Logger        *slog.Logger
	Store         *storage.Store
	Transport     *transport.Transport
	BootID        identity.BootID
	PeerAddress   string
	JoinAddresses []string

	// HasContact reports whether the node has a recent heartbeat of the controller leader.
	HasContact func() bool
	// LacksSoleData reports whether the disk lacks commits that no other node has.
	LacksSoleData func() bool
	// Commit sends operation to the controller, and calls done with the outcome.
	Commit func(operation metadata.CommitLineage, done func(error))
	// OnAddressesTrusted is called when TrustsViewAddresses becomes true.
	OnAddressesTrusted func()
	// OnRefused must stop the node at once. OnFailure follows when the refusal is durable.
	OnRefused func()
	OnFailure func(error)
}

// Guard is the transport.Guard of a node.
type Guard struct {
	config Config
	id     identity.LineageID
	view   *metadata.View // nil until HandleView
	// state leads the stored one while that is being written.
	state storage.Lineage
	// hasMoved means that the process started at another address than its stored view has.
	hasMoved bool
	// otherAddress is the last address other than its own that a view has listed for the node.
	otherAddress string

	rivals    *rivalProber
	inherited *inheritedAddresses
	oldCopies oldCopies
	// lastCommit caches FindLastLineageCommit for the view with lastCommitVersion.
	lastCommit        identity.LineageCommit
	lastCommitVersion uint64

	yieldDeadline time.Time
	// commitDeadline is when no request of this process or its predecessor can still commit.
	commitDeadline time.Time
	// isHolding refuses all peers until the former address has been probed.
	isHolding bool
	// isAdvancing is set during the write or the commit that Advance has started.
	isAdvancing bool
	isRefused   bool
}

// NewGuard returns a Guard that is registered with the transport.
func NewGuard(config Config) *Guard {
	stored := config.Store.GetIdentity()
	g := &Guard{config: config, id: stored.GetLineageID(), state: stored.Lineage, commitDeadline: config.Loop.Now().Add(commitTimeout)}
	g.rivals = newRivalProber(config.Loop, config.Transport.IdentifyProcess, g.compareWith, func() {
		g.endHold()
		g.Advance()
	})
	g.oldCopies = oldCopies{}
	g.inherited = newInheritedAddresses(config.Loop, config.OnAddressesTrusted)
	config.Transport.SetGuard(g)
	return g
}

// Stop ends all timers.
func (g *Guard) Stop() {
	g.rivals.stop()
	g.inherited.cancelFallback()
}

// TrustsViewAddresses reports whether the node may use the addresses in its view. It is safe
// for concurrent use.
func (g *Guard) TrustsViewAddresses() bool { return !g.inherited.isDistrusted.Load() }

// IsAwaitingAddresses reports whether the node may soon use addresses that it avoids now.
func (g *Guard) IsAwaitingAddresses() bool { return g.isHolding || g.inherited.isFallbackDue }

// ObserveMember reports a completed handshake with a member.
func (g *Guard) ObserveMember(nodeID identity.NodeID, peerAddress string) {
	g.inherited.cancelFallback()
	if node, _ := g.findNode(nodeID); node.Addresses.Peer == peerAddress {
		g.inherited.trust() // this is the cluster that the addresses lead to
	}
}

// HandleView must receive each view before the node uses it.
func (g *Guard) HandleView(view *metadata.View) {
	node, exists := view.GetNode(g.getNodeID())
	isFirst := g.view == nil
	g.view = view
	if exists && node.Addresses.Peer != g.config.PeerAddress {
		g.otherAddress = node.Addresses.Peer
	}
	switch {
	case exists && node.IsLineageSuperseded(g.id):
		g.refuseAsSuperseded()
	case isFirst:
		g.start(node.Addresses.Peer)
	case node.Addresses.Peer == g.config.PeerAddress:
		g.inherited.trust()
	}
}

func (g *Guard) start(formerAddress string) {
	g.hasMoved = formerAddress != g.config.PeerAddress
	if g.hasMoved && (g.state.IsPending || g.state.PeerAddress == g.config.PeerAddress) {
		g.config.Logger.Info("the data directory may be a copy, so this node looks for its cluster through --join",
			"former_address", formerAddress, "join_addresses", g.config.JoinAddresses)
		g.inherited.isDistrusted.Store(true)
		g.isHolding = true
	}
	g.inherited.isFallbackCanceled = g.inherited.isFallbackCanceled || !g.config.allowsFallback(g.state, formerAddress)
	switch {
	case !g.state.IsPending || formerAddress == "":
		g.endHold()
	case g.hasMoved:
		g.rivals.watchAddress(formerAddress, firstProbeDelay)
	default:
		g.rivals.probeAddress(formerAddress) // it may lead to another process
	}
}

func (g *Guard) endHold() {
	if g.isHolding {
		g.inherited.scheduleFallback()
	}
	g.isHolding = false
}

// Advance makes the lineage that of the node, first on disk and then in the metadata. It must
// follow each heartbeat of the controller leader, which also paces its retries.
func (g *Guard) Advance() {
	node, exists := g.findNode(g.getNodeID())
	if !exists || g.isRefused || g.isAdvancing || g.isHolding || g.rivals.isWaiting() || !g.config.HasContact() {
		return
	}
	needsCommit := node.GetLineageID() != g.id && g.view.Supports(version.CommittedLineages)
	if (g.state.IsPending || needsCommit) && g.config.LacksSoleData() {
		g.rivals.watchAddress(g.otherAddress, watchInterval)
		return // the original, which has that data, must be able to return
	}
	g.rivals.watchAddress("", 0)
	next := g.state
	next.JoinChecksum = computeJoinChecksum(g.config.JoinAddresses)
	// A lineage must outrank the one that it supersedes, or each could refuse the other.
	if next.IsPending || needsCommit && next.Rank <= node.GetLastLineageCommit().ViewVersion {
		next.IsPending, next.Rank, next.PeerAddress = false, g.view.Version+1, g.config.PeerAddress
	}
	switch {
	case next != g.state:
		g.state, g.isAdvancing = next, true
		g.config.Store.UpdateIdentity(func(stored *storage.Identity) { stored.Lineage = next }, func() {
			g.isAdvancing = false
			g.Advance()
		})
	case needsCommit:
		g.commitLineage(node)
	}
}

// commitLineage leaves commitDeadline unchanged by a request that had no effect. While the rival leads the
// controller, every request is addressed to this process, and retries would postpone the deadline forever.
func (g *Guard) commitLineage(node metadata.Node) {
	previousDeadline := g.commitDeadline
	g.isAdvancing, g.commitDeadline = true, g.config.Loop.Now().Add(commitTimeout)
	g.config.Commit(metadata.CommitLineage{NodeID: node.ID, LineageID: g.id, PreviousID: node.GetLineageID()}, func(err error) {
		if g.isAdvancing = false; errors.Is(err, errcode.ErrNotLeader) || errors.Is(err, errcode.ErrUnavailable) {
			g.commitDeadline = previousDeadline
		}
	})
}

// DescribeLineage implements transport.Guard.
func (g *Guard) DescribeLineage() transport.Lineage {
	lineage := transport.Lineage{ID: g.id, Rank: g.state.Rank, IsPending: g.state.IsPending, HasMoved: g.hasMoved, HasContact: g.config.HasContact()}
	position := g.config.Store.GetInitialPosition()
	lineage.WALEnd, lineage.PreviousBootID = uint64(position.WALEnd), position.PreviousBootID
	lineage.IsRefused = g.isRefused // it answers probes until the refusal is durable
	node, exists := g.findNode(g.getNodeID())
	lineage.IsCommitted, lineage.Commit = exists && node.GetLineageID() == g.id, node.GetLastLineageCommit()
	if lineage.IsCommitted && lineage.Commit.ViewVersion == 0 {
		// A first lineage has no commit of its own to say which history it has joined.
		if g.view.Version != g.lastCommitVersion {
			g.lastCommit, g.lastCommitVersion = g.view.FindLastLineageCommit(), g.view.Version
		}
		lineage.Commit = g.lastCommit
	}
	return lineage
}

// CheckPeer implements transport.Guard.
func (g *Guard) CheckPeer(peer transport.Process, isDialer bool) error {
	switch {
	case peer.BootID == g.config.BootID:
		if g.config.joinsOtherAddress() {
			g.inherited.cancelFallback() // the join addresses lead here, so they are current
		}
		return nil
	case g.isHolding || g.isRefused || g.config.Loop.Now().Before(g.yieldDeadline):
		if peer.Lineage.IsPending && peer.Lineage.HasMoved {
			g.inherited.cancelFallback() // both may be part of a copied cluster
		}
		return errMayBeCopy
	case g.view == nil || peer.Lineage.ID == 0:
		return nil
	}
	if err := checkHistory(g.view, peer, g.config.HasContact()); err != nil {
		return err
	}
	if err := g.oldCopies.checkPeer(g.view, peer, g.config.Transport.GetLineageID(peer.NodeID), g.config.Loop.Now()); err != nil || !isDialer {
		return err
	}
	// After all addresses have changed, an old backup knows none at which it could dial in.
	if g.state.IsPending && g.hasMoved && !g.config.HasContact() && !mayBeCopiedSince(g.view, peer.ViewVersion) {
		return nil
	}
	return checkAcceptor(g.view, peer, g.config.Transport.GetPeerAddress(peer.NodeID))
}

// CanBeRetiredBy implements transport.Guard. The survivor of a disaster that has rebooted has a
// lineage that the lost nodes never commit, like a copy. Only its address distinguishes it.
func (g *Guard) CanBeRetiredBy(peer transport.Process) bool {
	node, exists := g.findNode(peer.NodeID)
	isAtStoredAddress := exists && node.Addresses.Peer == peer.PeerAddress && g.TrustsViewAddresses()
	return isAtStoredAddress || g.CheckPeer(peer, true) == nil
}

// HandleReply implements transport.Guard.
func (g *Guard) HandleReply(peer transport.Process, refusal error, knownAddress string) {
	if g.state.IsPending && g.hasMoved && knownAddress != "" && errors.Is(refusal, transport.ErrDuplicateNode) {
		g.yieldDeadline = g.config.Loop.Now().Add(yieldTime)
	}
	// Each node of a copied cluster has begun a lineage that the original cluster never commits.
	node, exists := g.findNode(peer.NodeID)
	isInOwnHistory := exists && node.GetLineageID() == peer.Lineage.ID
	switch {
	case isInOwnHistory && errors.Is(refusal, transport.ErrLineageSuperseded):
		g.refuseAsSuperseded()
	case isInOwnHistory && errors.Is(refusal, version.ErrUnsupported) && peer.ViewVersion > g.view.Version && !g.isRefused:
		g.isRefused = true
		g.config.OnRefused() // no peer sends it the view that has the new cluster version
		g.config.OnFailure(fmt.Errorf("run release %s: %w", version.GetRelease(), refusal))
	case isInOwnHistory || g.view == nil || peer.PeerAddress == node.Addresses.Peer || g.state.IsPending && g.hasMoved:
		g.rivals.probeAddress(knownAddress)
	}
}

// compareWith yields to a process of the same node that takes precedence.
func (g *Guard) compareWith(other transport.Process) {
	stored := g.config.Store.GetIdentity()
	isRival := other.ClusterID == stored.ClusterID && other.NodeID == stored.NodeID && other.BootID != g.config.BootID && !other.Lineage.IsRefused
	own := transport.Process{BootID: g.config.BootID, Lineage: g.DescribeLineage()}
	// The rank of a lineage whose commit was lost would otherwise keep it waiting for a link.
	node, _ := g.findNode(stored.NodeID)
	hasLostCommit := !own.Lineage.IsCommitted && other.Lineage.IsCommitted && g.config.Loop.Now().After(g.commitDeadline) &&
		(other.Lineage.HasContact || own.Lineage.HasContact && node.GetLineageID() == other.Lineage.ID && g.config.LacksSoleData())
	// The rival may have got its rank before this process received a sole replica. It then never commits.
	awaitsCommit := own.Lineage.IsCommitted && !other.Lineage.IsCommitted && g.view.Supports(version.CommittedLineages)
	if isRival && (hasPrecedence(other, own) && !awaitsCommit || hasLostCommit) {
		g.refuse(fmt.Sprintf("another process of node ID %d was already running at %s", stored.NodeID, other.PeerAddress))
	}
}

func (g *Guard) refuseAsSuperseded() {
	g.refuse(fmt.Sprintf("another copy has since recovered as node ID %d", g.getNodeID()))
}

func (g *Guard) refuse(reason string) {
	if g.isRefused {
		return
	}
	g.isRefused = true
	g.config.OnRefused()
	store := g.config.Store
	store.UpdateIdentity(func(stored *storage.Identity) { stored.Refusal = reason }, func() {
		g.config.OnFailure(store.GetIdentity().CheckNotRefused())
	})
}

func (g *Guard) getNodeID() identity.NodeID { return g.config.Store.GetIdentity().NodeID }

func (g *Guard) findNode(nodeID identity.NodeID) (metadata.Node, bool) {
	if g.view != nil {
		return g.view.GetNode(nodeID)
	}
	return metadata.Node{}, false
}
