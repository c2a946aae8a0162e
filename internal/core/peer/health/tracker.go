package health

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// minDowntime is the downtime from which a node is down. A node that refutes a suspicion needs less.
	minDowntime = time.Second
	// maxTrustedDowntime is the downtime from which a node is Unverified. Seconds of delay
	// first break all its links, and it takes longer than this to dial them again.
	maxTrustedDowntime = 5 * time.Second
)

// Member is a node of the cluster as the controller leader sees it.
type Member struct {
	ID identity.NodeID
	// Downtime is 0 for a node that is live.
	Downtime time.Duration
	// IsNew means that the node has joined and has not been live yet, so none of its links has failed.
	IsNew bool
}

type node struct {
	id     identity.NodeID
	isDown bool
	// observation is zero while the node is down, and from a release that sends none.
	observation Observation
	observedAt  time.Time
	diagnosis
	hysteresis
	// faultyPeerIDs are the faultyPeers as of the latest diagnosis that suspected a fault.
	faultyPeerIDs []identity.NodeID
	symptom       Symptom // as of the same diagnosis
	witnessIDs    []identity.NodeID
	// outages is nil unless the node is Disconnected or is suspected of that.
	outages map[identity.NodeID]linkOutage
}

// Tracker derives the State of every node.
type Tracker struct {
	deadNodeTimeout time.Duration
	nodes           map[identity.NodeID]*node // until an UpdateStates without the node
	verdicts        []Verdict
}

// NewTracker continues from the Verdicts of the previous controller leader. A node that was
// down for deadNodeTimeout, and so may have lost its replicas, returns as Unverified.
func NewTracker(inherited []Verdict, deadNodeTimeout time.Duration, now time.Time) *Tracker {
	t := &Tracker{deadNodeTimeout: deadNodeTimeout, nodes: map[identity.NodeID]*node{}, verdicts: inherited}
	for _, verdict := range inherited {
		n := t.ensureNode(verdict.NodeID)
		n.witnessIDs = verdict.WitnessIDs
		n.enterState(verdict.State, now, now)
	}
	return t
}

func (t *Tracker) ensureNode(nodeID identity.NodeID) *node {
	if t.nodes[nodeID] == nil {
		t.nodes[nodeID] = &node{id: nodeID}
	}
	return t.nodes[nodeID]
}

// removeRetiredNodes deletes every node that is not in members, also one of an inherited Verdict.
// It requires a node for each member.
func (t *Tracker) removeRetiredNodes(members []Member) {
	if len(t.nodes) == len(members) {
		return
	}
	retained := make(map[identity.NodeID]*node, len(members))
	for _, member := range members {
		retained[member.ID] = t.nodes[member.ID]
	}
	t.nodes = retained
}

// RecordObservation replaces the Observation of a member.
func (t *Tracker) RecordObservation(nodeID identity.NodeID, observation Observation, now time.Time) {
	n := t.ensureNode(nodeID)
	n.observation, n.observedAt = observation, now
}

// UpdateStates evaluates the Observations, and reports whether the Verdicts have changed. It is
// called at least once a second with all members in a fixed order. Its cost grows with their
// number and with that of the faulty links, not with that of the working ones.
func (t *Tracker) UpdateStates(members []Member, now time.Time) (hasChanged bool) {
	running := make([]*node, 0, len(members))
	for _, member := range members {
		n := t.ensureNode(member.ID)
		if n.diagnosis, n.isDown = (diagnosis{}), member.Downtime >= minDowntime; !n.isDown {
			running = append(running, n)
			continue
		}
		n.observation, n.observedAt, n.pending = Observation{}, time.Time{}, Healthy
		if member.Downtime >= t.deadNodeTimeout || member.Downtime >= maxTrustedDowntime && !member.IsNew {
			n.enterState(Unverified, now.Add(-member.Downtime), now)
		}
	}
	t.removeRetiredNodes(members)
	t.diagnoseNodes(running)
	for _, n := range running {
		n.applyDiagnosis(now)
		n.recordOutages(now)
	}
	var verdicts []Verdict
	for _, member := range members {
		if verdict := t.buildVerdict(member, running, now); verdict.State != Healthy || len(verdict.WitnessIDs) > 0 {
			verdicts = append(verdicts, verdict)
		}
	}
	hasChanged = !slices.EqualFunc(verdicts, t.verdicts, func(left, right Verdict) bool {
		return left.NodeID == right.NodeID && left.State == right.State && left.LosesResponses == right.LosesResponses &&
			slices.Equal(left.WitnessIDs, right.WitnessIDs)
	})
	t.verdicts = verdicts
	return hasChanged
}

