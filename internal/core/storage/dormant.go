package storage

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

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

// VisitDormantReplicas passes the directory and the machine state of each stored replica that is not open
// to visit, until that fails.
func (s *Store) VisitDormantReplicas(visit func(directory string, machineState []byte) error) error {
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		if dormant, isStored := s.replicas[id].owner.(*dormantOwner); isStored {
			if err := visit(s.replicas[id].Directory(), dormant.stored.MachineState); err != nil {
				return err
			}
		}
	}
	return nil
}
