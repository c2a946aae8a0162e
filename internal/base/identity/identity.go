// Package identity defines the identifiers that consensus depends on.
//
// A host name is a label for people and is never one of them. NodeID, GroupID
// and ReplicaID come from committed counters that only increase, so an ID that
// is at or below its counter and absent from its table is retired, and no
// tombstone has to record that. The zero value of every type means "none".
package identity

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// NodeID identifies one incarnation of a node. A node that joins with an empty
// disk gets a new NodeID, whatever its name.
type NodeID uint64

// GroupID identifies one Raft group. A topic that is created under an earlier
// topic's name gets new GroupIDs.
type GroupID uint64

// ControllerGroupID is the group that replicates the cluster metadata.
const ControllerGroupID GroupID = 1

// ReplicaID identifies one membership of a node in a group. It is unique in the
// cluster: adding the same node to the same group again issues a new ReplicaID.
type ReplicaID uint64

// BootID identifies one run of a node's process.
type BootID uint64

// NewBootID returns a random, nonzero BootID.
func NewBootID(random *rand.Rand) BootID {
	return BootID(random.Uint64N(math.MaxUint64) + 1)
}

// SessionID identifies one replication stream from a leader to a follower. The
// leader issues a new one for each term, ReplicaID, BootID and link.
type SessionID uint64

// BrokerID is the number by which Kafka clients address a node. It is recycled,
// so only client routing may depend on it. The lowest BrokerID is 1.
type BrokerID int32

// Member is a replica and the node that hosts it.
type Member struct {
	ReplicaID ReplicaID `cbor:"1,keyasint"`
	NodeID    NodeID    `cbor:"2,keyasint"`
}

// IsZero reports whether m names no replica.
func (m Member) IsZero() bool { return m.ReplicaID == 0 }

// Token is a random 128-bit value.
type Token [16]byte

// NewToken returns a random Token.
func NewToken(random *rand.Rand) Token {
	var token Token
	binary.LittleEndian.PutUint64(token[:8], random.Uint64())
	binary.LittleEndian.PutUint64(token[8:], random.Uint64())
	return token
}

// ClusterID identifies a cluster for its whole life.
type ClusterID Token

// ParseClusterID parses the form that ClusterID.String returns, in either
// letter case and with any surrounding white space.
func ParseClusterID(text string) (ClusterID, error) {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(ClusterID{}) {
		return ClusterID{}, fmt.Errorf("parse cluster ID %q: expected 32 hexadecimal digits", text)
	}
	return ClusterID(decoded), nil
}

// IsZero reports whether id names no cluster.
func (id ClusterID) IsZero() bool { return id == ClusterID{} }

// String returns id as 32 hexadecimal digits.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }
