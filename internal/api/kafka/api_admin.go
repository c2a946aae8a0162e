package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/access"
)

// listAdminAPIs returns the APIs of admin programs.
func listAdminAPIs() []*api {
	return []*api{
		newAPI(kmsg.CreateTopics, 0, 7, access.CreateTopic, scanCreateTopics, serveOffloaded((*connection).serveCreateTopics)),
		newAPI(kmsg.DeleteTopics, 0, 6, access.DeleteTopic, scanDeleteTopics, serveOffloaded((*connection).serveDeleteTopics)),
		newAPI(kmsg.CreatePartitions, 0, 3, access.AlterTopic, scanCreatePartitions, serveOffloaded((*connection).serveCreatePartitions)),
		newAPI(kmsg.DeleteRecords, 0, 2, access.DeleteTopic, scanDeleteRecords, serveOnLoop((*connection).serveDeleteRecords)),
		newAPI(kmsg.AlterConfigs, 0, 2, access.AlterTopicConfigs, scanAlterConfigs, serveOffloaded((*connection).serveAlterConfigs)),
		newAPI(kmsg.IncrementalAlterConfigs, 0, 1, access.AlterTopicConfigs, scanIncrementalAlterConfigs,
			serveOffloaded((*connection).serveIncrementalAlterConfigs)),
		newAPI(kmsg.DescribeConfigs, 0, 4, access.DescribeTopicConfigs, scanDescribeConfigs, serveOffloaded((*connection).serveDescribeConfigs)),
		newAPI(kmsg.DescribeLogDirs, 0, 4, access.DescribeCluster, scanDescribeLogDirs, serveOffloaded((*connection).serveDescribeLogDirs)),
		newAPI(kmsg.DescribeCluster, 0, 1, access.DescribeCluster, scanDescribeCluster, serveOffloaded((*connection).serveDescribeCluster)),
	}
}

func scanCreatePartitions(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()                                     // topic
		s.skipInt32()                                      // partition count
		s.skipStructs(func() { s.skipArray(s.skipInt32) }) // assigned brokers
	})
	s.skip(int32Bytes + int8Bytes) // timeout, validate only
}

func scanDeleteRecords(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()                                            // topic
		s.skipStructs(func() { s.skip(int32Bytes + int64Bytes) }) // partition, offset
	})
	s.skipInt32() // timeout
}

func scanAlterConfigs(s *layoutScanner) { scanConfigUpdates(s, 0) }

func scanIncrementalAlterConfigs(s *layoutScanner) { scanConfigUpdates(s, int8Bytes) }

func scanConfigUpdates(s *layoutScanner, operationBytes int) {
	s.skipStructs(func() {
		s.skip(int8Bytes) // resource type
		s.skipString()    // resource name
		s.skipStructs(func() {
			s.skipString() // config name
			s.skip(operationBytes)
			s.skipString() // config value
		})
	})
	s.skip(int8Bytes) // validate only
}

func scanDescribeConfigs(s *layoutScanner) {
	s.skipStructs(func() {
		s.skip(int8Bytes)         // resource type
		s.skipString()            // resource name
		s.skipArray(s.skipString) // config names
	})
	s.skipFromVersion(1, int8Bytes) // include synonyms
	s.skipFromVersion(3, int8Bytes) // include documentation
}

func scanDescribeLogDirs(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()           // topic
		s.skipArray(s.skipInt32) // partitions
	})
}

func scanDescribeCluster(s *layoutScanner) {
	s.skip(int8Bytes)               // include cluster operations
	s.skipFromVersion(1, int8Bytes) // endpoint type
}
