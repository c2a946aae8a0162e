package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listGroupAPIs returns the APIs of consumer groups. librdkafka 2.0 uses groups and lz4
// only if the ranges include these lowest versions.
func listGroupAPIs() []*api {
	return []*api{
		newAPI(kmsg.OffsetCommit, 2, 9, access.ReadGroup, serveGroupAPI((*groupCall).commitOffsets)),
		newAPI(kmsg.OffsetFetch, 1, 9, access.DescribeGroup, serveGroupAPI((*groupCall).fetchOffsets)),
		newAPI(kmsg.FindCoordinator, 0, 6, access.DescribeGroup, serveOffloaded((*connection).serveFindCoordinator)),
		newAPI(kmsg.JoinGroup, 0, 9, access.ReadGroup, prepareJoinGroup),
		newAPI(kmsg.Heartbeat, 0, 4, access.ReadGroup, serveGroupAPI((*groupCall).extendSession)),
		newAPI(kmsg.LeaveGroup, 0, 5, access.ReadGroup, serveGroupAPI((*groupCall).leaveGroup)),
		newAPI(kmsg.SyncGroup, 0, 5, access.ReadGroup, prepareSyncGroup),
		newAPI(kmsg.DescribeGroups, 0, 6, access.DescribeGroup, serveGroupAPI((*groupCall).describeGroups)),
		newAPI(kmsg.ListGroups, 0, 5, access.DescribeGroup, serveGroupAPI((*groupCall).listGroups)),
		newAPI(kmsg.DeleteGroups, 0, 2, access.DeleteGroup, serveGroupAPI((*groupCall).deleteGroups)),
		newAPI(kmsg.OffsetDelete, 0, 0, access.DeleteGroup, serveGroupAPI((*groupCall).deleteOffsets)),
		newAPI(kmsg.ConsumerGroupHeartbeat, 0, 1, access.ReadGroup, prepareConsumerHeartbeat),
		newAPI(kmsg.ConsumerGroupDescribe, 0, 1, access.DescribeGroup, serveGroupAPI((*groupCall).describeConsumerGroups)),
	}
}
