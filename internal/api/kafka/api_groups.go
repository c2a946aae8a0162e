package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
)

// listGroupAPIs returns the APIs of consumer groups. librdkafka 2.0 uses groups and lz4
// only if the ranges include these lowest versions.
func listGroupAPIs() []*api {
	return []*api{
		newAPI(kmsg.OffsetCommit, 2, 8, account.RoleRead, scanOffsetCommit, serveGroupAPI((*groupCall).commitOffsets)),
		newAPI(kmsg.OffsetFetch, 1, 7, account.RoleMonitor, scanOffsetFetch, serveGroupAPI((*groupCall).fetchOffsets)),
		newAPI(kmsg.FindCoordinator, 0, 4, account.RoleMonitor, scanFindCoordinator, serveOffloaded((*connection).serveFindCoordinator)),
		newAPI(kmsg.JoinGroup, 0, 9, account.RoleRead, scanJoinGroup, prepareJoinGroup),
		newAPI(kmsg.Heartbeat, 0, 4, account.RoleRead, scanHeartbeat, serveGroupAPI((*groupCall).extendSession)),
		newAPI(kmsg.LeaveGroup, 0, 5, account.RoleRead, scanLeaveGroup, serveGroupAPI((*groupCall).leaveGroup)),
		newAPI(kmsg.SyncGroup, 0, 5, account.RoleRead, scanSyncGroup, prepareSyncGroup),
		newAPI(kmsg.DescribeGroups, 0, 5, account.RoleMonitor, scanDescribeGroups, serveGroupAPI((*groupCall).describeGroups)),
		newAPI(kmsg.ListGroups, 0, 4, account.RoleMonitor, scanListGroups, serveGroupAPI((*groupCall).listGroups)),
		newAPI(kmsg.DeleteGroups, 0, 2, account.RoleAdmin, scanDeleteGroups, serveGroupAPI((*groupCall).deleteGroups)),
		newAPI(kmsg.OffsetDelete, 0, 0, account.RoleAdmin, scanOffsetDelete, serveGroupAPI((*groupCall).deleteOffsets)),
	}
}
