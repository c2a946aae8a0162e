package verify

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Kind classifies a Finding. Its values appear in the admin API.
type Kind string

// Every kind but KindSkipped fails a run.
const (
	// KindDiverged is a replica whose contents differ from those of the others.
	KindDiverged Kind = "diverged"
	// KindDamaged is a replica with a file that is missing, truncated or fails a checksum.
	KindDamaged Kind = "damaged"
	// KindUnverified is a voter, or a whole group, that could not be compared in time.
	KindUnverified Kind = "unverified"
	// KindSkipped was not compared and counts toward no quorum: a learner that is
	// catching up, a replica that left its group, or a group that was deleted.
	KindSkipped Kind = "skipped"
)

// Finding is a replica that was not shown to equal the others. If it concerns a
// whole group, ReplicaID, NodeID and NodeName are zero.
type Finding struct {
	Kind      Kind               `json:"kind"`
	Topic     string             `json:"topic"`
	Partition int32              `json:"partition"`
	ReplicaID identity.ReplicaID `json:"replica_id,omitempty"`
	NodeID    identity.NodeID    `json:"node_id,omitempty"`
	NodeName  string             `json:"node_name,omitempty"`
	Reason    string             `json:"reason"`
}

// String returns the finding as one line of text.
func (f Finding) String() string {
	subject := fmt.Sprintf("%s/%d", f.Topic, f.Partition)
	if f.ReplicaID != 0 {
		subject += fmt.Sprintf(" on %s (node %d, replica %d)", f.NodeName, f.NodeID, f.ReplicaID)
	}
	return fmt.Sprintf("%s: %s: %s", f.Kind, subject, f.Reason)
}

// Report is the result of a Run.
type Report struct {
	// HasPassed means that all voters of every group hold the same, intact contents.
	HasPassed  bool `json:"passed"`
	GroupCount int  `json:"group_count"`
	// VerifiedReplicaCount counts the replicas without a finding.
	VerifiedReplicaCount int `json:"verified_replica_count"`
	// ReadBytes is the sum over all replicas and attempts.
	ReadBytes int64 `json:"read_bytes"`
	// Findings is ordered by group and replica.
	Findings []Finding `json:"findings"`
}

// CountFindings returns the number of findings of one kind.
func (r *Report) CountFindings(kind Kind) int {
	count := 0
	for _, finding := range r.Findings {
		if finding.Kind == kind {
			count++
		}
	}
	return count
}

// Check returns nil if the run has passed, and otherwise an error with the numbers of findings.
func (r *Report) Check() error {
	if r.HasPassed {
		return nil
	}
	return fmt.Errorf("verification failed: %d diverged, %d damaged, %d unverified",
		r.CountFindings(KindDiverged), r.CountFindings(KindDamaged), r.CountFindings(KindUnverified))
}

// FormatSummary returns the result as one line of text, without the findings.
func (r *Report) FormatSummary() string {
	result := "FAILED"
	if r.HasPassed {
		result = "passed"
	}
	return fmt.Sprintf("%s: %s of %s verified, %s, %s read", result, english.Plural(r.VerifiedReplicaCount, "replica", ""),
		english.Plural(r.GroupCount, "group", ""), english.Plural(len(r.Findings), "finding", ""), humanize.IBytes(uint64(r.ReadBytes)))
}

// Progress is the state of a Run so far.
type Progress struct {
	GroupCount         int   `json:"group_count"`
	FinishedGroupCount int   `json:"finished_group_count"`
	ReadBytes          int64 `json:"read_bytes"`
}
