package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Strain is why a node should lead less. Its values are sent to peers.
type Strain uint8

const (
	// Unstrained is the state of most nodes.
	Unstrained Strain = iota
	// Overworked means that its loop or its appends are much slower than those of other nodes.
	// Its own leaders may be the cause, and would then overwork any other node too.
	Overworked
	// Contended means that it waits for a core much more than other nodes do.
	Contended
)

// String returns the name that logs and the admin API use.
func (s Strain) String() string {
	return [...]string{"unstrained", "overworked", "contended"}[min(s, Contended)]
}

const (
	// sampleWeight is the part of a node's mean that each sample replaces.
	sampleWeight = 0.5
	// A node is strained once it has exceeded a limit for onsetTime. Its evidence lasts while it exceeds clearRatio of a limit.
	onsetTime  = 15 * time.Second
	clearRatio = 0.8
	// A strain outlasts its evidence by a hold time. That doubles with each relapse, because the relief itself may have ended the evidence.
	minHoldTime = time.Minute
	maxHoldTime = 32 * time.Minute
	// At most one in nodesPerStrainedNode nodes is strained, so the others gain at most half of their load.
	nodesPerStrainedNode = 3
	// At that limit, a contended node displaces one whose measures are lower by displacementRatio.
	displacementRatio = 1.5
	// maxBusyFraction is the busy time of a loop from which its queue dominates its latency.
	maxBusyFraction = 0.75
)

// signal is one measure of a node. Its limit is the median of all nodes times minRatio, plus minExcess, or floor, whichever is highest.
type signal struct {
	// strain is Unstrained for a signal that only denies headroom.
	strain                     Strain
	minRatio, minExcess, floor float64
	// getValue returns seconds or a fraction. A duration of 0 is unknown.
	getValue   func(Sample) float64
	isDuration bool
}

const busySignalIndex = 0

var signals = [...]signal{
	busySignalIndex: {strain: Overworked, minRatio: 1.5, floor: maxBusyFraction, getValue: func(s Sample) float64 { return float64(s.BusyPermille) / 1000 }},
	{strain: Overworked, minRatio: 1.6, minExcess: 0.002, isDuration: true, getValue: func(s Sample) float64 { return s.ServiceTime.Seconds() }},
	{strain: Contended, minRatio: 1.5, minExcess: 0.12, getValue: func(s Sample) float64 { return float64(s.StealPermille) / 1000 }},
	{strain: Contended, minRatio: 2, minExcess: 0.001, isDuration: true, getValue: func(s Sample) float64 { return s.WakeDelay.Seconds() }},
	// A quorum hides the disk of a leader, but slow syncs show that a copy disturbs the node.
	{minRatio: 1.6, minExcess: 0.001, isDuration: true, getValue: func(s Sample) float64 { return s.SyncTime.Seconds() }},
}

// Assessment is the result for one node. The zero value suits a node without a sample.
type Assessment struct {
	Strain Strain
	// HasHeadroom means that the node is measured, unstrained and clear of every limit.
	HasHeadroom bool
	// LacksLoopTime means that despite HasHeadroom, its loop could not do the work of the median node beside its present work.
	LacksLoopTime bool
}

type node struct {
	id    identity.NodeID
	means [len(signals)]float64
	Assessment
	// ratios has, by Strain, the highest ratio of a mean to its limit.
	ratios [Contended + 1]float64
	// exceededAt is when a ratio last rose above 1, and zero while none is. confirmedAt is the latest evidence of Strain.
	exceededAt, confirmedAt time.Time
	holdTime                time.Duration
}

// Tracker derives the Assessment of each node. The zero value is ready for use.
type Tracker struct {
	nodes map[identity.NodeID]*node
}

// AddSample records the next sample of a node. The first one continues inherited, its strain under the previous controller leader.
func (t *Tracker) AddSample(nodeID identity.NodeID, sample Sample, inherited Strain, now time.Time) {
	n, weight := t.nodes[nodeID], sampleWeight
	if n == nil {
		if t.nodes == nil {
			t.nodes = map[identity.NodeID]*node{}
		}
		n, weight = &node{id: nodeID}, 1
		if t.nodes[nodeID] = n; inherited != Unstrained {
			n.Strain, n.confirmedAt, n.holdTime = min(inherited, Contended), now, minHoldTime
		}
	}
	for index, s := range signals {
		if value := s.getValue(sample); s.isDuration && (value == 0 || n.means[index] == 0) {
			n.means[index] = value
		} else {
			n.means[index] += weight * (value - n.means[index])
		}
	}
}

// RemoveNode forgets a node that is down or retired.
func (t *Tracker) RemoveNode(nodeID identity.NodeID) { delete(t.nodes, nodeID) }

