package metadata

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// UncommittedTail describes records that a recovery or a fork has kept, and that no replica knew to be
// committed. A lost leader may have served other records at their offsets. It requires version.V3.
type UncommittedTail struct {
	StartOffset int64 `cbor:"1,keyasint"`
	// LeaderEpoch is that of the kept log's last entry. The leader of that epoch had the whole tail.
	LeaderEpoch int32 `cbor:"2,keyasint"`
	// Generation is the one that started with the tail, or 0 if a fork started none.
	Generation raft.Generation `cbor:"-"`
	// IsResetPending holds until the offsets of consumer groups have been reset.
	IsResetPending bool `cbor:"-"`
}

// LimitCommittedOffset lowers offset to the start of each tail that awaits its reset, and that a consumer group
// which has committed leaderEpoch may not have read.
func (g Group) LimitCommittedOffset(offset int64, leaderEpoch int32) int64 {
	return g.limitOffset(offset, leaderEpoch, func(tail UncommittedTail) bool { return tail.IsResetPending })
}

// LimitEpochEnd lowers endOffset to the start of each tail that the leader of leaderEpoch may have replaced.
func (g Group) LimitEpochEnd(endOffset int64, leaderEpoch int32) int64 {
	return g.limitOffset(endOffset, leaderEpoch, func(tail UncommittedTail) bool {
		return leaderEpoch < tail.Generation.GetFirstTerm().GetLeaderEpoch()
	})
}

func (g Group) limitOffset(offset int64, leaderEpoch int32, isApplicable func(UncommittedTail) bool) int64 {
	for _, tail := range g.UncommittedTails {
		if leaderEpoch != tail.LeaderEpoch && isApplicable(tail) {
			offset = min(offset, tail.StartOffset)
		}
	}
	return offset
}

// addUncommittedTail must follow the start of the group's generation, if t has one. tail may be nil.
func (t *transaction) addUncommittedTail(groupID identity.GroupID, tail *UncommittedTail) {
	if tail == nil {
		return
	}
	group, _ := t.GetGroup(groupID)
	added := UncommittedTail{StartOffset: tail.StartOffset, LeaderEpoch: tail.LeaderEpoch, IsResetPending: true}
	if group.IsRestarting() {
		added.Generation = group.Origin.Generation
	}
	group.UncommittedTails = append(slices.Clone(group.UncommittedTails), added)
	t.writeGroup(group)
}

// finishTailResets returns the tails that LimitEpochEnd still needs after the offset reset.
func finishTailResets(tails []UncommittedTail) (kept []UncommittedTail) {
	for _, tail := range tails {
		if tail.IsResetPending = false; tail.Generation > 0 {
			kept = append(kept, tail)
		}
	}
	return kept
}
