package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/raft"
)

const (
	// diskStallTimeout is how long the store may make no progress before the node gives up its leaders.
	diskStallTimeout = 2 * time.Second
	// diskProbationTime keeps leaders from returning between the syncs of a very slow disk.
	diskProbationTime = 10 * time.Second
)

type diskHealth struct {
	// isStalled means that the node could not even store its own vote.
	isStalled bool
	// isDegraded means that the node can lead, but any other would do it better.
	isDegraded    bool
	degradedUntil time.Time
}

func (h *Host) updateDiskHealth(now time.Time) {
	disk, stallTime := &h.disk, h.config.Store.MeasureStall()
	disk.isStalled = stallTime > diskStallTimeout
	if isFaulty := h.config.IsDiskFaulty(); disk.isStalled || isFaulty {
		if !disk.isDegraded {
			h.config.Logger.Warn("the disk is stalled or faulty: handing over leadership", "stall_time", stallTime, "is_faulty", isFaulty)
		}
		disk.degradedUntil = now.Add(diskProbationTime)
	}
	disk.isDegraded = now.Before(disk.degradedUntil)
}

// isFutilePreVote reports whether message would start an election that this node cannot
// finish, and that would take the votes which another candidate needs.
func (h *Host) isFutilePreVote(message *raft.Message) bool {
	return h.disk.isStalled && message.Kind == raft.MessagePreVote
}
