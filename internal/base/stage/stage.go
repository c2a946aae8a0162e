// Package stage names the stages of Produce and Fetch requests, and summarizes their durations.
//
// The stages of a request do not overlap, and their durations add up to its time in the node.
package stage

import (
	"fmt"
	"slices"
	"time"
)

// Kind is the API of a request. The numbers are part of the peer protocol.
type Kind uint8

// The traced APIs.
const (
	Produce Kind = iota
	Fetch
	KindCount
)

var kindNames = [KindCount]string{"produce", "fetch"}

func (k Kind) String() string { return kindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error {
	index := slices.Index(kindNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("request kind %q: expected one of %q", text, kindNames)
	}
	*k = Kind(index)
	return nil
}

// ListStages returns the stages that a request of kind k can have, in their order.
func (k Kind) ListStages() []Stage {
	if k == Produce {
		return []Stage{Receive, Admission, WALSync, Replication, Apply, Forward, Pipeline, Respond}
	}
	return []Stage{Receive, Pipeline, Pacing, Confirm, Forward, Wait, Read, Respond}
}

// Stage is one part of a request's time in a node.
type Stage uint8

const (
	// Receive lasts from the read of a request's first byte until it is decoded and validated.
	Receive Stage = iota
	// Admission is the wait for a place in the Raft log, also during a leader change.
	Admission
	// WALSync ends when the leader's WAL has the entry, or at the commit if that is earlier.
	WALSync
	// Replication is the rest of the time until the commit.
	Replication
	// Apply lasts from the commit until the connection has the result.
	Apply
	// Forward is the time of a request that goes through the router, to a leader on any node.
	Forward
	// Pipeline is the wait for the connection's earlier requests and its writer.
	Pipeline
	// Pacing is the pause of a consumer that reads a backlog.
	Pacing
	// Confirm is the confirmation of the leadership with a quorum.
	Confirm
	// Wait is the long poll for new records.
	Wait
	// Read is the copy of records from memory or segment files.
	Read
	// Respond ends when the kernel has accepted the response.
	Respond
	// Count is the number of stages.
	Count
)

var stageNames = [Count]string{
	"receive", "admission", "wal_sync", "replication", "apply", "forward", "pipeline", "pacing", "confirm", "wait", "read", "respond",
}

func (s Stage) String() string { return stageNames[s] }

// IsIntentional reports whether s is a wait by design, which is no part of a request's latency.
func (s Stage) IsIntentional() bool { return s == Wait || s == Pacing }

// Durations has the time of one request in each stage.
type Durations [Count]time.Duration

// GetLatency returns the sum of the stages that are not intentional.
func (d *Durations) GetLatency() (sum time.Duration) {
	for _, duration := range d {
		sum += duration
	}
	return sum - d[Wait] - d[Pacing]
}
