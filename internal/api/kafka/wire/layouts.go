package wire

import "github.com/twmb/franz-go/pkg/kmsg"

// layouts has the scanner of each API that the server supports.
var layouts = [kmsg.MaxKey + 1]func(*layoutScanner){
	kmsg.AlterConfigs:            scanAlterConfigs,
	kmsg.ApiVersions:             scanAPIVersions,
	kmsg.CreateACLs:              scanACLs,
	kmsg.CreatePartitions:        scanCreatePartitions,
	kmsg.CreateTopics:            scanCreateTopics,
	kmsg.DeleteACLs:              scanACLs,
	kmsg.DeleteGroups:            scanDeleteGroups,
	kmsg.DeleteRecords:           scanDeleteRecords,
	kmsg.DeleteTopics:            scanDeleteTopics,
	kmsg.DescribeACLs:            scanACL,
	kmsg.DescribeCluster:         scanDescribeCluster,
	kmsg.DescribeConfigs:         scanDescribeConfigs,
	kmsg.DescribeGroups:          scanDescribeGroups,
	kmsg.DescribeLogDirs:         scanDescribeLogDirs,
	kmsg.Fetch:                   scanFetch,
	kmsg.FindCoordinator:         scanFindCoordinator,
	kmsg.Heartbeat:               scanHeartbeat,
	kmsg.IncrementalAlterConfigs: scanIncrementalAlterConfigs,
	kmsg.InitProducerID:          scanInitProducerID,
	kmsg.JoinGroup:               scanJoinGroup,
	kmsg.LeaveGroup:              scanLeaveGroup,
	kmsg.ListGroups:              scanListGroups,
	kmsg.ListOffsets:             scanListOffsets,
	kmsg.Metadata:                scanMetadata,
	kmsg.OffsetCommit:            scanOffsetCommit,
	kmsg.OffsetDelete:            scanOffsetDelete,
	kmsg.OffsetFetch:             scanOffsetFetch,
	kmsg.OffsetForLeaderEpoch:    scanOffsetForLeaderEpoch,
	kmsg.Produce:                 scanProduce,
	kmsg.SASLAuthenticate:        scanSASLAuthenticate,
	kmsg.SASLHandshake:           scanSASLHandshake,
	kmsg.SyncGroup:               scanSyncGroup,
}
