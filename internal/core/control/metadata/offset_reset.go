package metadata

import (
	"bytes"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// resetMarkBytes is the length of the prefix that History.Token shares with the ClusterID in place of
// History.ResetsOffsets, if the History started before version.OffsetResetFlag.
const resetMarkBytes = 8

// NeedsOffsetReset reports whether a fork or a disaster recovery may have shortened a partition,
// and consumer groups may still have offsets beyond its end. Such a partition refuses appends,
// because those groups would skip them. The controller closes its move after the reset.
func (v *View) NeedsOffsetReset(groupID identity.GroupID) bool {
	if v.InitialClusterID.IsZero() && v.CountMoves() == 0 {
		return false
	}
	group, _ := v.GetGroup(groupID)
	if group.Kind != statemachine.KindPartition || !v.IsForking() && group.MoveReason != ReasonRecover {
		return false
	}
	if topic, _ := v.GetTopicByID(group.TopicID); topic.IsDeleting {
		return false
	}
	return v.IsForking() || group.IsRestarting() || v.isUnreportedInMarkedHistory(group)
}

func (v *View) isUnreportedInMarkedHistory(group Group) bool {
	controllerGroup, _ := v.GetGroup(identity.ControllerGroupID)
	return group.IsMoving() && group.Move.Version == controllerGroup.Origin.MoveVersion &&
		(v.History.ResetsOffsets || bytes.Equal(v.History.Token[:resetMarkBytes], v.ClusterID[:resetMarkBytes]))
}

// markPendingOffsetResets makes history, which starts from v, inherit the pending resets of v.
func (v *View) markPendingOffsetResets(history *identity.History) {
	history.ResetsOffsets = false
	for group := range v.Groups() {
		if v.NeedsOffsetReset(group.ID) {
			if history.ResetsOffsets = v.Supports(version.OffsetResetFlag); !history.ResetsOffsets {
				copy(history.Token[:resetMarkBytes], v.ClusterID[:])
			}
			return
		}
	}
}
