// Package health derives one State per node from what the nodes observe of each other.
//
// Each node has a Monitor, which measures its links and its disk. The controller leader
// has a Tracker, which combines the Observations of all nodes into Verdicts. Those return to
// every Monitor, so placement, leadership, the metadata tree and the status use the same State.
//
// The package performs no I/O, reads no clock and is not safe for concurrent use. Safety
// never depends on a State. docs/troubleshooting.md describes the states.
package health

import "github.com/churnlog/churnlog/internal/base/identity"

// State is the health of one node. A lower State makes a better leader. The values are
// part of the peer protocol.
type State uint8

// The states. A node in a state from Slow to DiskFaulty IsDegraded, and in a later one IsFailed.
const (
	Healthy State = iota
	// Unverified means that the node was down, and that its links have not been observed since.
	Unverified
	// Slow means that its round trips are much longer than those of most nodes.
	Slow
	// DiskSlow means that its syncs are much longer than those of most nodes.
	DiskSlow
	// LinkFaulty means that its link to one peer is down or delayed. Either of the two may be the cause.
	// It also marks a node whose responses do not reach its clients.
	LinkFaulty
	// Flapping means that most of its links, or those to its followers, fail and return repeatedly.
	Flapping
	// DiskFaulty means that it cannot overwrite damaged files.
	DiskFaulty
	// DiskStalled means that its disk makes no progress.
	DiskStalled
	// Disconnected means that its links to several live peers are down.
	Disconnected
	// Delayed means that its links to several live peers have a round trip of at least MaxRoundTripTime.
	Delayed
)

var stateNames = [...]string{
	"healthy", "unverified", "slow", "disk-slow", "link-faulty", "flapping", "disk-faulty", "disk-stalled", "disconnected", "delayed",
}

// String returns the name that the admin API and the metrics use.
func (s State) String() string {
	if int(s) >= len(stateNames) {
		return "unknown"
	}
	return stateNames[s]
}

// IsDegraded reports whether the node is a useful follower, but should not lead.
func (s State) IsDegraded() bool { return s >= Slow && s <= DiskFaulty }

// IsFailed reports whether the node's replicas cannot keep up, so that it counts as down.
func (s State) IsFailed() bool { return s > DiskFaulty }

// IsInService reports whether the node's replicas count, and it may receive more.
func (s State) IsInService() bool { return s == Healthy || s.IsDegraded() }

// HasFailedNetwork reports whether the node is unfit to relay messages or to judge its peers.
func (s State) HasFailedNetwork() bool { return s == Disconnected || s == Delayed }

// MayBeDelayed reports whether a caller that waits for the node may wait for seconds.
func (s State) MayBeDelayed() bool { return s == Delayed || s == Unverified }

// Verdict is the Tracker's result for a node that is not Healthy, or that has witnesses.
type Verdict struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	State  State           `cbor:"2,keyasint,omitempty"`
	// WitnessIDs keep a link to the node and observe it, whether or not they share a group.
	WitnessIDs []identity.NodeID `cbor:"3,keyasint,omitempty"`
	// LosesResponses means that the node is LinkFaulty with the symptom LostResponses.
	LosesResponses bool `cbor:"4,keyasint,omitempty"`
}
