package wire

// skipTransactionalProducer skips the transactional ID, producer ID and epoch.
func (s *layoutScanner) skipTransactionalProducer() {
	s.skipString()
	s.skip(int64Bytes + int16Bytes)
}

func (s *layoutScanner) skipTopicPartitions() {
	s.skipStructs(func() {
		s.skipString()
		s.skipArray(s.skipInt32)
	})
}

func scanAddPartitionsToTxn(s *layoutScanner) {
	s.skipTransactionalProducer()
	s.skipTopicPartitions()
}

func scanAddOffsetsToTxn(s *layoutScanner) {
	s.skipTransactionalProducer()
	s.skipString() // group
}

func scanEndTxn(s *layoutScanner) {
	s.skipTransactionalProducer()
	s.skip(int8Bytes) // decision
}

func scanTxnOffsetCommit(s *layoutScanner) {
	s.skipString()                   // transactional ID
	s.skipString()                   // group
	s.skip(int64Bytes + int16Bytes)  // producer ID and epoch
	s.skipFromVersion(3, int32Bytes) // generation
	s.skipStringFromVersion(3)       // member ID
	s.skipStringFromVersion(3)       // instance ID
	s.skipStructs(func() {
		s.skipString() // topic
		s.skipStructs(func() {
			s.skip(int32Bytes + int64Bytes)  // partition, offset
			s.skipFromVersion(2, int32Bytes) // leader epoch
			s.skipString()                   // metadata
		})
	})
}

func scanDescribeProducers(s *layoutScanner) { s.skipTopicPartitions() }

func scanDescribeTransactions(s *layoutScanner) { s.skipArray(s.skipString) }

func scanListTransactions(s *layoutScanner) {
	s.skipArray(s.skipString)                  // states
	s.skipArray(func() { s.skip(int64Bytes) }) // producer IDs
	s.skipFromVersion(1, int64Bytes)           // minimum duration
}
