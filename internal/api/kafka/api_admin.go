package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listAdminAPIs returns the APIs of admin programs.
func listAdminAPIs() []*api {
	return []*api{
		newAPI(kmsg.CreateTopics, 0, 7, access.CreateTopic, serveOffloaded((*connection).serveCreateTopics)),
		newAPI(kmsg.DeleteTopics, 0, 6, access.DeleteTopic, serveOffloaded((*connection).serveDeleteTopics)),
		newAPI(kmsg.CreatePartitions, 0, 3, access.AlterTopic, serveOffloaded((*connection).serveCreatePartitions)),
		newAPI(kmsg.DeleteRecords, 0, 2, access.DeleteTopic, serveOnLoop((*connection).serveDeleteRecords)),
		newAPI(kmsg.AlterConfigs, 0, 2, access.AlterTopicConfigs, serveOffloaded((*connection).serveAlterConfigs)),
		newAPI(kmsg.IncrementalAlterConfigs, 0, 1, access.AlterTopicConfigs, serveOffloaded((*connection).serveIncrementalAlterConfigs)),
		newAPI(kmsg.DescribeConfigs, 0, 4, access.DescribeTopicConfigs, serveOffloaded((*connection).serveDescribeConfigs)),
		newAPI(kmsg.DescribeLogDirs, 0, 4, access.DescribeCluster, serveAdminAPI((*adminCall).describeLogDirs)),
		newAPI(kmsg.DescribeCluster, 0, 1, access.LogIn, serveAdminAPI((*adminCall).describeCluster)),
		newAPI(kmsg.DescribeQuorum, 0, 1, access.DescribeCluster, serveAdminAPI((*adminCall).describeQuorum)),
		newAPI(kmsg.ListPartitionReassignments, 0, 0, access.DescribeCluster, serveAdminAPI((*adminCall).listReassignments)),
		newAPI(kmsg.AlterPartitionAssignments, 0, 1, access.AlterCluster, serveAdminAPI((*adminCall).alterReassignments)),
		newAPI(kmsg.ElectLeaders, 1, 2, access.AlterCluster, serveAdminAPI((*adminCall).electLeaders)),
		newAPI(kmsg.DescribeUserSCRAMCredentials, 0, 0, access.DescribeRules, serveAdminAPI((*adminCall).describeUsers)),
		newAPI(kmsg.AlterUserSCRAMCredentials, 0, 0, access.AlterCluster, prepareAlterUsers),
		newAPI(kmsg.DescribeClientQuotas, 0, 1, access.DescribeQuotas, serveAdminAPI(describeQuotas)),
		newAPI(kmsg.AlterClientQuotas, 0, 1, access.AlterClusterConfigs, serveAdminAPI(alterQuotas)),
		newAPI(kmsg.DescribeACLs, 0, 3, access.DescribeRules, serveAdminAPI((*adminCall).describeACLs)),
		newAPI(kmsg.CreateACLs, 0, 3, access.AlterCluster, serveAdminAPI((*adminCall).createACLs)),
		newAPI(kmsg.DeleteACLs, 0, 3, access.AlterCluster, serveAdminAPI((*adminCall).deleteACLs)),
	}
}
