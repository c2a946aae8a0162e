package throttle

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const requestTimeout = 10 * time.Second

// Method tells a voter about the target of a move that may not gain on the producers.
var Method = transport.Method[Request, struct{}]{Name: "replica.throttle"}

// Request has either a ReplicaID or a Rate.
type Request struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// ReplicaID is that of a sender whose copy stagnates, although it never gets far enough to miss the log.
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"`
	Rate      *CatchUpRate       `cbor:"4,keyasint,omitempty"`
}

// CatchUpRate is the rate at which a replica receives its backlog, from files or from the log. Key 3 is retired.
type CatchUpRate struct {
	ReplicaID      identity.ReplicaID `cbor:"1,keyasint"`
	BytesPerSecond int64              `cbor:"2,keyasint"`
}

// Send ignores the outcome, because every request is repeated.
func (r Request) Send(links *transport.Transport, to identity.NodeID) {
	Method.Call(links, to, r, requestTimeout, func(struct{}, error) {})
}
