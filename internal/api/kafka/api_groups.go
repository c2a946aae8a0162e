package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listGroupAPIs returns the APIs of consumer groups. librdkafka 2.0 uses groups and lz4
// only if the ranges include these lowest versions.
func listGroupAPIs() []*api {
	return []*api{
		newAPI(kmsg.OffsetCommit, 2, 8, access.ReadGroup, scanOffsetCommit, serveGroupAPI((*groupCall).commitOffsets)),
		newAPI(kmsg.OffsetFetch, 1, 7, access.DescribeGroup, scanOffsetFetch, serveGroupAPI((*groupCall).fetchOffsets)),
		newAPI(kmsg.FindCoordinator, 0, 4, access.DescribeGroup, scanFindCoordinator, serveOffloaded((*connection).serveFindCoordinator)),
		newAPI(kmsg.JoinGroup, 0, 9, access.ReadGroup, scanJoinGroup, prepareJoinGroup),
		newAPI(kmsg.Heartbeat, 0, 4, access.ReadGroup, scanHeartbeat, serveGroupAPI((*groupCall).extendSession)),
		newAPI(kmsg.LeaveGroup, 0, 5, access.ReadGroup, scanLeaveGroup, serveGroupAPI((*groupCall).leaveGroup)),
		newAPI(kmsg.SyncGroup, 0, 5, access.ReadGroup, scanSyncGroup, prepareSyncGroup),
		newAPI(kmsg.DescribeGroups, 0, 5, access.DescribeGroup, scanDescribeGroups, serveGroupAPI((*groupCall).describeGroups)),
		newAPI(kmsg.ListGroups, 0, 4, access.DescribeGroup, scanListGroups, serveGroupAPI((*groupCall).listGroups)),
		newAPI(kmsg.DeleteGroups, 0, 2, access.DeleteGroup, scanDeleteGroups, serveGroupAPI((*groupCall).deleteGroups)),
		newAPI(kmsg.OffsetDelete, 0, 0, access.DeleteGroup, scanOffsetDelete, serveGroupAPI((*groupCall).deleteOffsets)),
	}
}