// GetAssessment returns the result of the last Update.
func (t *Tracker) GetAssessment(nodeID identity.NodeID) Assessment {
	if n := t.nodes[nodeID]; n != nil {
		return n.Assessment
	}
	return Assessment{}
}

// Update compares the nodes, and returns those whose Strain has changed.
func (t *Tracker) Update(now time.Time) (changedIDs []identity.NodeID) {
	nodes := make([]*node, 0, len(t.nodes))
	for _, n := range t.nodes {
		n.ratios = [Contended + 1]float64{}
		nodes = append(nodes, n)
	}
	medians := compareWithMedians(nodes)
	// Those that are strained keep their turn, so that nodes do not alternate.
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(min(b.Strain, 1), min(a.Strain, 1)), cmp.Compare(b.getStrainRatio(), a.getStrainRatio()), cmp.Compare(a.id, b.id))
	})
	displaced := findDisplacedNode(nodes, now)
	if displaced != nil {
		displaced.Strain, changedIDs = Unstrained, append(changedIDs, displaced.id)
		nodes = append(slices.DeleteFunc(nodes, func(n *node) bool { return n == displaced }), displaced)
	}
	strainedCount := 0
	for _, n := range nodes {
		// The others must be able to take the node's leaders.
		otherCount := len(nodes) - strainedCount - 1
		isAllowed := n.Strain != Unstrained ||
			strainedCount < len(nodes)/nodesPerStrainedNode && medians[busySignalIndex]*float64(otherCount+1) < maxBusyFraction*float64(otherCount)
		previous := n.Strain
		if n.updateStrain(isAllowed, now); n.Strain != previous {
			changedIDs = append(changedIDs, n.id)
		}
		if n.Strain != Unstrained {
			strainedCount++
		}
		n.HasHeadroom = n.Strain == Unstrained && slices.Max(n.ratios[:]) < clearRatio
		n.LacksLoopTime = n.HasHeadroom && n.means[busySignalIndex]+medians[busySignalIndex] > maxBusyFraction
	}
	return changedIDs
}

// findDisplacedNode returns the least contended of the strained nodes, if only their limit keeps a much worse
// one from a strain. nodes has the strained ones first. An overworked node stays, because its relief hides its measures.
func findDisplacedNode(nodes []*node, now time.Time) (displaced *node) {
	strainedCount := slices.IndexFunc(nodes, func(n *node) bool { return n.Strain == Unstrained })
	if strainedCount < max(1, len(nodes)/nodesPerStrainedNode) {
		return nil
	}
	worst := nodes[strainedCount]
	for _, n := range nodes[:strainedCount] {
		if n.Strain == Contended && worst.isStrainDue(now) && worst.ratios[Contended] > max(1, displacementRatio*n.getStrainRatio()) {
			displaced = n
		}
	}
	return displaced
}

func (n *node) isStrainDue(now time.Time) bool {
	return !n.exceededAt.IsZero() && now.Sub(n.exceededAt) >= onsetTime
}

// compareWithMedians sets the ratios of each node.
func compareWithMedians(nodes []*node) (medians [len(signals)]float64) {
	var values []float64
	for index, s := range signals {
		values = values[:0]
		for _, n := range nodes {
			if n.means[index] > 0 || !s.isDuration {
				values = append(values, n.means[index])
			}
		}
		if len(values) == 0 {
			continue
		}
		slices.Sort(values)
		medians[index] = values[len(values)/2]
		limit := max(s.minRatio*medians[index], medians[index]+s.minExcess, s.floor)
		for _, n := range nodes {
			n.ratios[s.strain] = max(n.ratios[s.strain], n.means[index]/limit)
		}
	}
	return medians
}

func (n *node) getStrainRatio() float64 { return max(n.ratios[Overworked], n.ratios[Contended]) }

func (n *node) updateStrain(isAllowed bool, now time.Time) {
	if n.getStrainRatio() <= 1 {
		n.exceededAt = time.Time{}
	} else if n.exceededAt.IsZero() {
		n.exceededAt = now
	}
	suspected := Overworked
	if n.ratios[Contended] > 1 {
		suspected = Contended
	}
	switch {
	case isAllowed && n.isStrainDue(now) && suspected > n.Strain:
		if now.Sub(n.confirmedAt) > n.holdTime+maxHoldTime {
			n.holdTime = minHoldTime
		} else if n.Strain == Unstrained {
			n.holdTime = min(2*n.holdTime, maxHoldTime)
		}
		n.Strain, n.confirmedAt = suspected, now
	case n.Strain == Unstrained:
	case n.ratios[n.Strain] > clearRatio:
		n.confirmedAt = now
	case now.Sub(n.confirmedAt) >= n.holdTime:
		n.Strain = Unstrained
	}
}
