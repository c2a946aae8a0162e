package storage

import "github.com/churnlog/churnlog/internal/base/identity"

// FindDormantReplica returns the highest ID of the stored replicas that are not open
// and whose checkpoint has a machine state that isMatch selects, or 0.
func (s *Store) FindDormantReplica(isMatch func(id identity.ReplicaID, machineState []byte) bool) (foundID identity.ReplicaID) {
	for id, replica := range s.replicas {
		if dormant, isStored := replica.owner.(*dormantOwner); isStored && isMatch(id, dormant.stored.MachineState) {
			foundID = max(foundID, id)
		}
	}
	return foundID
}
