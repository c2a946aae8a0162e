package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// hashIntervalPerReplica limits the lists of hashes for one peer to about 2% of the loop.
const hashIntervalPerReplica = 10 * time.Microsecond

// heartbeat replaces the heartbeats of all groups on one link. A live link proves
// that the leader's node runs, but not that it still leads, so each side says which
// (group, term) pairs it leads: as a digest, and in full after a mismatch.
type heartbeat struct {
	// Digest is the XOR of the sender's leadership hashes.
	Digest uint64 `cbor:"1,keyasint,omitempty"`
	// RequestsHashes says that the receiver's last Digest was not the expected one.
	RequestsHashes bool `cbor:"2,keyasint,omitempty"`
	// HasHashes says that Hashes is the complete, sorted input of Digest.
	HasHashes bool     `cbor:"3,keyasint,omitempty"`
	Hashes    []uint64 `cbor:"4,keyasint,omitempty"`
	// DeclinesLeadership says that the sender is stopping or that its disk is stalled.
	DeclinesLeadership bool              `cbor:"5,keyasint,omitempty"`
	DiskLevel          storage.DiskLevel `cbor:"6,keyasint,omitempty"`
	// IsDiskDegraded says that the sender's disk was recently stalled or faulty.
	IsDiskDegraded bool `cbor:"7,keyasint,omitempty"`
	// IsSlow says that the sender should not lead. It serves nodes that receive no health
	// verdicts, because they or their source run an earlier release. That release also uses key 8.
	IsSlow bool        `cbor:"9,keyasint,omitempty"`
	Echo   health.Echo `cbor:"10,keyasint"`
	// OverdueTime is for how long the receiver's next heartbeat has been overdue. It needs version.V3.
	OverdueTime time.Duration `cbor:"11,keyasint,omitempty"`
	// StallReport is nil from an idle node or an earlier release.
	StallReport *stall.Report `cbor:"12,keyasint,omitempty"`
}

// getHealth returns what the sender says of itself.
func (m *heartbeat) getHealth() health.State {
	switch {
	case m.IsDiskDegraded:
		return health.DiskFaulty
	case m.IsSlow:
		return health.Slow
	default:
		return health.Healthy
	}
}

// heartbeatState is what a node keeps per peer for heartbeats.
type heartbeatState struct {
	// ledDigest covers the shared groups that this node leads, and followedDigest
	// those in which it follows the peer.
	ledDigest, followedDigest uint64
	// nextHashesAt is the earliest time of the next heartbeat with hashes.
	nextHashesAt time.Time

	// From the peer's last heartbeat.
	hasDigestMismatch  bool
	requestsHashes     bool
	declinesLeadership bool
	diskLevel          storage.DiskLevel
	announcedHealth    health.State
	stallReport        *stall.Report
	// earlyHeartbeatAt is the arrival of the last copy that overtook messages. Heartbeats on the link may be older.
	earlyHeartbeatAt time.Time
}

// hashLeadership identifies the observed (group, term) pair.
func (r *replica) hashLeadership() uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:8], uint64(r.assignment.GroupID))
	binary.LittleEndian.PutUint64(pair[8:], uint64(r.observed.leader.Term))
	return xxhash.Sum64(pair[:])
}

// toggleDigests adds the observed leadership to the digests, or removes it again.
func (r *replica) toggleDigests() {
	switch {
	case r.isLeader():
		for _, nodeID := range r.peerIDs {
			r.host.peers[nodeID].ledDigest ^= r.hashLeadership()
		}
	case r.isFollowingLeader():
		r.host.peers[r.observed.leader.NodeID].followedDigest ^= r.hashLeadership()
	}
}

