package raft

import (
	"encoding/binary"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Recovery is a replica's part of an EntryRecovery. The replica may count toward a
// majority from that entry on, so the entry revokes its earlier shutdown records.
type Recovery struct {
	ReplicaID identity.ReplicaID
	// ExemptBootID is the recovering process if its shutdown record was valid, or 0. The
	// record stays valid for that process, or a leader change would block the recovery.
	ExemptBootID identity.BootID
	// Position is that of the entry. It is zero in the entry's data.
	Position Position
	// LineageID supersedes all other lineages of the replica, unless it is zero.
	LineageID identity.LineageID
}

// lineageIDBytes is the size of the last field of a Recovery. A release without lineages
// ignores that field when it reads, and omits it when it writes.
const lineageIDBytes = 8

// MarshalBinary has a fixed size, so that a checkpoint does not grow with the values.
func (r *Recovery) MarshalBinary() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.LittleEndian, r)
	if r.LineageID == 0 {
		encoded = encoded[:len(encoded)-lineageIDBytes]
	}
	return encoded, err
}

// UnmarshalBinary decodes what MarshalBinary returned.
func (r *Recovery) UnmarshalBinary(data []byte) error {
	_, err := binary.Decode(slices.Concat(data, make([]byte, lineageIDBytes)), binary.LittleEndian, r)
	return err
}

// recoveryTable lists recoveries in log order: the last of each member up to the base of
// a log, and all later ones.
type recoveryTable []Recovery

// checkShutdownRecord returns the proof of a recovering process that reports shutdownPosition.
//
// A record becomes false only when its replica recovers. That commits a recovery entry
// on so many other voters that all voters but one include one that still has it, and that
// voter accepts only a candidate or leader that has it too.
func (t recoveryTable) checkShutdownRecord(replicaID identity.ReplicaID, bootID identity.BootID, shutdownPosition Position) diskProof {
	last := t.findLast(replicaID)
	if shutdownPosition != (Position{}) && (shutdownPosition.isAtLeast(last.Position) || last.ExemptBootID == bootID) {
		return proofShutdown
	}
	return proofNone
}

// findLast returns the last recovery of replicaID, or zero.
func (t recoveryTable) findLast(replicaID identity.ReplicaID) Recovery {
	for _, recovery := range slices.Backward(t) {
		if recovery.ReplicaID == replicaID {
			return recovery
		}
	}
	return Recovery{}
}

// getPrefix returns the recoveries up to index. The result aliases t.
func (t recoveryTable) getPrefix(index Index) recoveryTable {
	for len(t) > 0 && t[len(t)-1].Position.Index > index {
		t = t[:len(t)-1]
	}
	return t
}

// compactThrough keeps, of the recoveries up to index, the last of each member of
// configuration. It overwrites t.
func (t recoveryTable) compactThrough(index Index, configuration *Configuration) recoveryTable {
	prefix, kept := t.getPrefix(index), t[:0]
	for offset, recovery := range prefix {
		if configuration.isMember(recovery.ReplicaID) && prefix[offset:].findLast(recovery.ReplicaID) == recovery {
			kept = append(kept, recovery)
		}
	}
	return append(kept, t[len(prefix):]...)
}
