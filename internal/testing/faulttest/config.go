// Package faulttest runs `churnlog serve` processes under faults, membership churn and
// Kafka load, and checks what the clients observed.
//
// A run is a series of rounds. In a round, faults of all four classes overlap: churn,
// network, process and disk. The cluster must then become healthy and pass `verify`
// while the load continues. A round has at most one disk fault, on a minority of any
// group, which keeps the run within the fault model of docs/guarantees.md.
//
// The seed selects the faults, their targets and their durations. The operating system
// decides how they interleave, so a run does not replay exactly.
package faulttest

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Config describes a run. Start from DefaultConfig.
type Config struct {
	// BinaryPath is the churnlog executable.
	BinaryPath string
	// ParentDirectory gets one subdirectory for the run, which is deleted if the run
	// passes. If empty, it is the temporary directory.
	ParentDirectory string
	// Duration is the time after which no further round starts.
	Duration time.Duration
	Seed     uint64
	// FaultNames is a subset of ListFaultNames.
	FaultNames []string
	// StaleRejoinCount, if positive, replaces Duration and FaultNames: nodes rejoin their
	// groups until this many rejoins have had a stale acknowledgement.
	StaleRejoinCount int
	// ChangingTopicCount is the number of topics that are altered, extended, trimmed and re-created during the faults.
	ChangingTopicCount int
	// HasRemoteStorage gives the checked and the expiring topic remote storage, in a directory, with small segments and faults.
	HasRemoteStorage bool

	NodeCount      int
	PartitionCount int
	ReplicaCount   int

	// Progress gets a line for the start and the end of each fault.
	Progress io.Writer
}

// DefaultConfig returns a Config that lacks only BinaryPath.
func DefaultConfig() Config {
	return Config{
		Duration: time.Minute, Seed: 1, FaultNames: ListFaultNames(),
		NodeCount: 7, PartitionCount: 12, ReplicaCount: 5, Progress: io.Discard,
	}
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	// Churn and a disk fault can each remove one node at the same time.
	minNodeCount := c.ReplicaCount + 2
	switch {
	case c.ChangingTopicCount < 0:
		return fmt.Errorf("changing topic count is %d, expected at least 0", c.ChangingTopicCount)
	case c.Duration <= 0:
		return fmt.Errorf("duration is %s, expected a positive value", c.Duration)
	case c.StaleRejoinCount < 0:
		return fmt.Errorf("stale rejoin count is %d, expected at least 0", c.StaleRejoinCount)
	case c.PartitionCount < 1:
		return fmt.Errorf("partition count is %d, expected at least 1", c.PartitionCount)
	case c.ReplicaCount != 3 && c.ReplicaCount != 5:
		return fmt.Errorf("replica count is %d, expected 3 or 5", c.ReplicaCount)
	case c.NodeCount < minNodeCount:
		return fmt.Errorf("node count is %d, expected at least %d for %d replicas", c.NodeCount, minNodeCount, c.ReplicaCount)
	}
	for _, name := range c.FaultNames {
		if !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
	}
	return nil
}