// BuildHeartbeat implements transport.Receiver.
func (h *Host) BuildHeartbeat(to identity.NodeID) []byte {
	// A node that shares no group with the receiver leads none of its groups.
	message := heartbeat{
		HasHashes:          true,
		DeclinesLeadership: h.declinesLeadership(),
		DiskLevel:          h.config.Store.GetDiskLevel(),
		IsDiskDegraded:     h.config.Health.HasRecentDiskFault(),
		IsSlow:             h.config.Health.GetLocalState() >= health.Slow,
		Echo:               h.config.Health.BuildEcho(to, h.config.Loop.Now()),
		StallReport:        h.stalls.BuildReport(),
	}
	if p := h.peers[to]; p != nil {
		message.Digest, message.RequestsHashes, message.HasHashes = p.ledDigest, p.hasDigestMismatch, p.requestsHashes
		if h.config.Transport.GetMinVersion() >= version.V3 {
			message.OverdueTime = p.roundTrip.getOverdueTime(h.config.Loop.Now())
		}
		now := h.config.Loop.Now()
		if message.HasHashes = message.HasHashes && !now.Before(p.nextHashesAt); message.HasHashes {
			message.Hashes, p.nextHashesAt = h.listLeadershipHashes(p), now.Add(time.Duration(len(p.groupIDs))*hashIntervalPerReplica)
		}
	}
	return codec.Marshal(message)
}

func (h *Host) listLeadershipHashes(p *peer) []uint64 {
	var hashes []uint64
	for r := range h.iterateSharedReplicas(p) {
		if r.isLeader() {
			hashes = append(hashes, r.hashLeadership())
		}
	}
	slices.Sort(hashes)
	return hashes
}

// handleEarlyHeartbeat takes only what does not depend on the order of messages. HandleHeartbeat logs a malformed payload.
func (h *Host) handleEarlyHeartbeat(from identity.NodeID, payload []byte) {
	if message, err := codec.Unmarshal[heartbeat](payload); err == nil && h.peers[from] != nil {
		h.peers[from].earlyHeartbeatAt = h.config.Loop.Now()
		h.recordAnnouncements(h.peers[from], &message)
	}
}

func (h *Host) recordAnnouncements(p *peer, message *heartbeat) {
	p.declinesLeadership, p.announcedHealth, p.stallReport = message.DeclinesLeadership, message.getHealth(), h.stalls.ReceiveReport(message.StallReport)
	h.disks.setPeerLevel(p, message.DiskLevel)
}

// HandleHeartbeat implements transport.Receiver.
func (h *Host) HandleHeartbeat(from identity.NodeID, payload []byte) {
	message, err := codec.Unmarshal[heartbeat](payload)
	if err != nil {
		h.config.Logger.Error("dropped a malformed heartbeat", "peer_node_id", from, "error", err)
		return
	}
	if p := h.peers[from]; p == nil || message.Digest != p.followedDigest {
		h.flushInbox()
	}
	now, p := h.config.Loop.Now(), h.peers[from]
	h.config.Health.RecordEcho(from, message.Echo, now)
	if p == nil {
		return
	}
	roundTripTime := h.config.Health.GetRoundTripTime(from, now)
	h.recordRoundTrip(p, roundTripTime)
	if message.Echo.Returned == 0 {
		// The age of a new link includes the wait for the first heartbeat that returns an Echo.
		roundTripTime = max(roundTripTime-maxHeartbeatGap, 0)
	}
	p.roundTrip = roundTrip{duration: roundTripTime + max(message.OverdueTime, 0), measuredAt: now}
	p.hasDigestMismatch = message.Digest != p.followedDigest
	p.requestsHashes = message.RequestsHashes
	if now.Sub(p.earlyHeartbeatAt) > maxHeartbeatGap {
		h.recordAnnouncements(p, &message)
	}
	h.suspectDelayedLeader(from, p, now)
	if !p.hasDigestMismatch || !message.HasHashes {
		return
	}
	for r := range h.iterateSharedReplicas(p) {
		// A replica in a later term than observed has already left that leader.
		if r.observed.leader != (Leader{NodeID: from, Term: r.group.GetTerm()}) {
			continue
		}
		if _, isLed := slices.BinarySearch(message.Hashes, r.hashLeadership()); !isLed {
			r.group.SuspectLeader(now)
			r.markReady()
		}
	}
}
