package identity

import (
	"encoding/binary"
	"math/rand/v2"
)

// LineageID identifies consecutive processes of one node, each of which has proved that it
// resumes the data directory of its predecessor. A start without that proof begins another
// lineage, so a copy of a directory never has the LineageID of its original.
//
// It is zero for a release that has no lineages.
type LineageID uint64

// NewLineageID returns a random, nonzero LineageID.
func NewLineageID(random *rand.Rand) LineageID { return LineageID(NewBootID(random)) }

// DeriveFirstLineageID returns the lineage of the process that has drawn joinToken.
func DeriveFirstLineageID(joinToken Token) LineageID {
	return LineageID(max(binary.LittleEndian.Uint64(joinToken[:]), 1))
}

// ConflictsWith reports whether both lineages are known and differ.
func (id LineageID) ConflictsWith(other LineageID) bool { return id != 0 && other != 0 && id != other }

// LineageCommit is the change of the metadata that has made a lineage the current one of its
// node. The LineageID is random, so the commit exists in only one history of a cluster.
type LineageCommit struct {
	NodeID      NodeID    `cbor:"1,keyasint"`
	LineageID   LineageID `cbor:"2,keyasint"`
	ViewVersion uint64    `cbor:"3,keyasint"`
}
