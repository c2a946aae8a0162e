package kafka

import (
	"fmt"
	"math"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The sizes of the protocol's fixed-width types.
const (
	int8Bytes  = 1
	int16Bytes = 2
	int32Bytes = 4
	int64Bytes = 8
	uuidBytes  = 16
)

// maxStringBytes is the limit of the classic encoding. Kafka applies it to flexible versions too.
const maxStringBytes = math.MaxInt16

// layoutScanner counts the array elements and tagged fields of a request without
// allocating. kmsg allocates a struct for each element and a map for each set of
// tagged fields, which can take 100 times the size of the request. The count
// bounds and reserves that memory before kmsg runs.
type layoutScanner struct {
	reader             kbin.Reader
	version            int16
	isFlexible         bool
	elementCount       int
	longestStringBytes int
	clientID           []byte
}

// scanRequest scans from the header's client ID to the end of the request, and
// returns the body.
func (s *layoutScanner) scanRequest(request kmsg.Request, scanLayout func(*layoutScanner)) ([]byte, error) {
	s.clientID = s.reader.Span(max(int(s.reader.Int16()), 0)) // in the classic encoding in all versions
	s.version, s.isFlexible = request.GetVersion(), request.IsFlexible()
	s.skipTags()
	body := s.reader.Src
	scanLayout(s)
	s.skipTags()
	if s.elementCount > maxElementCount {
		return nil, fmt.Errorf("element count %d exceeds the limit of %d", s.elementCount, maxElementCount)
	}
	if s.longestStringBytes > maxStringBytes {
		return nil, fmt.Errorf("string of %d bytes exceeds the limit of %d", s.longestStringBytes, maxStringBytes)
	}
	return body, s.reader.Complete()
}

func (s *layoutScanner) isValid() bool { return s.reader.Ok() && s.elementCount <= maxElementCount }

func (s *layoutScanner) skip(sizeBytes int) {
	if sizeBytes > 0 { // a negative length encodes null
		s.reader.Span(sizeBytes)
	}
}

func (s *layoutScanner) skipFromVersion(minVersion int16, sizeBytes int) {
	if s.version >= minVersion {
		s.skip(sizeBytes)
	}
}

func (s *layoutScanner) readLength() int {
	if s.isFlexible {
		return int(s.reader.Uvarint()) - 1
	}
	return int(s.reader.Int32())
}

func (s *layoutScanner) skipBytes() { s.skip(s.readLength()) }

func (s *layoutScanner) skipString() {
	if s.isFlexible {
		sizeBytes := s.readLength()
		s.longestStringBytes = max(s.longestStringBytes, sizeBytes)
		s.skip(sizeBytes)
	} else {
		s.skip(int(s.reader.Int16()))
	}
}

func (s *layoutScanner) skipInt32() { s.skip(int32Bytes) }

func (s *layoutScanner) skipArray(skipElement func()) {
	length := max(s.readLength(), 0)
	s.elementCount += length
	for ; length > 0 && s.isValid(); length-- {
		skipElement()
	}
}

func (s *layoutScanner) skipStructs(skipFields func()) {
	s.skipArray(func() {
		skipFields()
		s.skipTags()
	})
}

func (s *layoutScanner) skipTags() {
	if !s.isFlexible {
		return
	}
	for tagCount := s.reader.Uvarint(); tagCount > 0 && s.isValid(); tagCount-- {
		s.reader.Uvarint()
		sizeBytes := int(s.reader.Uvarint())
		s.skip(sizeBytes)
		s.elementCount += 1 + sizeBytes/2 // the value may nest tagged fields of 2 bytes each
	}
}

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
		if s.version >= minFetchTopicIDVersion {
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

func scanFindCoordinator(s *layoutScanner) {
	if s.version <= 3 {
		s.skipString() // key
	}
	s.skipFromVersion(1, int8Bytes) // key type
	if s.version >= 4 {
		s.skipArray(s.skipString) // keys
	}
}

func scanAPIVersions(s *layoutScanner) {
	if s.version >= 3 {
		s.skipString() // software name
		s.skipString() // software version
	}
}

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
