package wire

func scanCreateTopics(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()                  // topic
		s.skip(int32Bytes + int16Bytes) // partition count, replication factor
		s.skipStructs(func() {
			s.skipInt32()            // partition
			s.skipArray(s.skipInt32) // assigned brokers
		})
		s.skipStructs(func() {
			s.skipString() // config name
			s.skipString() // config value
		})
	})
	s.skipInt32()                   // timeout
	s.skipFromVersion(1, int8Bytes) // validate only
}

func scanDeleteTopics(s *layoutScanner) {
	if s.version <= 5 {
		s.skipArray(s.skipString) // topics
	} else {
		s.skipStructs(func() {
			s.skipString()    // topic
			s.skip(uuidBytes) // topic ID
		})
	}
	s.skipInt32() // timeout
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

// scanACL covers a rule and a filter.
func scanACL(s *layoutScanner) {
	s.skip(int8Bytes)               // resource type
	s.skipString()                  // resource name
	s.skipFromVersion(1, int8Bytes) // pattern type
	s.skipString()                  // principal
	s.skipString()                  // host
	s.skip(2 * int8Bytes)           // operation, permission type
}

func scanACLs(s *layoutScanner) { s.skipStructs(func() { scanACL(s) }) }

func scanListReassignments(s *layoutScanner) {
	s.skipInt32() // timeout
	s.skipTopicPartitions()
}

func scanAlterReassignments(s *layoutScanner) {
	s.skipInt32()                   // timeout
	s.skipFromVersion(1, int8Bytes) // allow replication factor change
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skipInt32()            // partition
			s.skipArray(s.skipInt32) // replicas
		})
	})
}

func scanElectLeaders(s *layoutScanner) {
	s.skipFromVersion(1, int8Bytes) // election type
	s.skipTopicPartitions()
	s.skipInt32() // timeout
}

func scanDescribeQuorum(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()             // topic
		s.skipStructs(s.skipInt32) // partitions
	})
}

func scanDescribeUsers(s *layoutScanner) { s.skipStructs(s.skipString) }

func scanAlterUsers(s *layoutScanner) {
	s.skipStructs(func() { // deletions
		s.skipString()    // user
		s.skip(int8Bytes) // mechanism
	})
	s.skipStructs(func() { // upsertions
		s.skipString()                 // user
		s.skip(int8Bytes + int32Bytes) // mechanism, iterations
		s.skipBytes()                  // salt
		s.skipBytes()                  // salted password
	})
}