func (n *node) applyDiagnosis(now time.Time) {
	if n.state == Unverified && n.suspected == Healthy && len(n.observation.WorkingIDs) > 0 {
		n.state = Healthy
	}
	// This fault has no onset time, because each outage would start that again.
	if n.observation.IsFlapping && n.state <= Flapping {
		n.enterState(Flapping, now, now)
	}
	n.recordSuspicion(n.suspected, now)
	// A loss that continues needs no witnesses, and its clients should move before their requests time out.
	if n.suspected == LinkFaulty && n.state < LinkFaulty && n.observation.HasStalledClients && n.getSymptom() == LostResponses &&
		now.Sub(n.pendingSince) >= failureOnsetTime {
		n.enterState(LinkFaulty, n.pendingSince, now)
	}
	if n.suspected != Healthy {
		n.faultyPeerIDs, n.symptom = nil, n.getSymptom()
		for _, peer := range n.faultyPeers {
			n.faultyPeerIDs = append(n.faultyPeerIDs, peer.id)
		}
	}
}

func (n *node) getSymptom() Symptom {
	switch {
	case len(n.observation.SilentSourceIDs) >= minFaultyLinkCount:
		return SilentSources
	case n.observation.IsLosingResponses && len(n.faultyPeers) == 0:
		return LostResponses
	default:
		return FaultyLinks
	}
}

// buildVerdict omits the witnesses of a node that is down, but keeps them for its return.
func (t *Tracker) buildVerdict(member Member, running []*node, now time.Time) Verdict {
	n := t.nodes[member.ID]
	switch {
	case n.isDown:
		return Verdict{NodeID: n.id, State: n.state}
	case !n.needsWitnesses(now):
		n.witnessIDs = nil
	case member.Downtime == 0:
		n.witnessIDs = t.chooseWitnesses(n, running)
	}
	return Verdict{NodeID: n.id, State: n.state, WitnessIDs: n.witnessIDs, LosesResponses: n.state == LinkFaulty && n.symptom == LostResponses}
}

// ListVerdicts returns the result of the last UpdateStates. The caller must not modify it.
func (t *Tracker) ListVerdicts() []Verdict { return t.verdicts }

// Symptom distinguishes the causes of LinkFaulty and Disconnected.
type Symptom uint8

const (
	// FaultyLinks means that links to peers are down or delayed.
	FaultyLinks Symptom = iota
	// SilentSources refers to Observation.SilentSourceIDs.
	SilentSources
	// LostResponses refers to Observation.IsLosingResponses.
	LostResponses
)

// Assessment is the State of a node with its evidence.
type Assessment struct {
	State State
	// Downtime is the time from the first to the latest evidence that the node is not in service.
	// It stops growing when the fault ends, so the wait for a recovery starts no repair.
	Downtime time.Duration
	// FaultyPeerIDs are the peers to which the link was down or delayed at the latest evidence.
	FaultyPeerIDs []identity.NodeID
	Symptom       Symptom
}

// GetAssessment returns the zero Assessment for a Healthy or unknown node.
func (t *Tracker) GetAssessment(nodeID identity.NodeID) Assessment {
	n := t.nodes[nodeID]
	if n == nil || n.state == Healthy {
		return Assessment{}
	}
	assessment := Assessment{State: n.state, FaultyPeerIDs: n.faultyPeerIDs, Symptom: n.symptom}
	if !n.state.IsInService() {
		assessment.Downtime = n.confirmedAt.Sub(n.startedAt)
	}
	return assessment
}
