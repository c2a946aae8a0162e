package verify

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// confirmTimeout limits the leader's read index round.
	confirmTimeout = 2 * time.Second
	// applyTimeout limits a replica's wait for the read index.
	applyTimeout = 2 * time.Second
	// digestTimeout limits a call that waits for a node's digest queue.
	digestTimeout = 15 * time.Second
	// compareStatesTimeout covers the digests of the other replicas, and then the leader's.
	compareStatesTimeout = confirmTimeout + 2*digestTimeout
)

var (
	// From the coordinator to the leader.
	compareStatesMethod = transport.Method[identity.GroupID, stateComparison]{Name: "verify.compare_states"}
	// From the leader to each other replica.
	digestStateMethod = transport.Method[stateRequest, stateDigest]{Name: "verify.digest_state"}
	// From the coordinator to each replica. The response has one element per range.
	digestFilesMethod = transport.Method[filesRequest, []rangeDigest]{Name: "verify.digest_files"}
)

// errDamaged marks a read that failed a checksum or found a file truncated or missing.
var errDamaged = errcode.New("replica_damaged", "replica is damaged")

type stateComparison struct {
	// Files are the leader's at the read index.
	Files []statemachine.File `cbor:"1,keyasint"`
	// Replicas has every member of the committed configuration.
	Replicas []replicaState `cbor:"2,keyasint"`
}

type replicaState struct {
	Member  identity.Member `cbor:"1,keyasint"`
	IsVoter bool            `cbor:"2,keyasint"`
	// Err is why the replica was not compared. Otherwise EqualsLeader holds at Index.
	Err          *errcode.Error `cbor:"3,keyasint,omitempty"`
	Index        raft.Index     `cbor:"4,keyasint"`
	EqualsLeader bool           `cbor:"5,keyasint"`
}

type stateRequest struct {
	GroupID   identity.GroupID   `cbor:"1,keyasint"`
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"`
	MinIndex  raft.Index         `cbor:"3,keyasint"`
}

type stateDigest struct {
	Index  raft.Index `cbor:"1,keyasint"`
	Digest uint64     `cbor:"2,keyasint"`
}

type filesRequest struct {
	GroupID   identity.GroupID   `cbor:"1,keyasint"`
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"`
	Ranges    []fileRange        `cbor:"3,keyasint"`
}

// fileRange is the bytes of a file from Start up to End.
type fileRange struct {
	Name  string `cbor:"1,keyasint"`
	Start int64  `cbor:"2,keyasint"`
	End   int64  `cbor:"3,keyasint"`
}

type rangeDigest struct {
	Digest uint64 `cbor:"1,keyasint"`
	// IsObsolete means that retention has deleted the file since the read index, or has freed part of the range.
	IsObsolete bool `cbor:"2,keyasint,omitempty"`
}
