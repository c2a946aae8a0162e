package metadata

import (
	"hash/fnv"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// Idle Kafka clients cache the address of each BrokerID for minutes, and franz-go dials that address even
// if FindCoordinator names another one. So a BrokerID stays with its Kafka address, and gets a new one only after
// as many nodes as the cluster has have left. The pool is still bounded, because some clients keep state for every ID that they have seen.

// maxReleasedBrokerIDCount bounds View.releasedBrokerIDs, as does the number of nodes. The oldest element is dropped first.
const maxReleasedBrokerIDCount = 256

// ReleasedBrokerID is the BrokerID of a retired node, which only a node with the same Kafka address may take.
type ReleasedBrokerID struct {
	_           struct{} `cbor:",toarray"`
	BrokerID    identity.BrokerID
	AddressHash uint32
}

func hashKafkaAddress(address string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(address))
	return hash.Sum32()
}

// releaseBrokerID precedes the deletion of node.
func (t *transaction) releaseBrokerID(node Node) {
	if !t.Supports(version.ReleasedBrokerIDs) {
		return
	}
	for other := range t.Nodes() {
		if other.ID != node.ID && other.Addresses.Kafka == node.Addresses.Kafka {
			return // clients know the address under the ID of the replacement
		}
	}
	isUsed := t.collectUsedBrokerIDs()
	released := slices.DeleteFunc(slices.Clone(t.releasedBrokerIDs), func(r ReleasedBrokerID) bool { return isUsed[r.BrokerID] })
	released = append(released, ReleasedBrokerID{BrokerID: node.BrokerID, AddressHash: hashKafkaAddress(node.Addresses.Kafka)})
	t.releasedBrokerIDs = released[max(0, len(released)-min(maxReleasedBrokerIDCount, t.CountNodes())):]
}

// selectBrokerID returns the free BrokerID that kafkaAddress has released last, or else the lowest one that is
// not released. It returns none of reservedIDs.
func (v *View) selectBrokerID(kafkaAddress string, reservedIDs []identity.BrokerID) identity.BrokerID {
	isUsed, addressHash := v.collectUsedBrokerIDs(), hashKafkaAddress(kafkaAddress)
	for _, brokerID := range reservedIDs {
		isUsed[brokerID] = true
	}
	for _, released := range slices.Backward(v.releasedBrokerIDs) {
		if released.AddressHash == addressHash && !isUsed[released.BrokerID] {
			return released.BrokerID
		}
		isUsed[released.BrokerID] = true
	}
	brokerID := identity.BrokerID(1)
	for isUsed[brokerID] {
		brokerID++
	}
	return brokerID
}

func (v *View) collectUsedBrokerIDs() map[identity.BrokerID]bool {
	isUsed := make(map[identity.BrokerID]bool, v.CountNodes())
	for node := range v.Nodes() {
		isUsed[node.BrokerID] = true
	}
	return isUsed
}
