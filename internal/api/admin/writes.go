package admin

import (
	"fmt"
	"strings"

	"github.com/churnlog/churnlog/internal/core/control/controller"
)

// Writes says whether appends work. Its counts are partitions of users' topics.
type Writes struct {
	// IsWorking means that every partition has a leader that accepts appends.
	IsWorking bool `json:"working"`
	// Summary states the other fields in one sentence.
	Summary         string `json:"summary"`
	PartitionCount  int    `json:"partition_count"`
	LeaderlessCount int    `json:"leaderless_count"`
	OutOfSpaceCount int    `json:"out_of_space_count"`
	// BelowMinQuorumCount counts partitions that refuse only appends with acks=all.
	BelowMinQuorumCount int `json:"below_min_insync_count"`
}

func describeWrites(status controller.Status) Writes {
	counts := status.Writes
	summary := summarizeWrites(counts)
	if status.ControllerLeader == "" {
		summary += ", as far as this node knows"
		if counts.OutOfSpaceCount > 0 && counts.CountRefusals() < counts.PartitionCount {
			summary = "at least " + summary // a node knows only the disks of the nodes with which it shares a group
		}
	}
	return Writes{
		IsWorking:           counts.CountRefusals() == 0,
		Summary:             summary,
		PartitionCount:      counts.PartitionCount,
		LeaderlessCount:     counts.LeaderlessCount,
		OutOfSpaceCount:     counts.OutOfSpaceCount,
		BelowMinQuorumCount: counts.BelowMinQuorumCount,
	}
}

func summarizeWrites(counts controller.WriteStatus) string {
	var causes []string
	if counts.LeaderlessCount > 0 {
		causes = append(causes, fmt.Sprintf("%d without a leader", counts.LeaderlessCount))
	}
	if counts.OutOfSpaceCount > 0 {
		causes = append(causes, fmt.Sprintf("%d out of disk space", counts.OutOfSpaceCount))
	}
	if counts.BelowMinQuorumCount > 0 {
		causes = append(causes, fmt.Sprintf("%d below min.insync.replicas, for acks=all", counts.BelowMinQuorumCount))
	}
	switch {
	case counts.PartitionCount == 0:
		return "no topic exists"
	case len(causes) == 0:
		return "all partitions accept appends"
	default:
		return fmt.Sprintf("%d of %d partitions refuse appends (%s)",
			counts.CountRefusals(), counts.PartitionCount, strings.Join(causes, ", "))
	}
}
