package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/auth"
)

// listGroupAPIs returns the APIs of consumer groups. librdkafka 2.0 uses groups and lz4
// only if the ranges include these lowest versions.
func listGroupAPIs() []*api {
	return []*api{
		newAPI(kmsg.OffsetCommit, 2, 8, auth.RoleRead, scanOffsetCommit, serveGroupAPI((*groupCall).commitOffsets)),
		newAPI(kmsg.OffsetFetch, 1, 7, auth.RoleMonitor, scanOffsetFetch, serveGroupAPI((*groupCall).fetchOffsets)),
		newAPI(kmsg.FindCoordinator, 0, 4, auth.RoleMonitor, scanFindCoordinator, serveInOrder((*connection).serveFindCoordinator)),
		newAPI(kmsg.JoinGroup, 0, 9, auth.RoleRead, scanJoinGroup, startJoinGroup),
		newAPI(kmsg.Heartbeat, 0, 4, auth.RoleRead, scanHeartbeat, serveGroupAPI((*groupCall).extendSession)),
		newAPI(kmsg.LeaveGroup, 0, 5, auth.RoleRead, scanLeaveGroup, serveGroupAPI((*groupCall).leaveGroup)),
		newAPI(kmsg.SyncGroup, 0, 5, auth.RoleRead, scanSyncGroup, startSyncGroup),
		newAPI(kmsg.DescribeGroups, 0, 5, auth.RoleMonitor, scanDescribeGroups, serveGroupAPI((*groupCall).describeGroups)),
		newAPI(kmsg.ListGroups, 0, 4, auth.RoleMonitor, scanListGroups, serveGroupAPI((*groupCall).listGroups)),
		newAPI(kmsg.DeleteGroups, 0, 2, auth.RoleAdmin, scanDeleteGroups, serveGroupAPI((*groupCall).deleteGroups)),
		newAPI(kmsg.OffsetDelete, 0, 0, auth.RoleAdmin, scanOffsetDelete, serveGroupAPI((*groupCall).deleteOffsets)),
	}
}
