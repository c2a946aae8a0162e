package wire

// MinBatchLeaveVersion is the first version of LeaveGroup with a list of members.
const MinBatchLeaveVersion = 3

// MinBatchOffsetFetchVersion is the first version of OffsetFetch with a list of groups.
const MinBatchOffsetFetchVersion = 8

func (s *layoutScanner) skipStringFromVersion(minVersion int16) {
	if s.version >= minVersion {
		s.skipString()
	}
}

// skipGroupSender skips the group, generation, member ID and instance ID.
func (s *layoutScanner) skipGroupSender(minInstanceIDVersion int16) {
	s.skipString()
	s.skipInt32()
	s.skipString()
	s.skipStringFromVersion(minInstanceIDVersion)
}

func (s *layoutScanner) skipNamedBytes() {
	s.skipString()
	s.skipBytes()
}

func scanOffsetCommit(s *layoutScanner) {
	s.skipGroupSender(7)
	if s.version <= 4 {
		s.skip(int64Bytes) // retention time
	}
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skip(int32Bytes + int64Bytes)  // partition, offset
			s.skipFromVersion(6, int32Bytes) // leader epoch
			s.skipString()                   // metadata
		})
	})
}

func scanOffsetFetch(s *layoutScanner) {
	skipGroup := func() {
		s.skipString()                   // group
		s.skipStringFromVersion(9)       // member ID
		s.skipFromVersion(9, int32Bytes) // member epoch
		s.skipTopicPartitions()
	}
	if s.version >= MinBatchOffsetFetchVersion {
		s.skipStructs(skipGroup)
	} else {
		skipGroup()
	}
	s.skipFromVersion(7, int8Bytes) // require stable
}

func scanOffsetDelete(s *layoutScanner) {
	s.skipString() // group
	s.skipTopicPartitions()
}

func scanJoinGroup(s *layoutScanner) {
	s.skipString()                   // group
	s.skipInt32()                    // session timeout
	s.skipFromVersion(1, int32Bytes) // rebalance timeout
	s.skipString()                   // member ID
	s.skipStringFromVersion(5)       // instance ID
	s.skipString()                   // protocol type
	s.skipStructs(s.skipNamedBytes)  // protocols
	s.skipStringFromVersion(8)       // reason
}

func scanHeartbeat(s *layoutScanner) { s.skipGroupSender(3) }

func scanLeaveGroup(s *layoutScanner) {
	s.skipString() // group
	if s.version < MinBatchLeaveVersion {
		s.skipString() // member ID
		return
	}
	s.skipStructs(func() {
		s.skipString()             // member ID
		s.skipString()             // instance ID
		s.skipStringFromVersion(5) // reason
	})
}

func scanSyncGroup(s *layoutScanner) {
	s.skipGroupSender(3)
	s.skipStringFromVersion(5)      // protocol type
	s.skipStringFromVersion(5)      // protocol
	s.skipStructs(s.skipNamedBytes) // assignments
}

func scanDescribeGroups(s *layoutScanner) {
	s.skipArray(s.skipString)       // groups
	s.skipFromVersion(3, int8Bytes) // include authorized operations
}

func scanListGroups(s *layoutScanner) {
	if s.version >= 4 {
		s.skipArray(s.skipString) // states
	}
	if s.version >= 5 {
		s.skipArray(s.skipString) // types
	}
}

func scanDeleteGroups(s *layoutScanner) { s.skipArray(s.skipString) }

func scanFindCoordinator(s *layoutScanner) {
	if s.version <= 3 {
		s.skipString() // key
	}
	s.skipFromVersion(1, int8Bytes) // key type
	if s.version >= 4 {
		s.skipArray(s.skipString) // keys
	}
}

func scanConsumerGroupHeartbeat(s *layoutScanner) {
	s.skipString()             // group
	s.skipString()             // member ID
	s.skipInt32()              // member epoch
	s.skipString()             // instance ID
	s.skipString()             // rack ID
	s.skipInt32()              // rebalance timeout
	s.skipArray(s.skipString)  // topics
	s.skipStringFromVersion(1) // regular expression
	s.skipString()             // assignor
	s.skipStructs(func() {
		s.skip(uuidBytes)
		s.skipArray(s.skipInt32) // partitions
	})
}

func scanConsumerGroupDescribe(s *layoutScanner) {
	s.skipArray(s.skipString) // groups
	s.skip(int8Bytes)         // include authorized operations
}
