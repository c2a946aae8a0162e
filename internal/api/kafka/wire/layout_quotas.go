package wire

func scanDescribeQuotas(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipString()    // entity type
		s.skip(int8Bytes) // match type
		s.skipString()    // match
	})
	s.skip(int8Bytes) // strict
}

func scanAlterQuotas(s *layoutScanner) {
	s.skipStructs(func() {
		s.skipStructs(func() {
			s.skipString() // entity type
			s.skipString() // name
		})
		s.skipStructs(func() {
			s.skipString()                 // key
			s.skip(int64Bytes + int8Bytes) // value, remove
		})
	})
	s.skip(int8Bytes) // validate only
}
