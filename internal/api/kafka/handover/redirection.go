package handover

import (
	"slices"
	"time"
)

// redirectionDelay lets busy producers follow the hints for their partitions first, because a new
// address interrupts their requests to the old one.
const redirectionDelay = 100 * time.Millisecond

// Redirection moves a producer off a departing node with one response. A leader hint moves one partition, and a
// slow producer would find the node gone when it next sends to another. So the hint also gives the node's
// broker ID the address of a staying node, which then answers for the others. It is immutable.
type Redirection struct {
	BrokerID int32
	// StartTime is when the node was first seen to be departing and to lead no partition.
	StartTime time.Time
	Staying   []Broker
}

// IsDue reports whether producers must be redirected. r may be nil.
func (r *Redirection) IsDue(now time.Time) bool {
	return r != nil && len(r.Staying) > 0 && now.Sub(r.StartTime) >= redirectionDelay
}

// AppendBrokers extends the endpoints of the hints in a response for producerID. It also lists the staying
// brokers, because an earlier redirection may have given one of them the address of this node. r may be nil.
func (r *Redirection) AppendBrokers(hinted []Broker, producerID int64, now time.Time) []Broker {
	isHinted := collectIdentities(hinted)
	if !r.IsDue(now) || isHinted[brokerIdentity{id: r.BrokerID}] {
		return hinted
	}
	substitute := r.Staying[uint64(producerID)%uint64(len(r.Staying))]
	substitute.NodeID = r.BrokerID
	return append(slices.Concat(hinted, slices.DeleteFunc(slices.Clone(r.Staying), isHinted.contains)), substitute)
}
