package wire

// MinFetchTopicIDVersion is the first version of Fetch that names topics by their IDs.
const MinFetchTopicIDVersion = 13

func scanProduce(s *layoutScanner) {
	if s.version >= 3 {
		s.skipString() // transactional ID
	}
	s.skip(int16Bytes + int32Bytes) // acks, timeout
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skipInt32() // partition
			s.skipBytes() // records
		})
	})
}

func scanFetch(s *layoutScanner) {
	skipTopic := func() {
		if s.version >= MinFetchTopicIDVersion {
			s.skip(uuidBytes)
		} else {
			s.skipString()
		}
	}
	if s.version <= 14 {
		s.skipInt32() // replica ID
	}
	s.skip(3*int32Bytes + int8Bytes)   // max wait, min bytes, max bytes, isolation level
	s.skipFromVersion(7, 2*int32Bytes) // session ID and epoch
	s.skipStructs(func() {
		skipTopic()
		s.skipStructs(func() {
			s.skip(2*int32Bytes + int64Bytes) // partition, max bytes, offset
			s.skipFromVersion(5, int64Bytes)  // log start offset
			s.skipFromVersion(9, int32Bytes)  // current leader epoch
			s.skipFromVersion(12, int32Bytes) // last fetched epoch
		})
	})
	if s.version >= 7 {
		s.skipStructs(func() { // forgotten topics
			skipTopic()
			s.skipArray(s.skipInt32)
		})
	}
	if s.version >= 11 {
		s.skipString() // rack
	}
}

func scanListOffsets(s *layoutScanner) {
	s.skipInt32()                   // replica ID
	s.skipFromVersion(2, int8Bytes) // isolation level
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skip(int32Bytes + int64Bytes)  // partition, timestamp
			s.skipFromVersion(4, int32Bytes) // current leader epoch
		})
	})
	s.skipFromVersion(10, int32Bytes) // timeout
}

func scanMetadata(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipFromVersion(10, uuidBytes) // topic ID
		s.skipString()                   // topic
	})
	s.skipFromVersion(4, int8Bytes) // allow topic creation
	s.skipFromVersion(8, int8Bytes) // include topic operations
	if s.version <= 10 {
		s.skipFromVersion(8, int8Bytes) // include cluster operations
	}
}

func scanAPIVersions(s *layoutScanner) {
	if s.version >= 3 {
		s.skipString() // software name
		s.skipString() // software version
	}
}

func scanInitProducerID(s *layoutScanner) {
	s.skipString()                              // transactional ID
	s.skipInt32()                               // transaction timeout
	s.skipFromVersion(3, int64Bytes+int16Bytes) // producer ID and epoch
}

func scanOffsetForLeaderEpoch(s *layoutScanner) {
	s.skipFromVersion(3, int32Bytes) // replica ID
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skip(3 * int32Bytes) // partition, current leader epoch, leader epoch
		})
	})
}

func scanSASLHandshake(s *layoutScanner) { s.skipString() }

func scanSASLAuthenticate(s *layoutScanner) { s.skipBytes() }
