package wire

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

const (
	// MaxStringBytes is the limit of the classic encoding. Kafka applies it to flexible versions too.
	MaxStringBytes = math.MaxInt16
	// MaxElementCount bounds the topics, partitions and other elements of one request.
	MaxElementCount = 1 << 16
	// ElementBytes is an upper estimate of the memory that one element needs: its
	// decoded form, its state during the request, and its part of the response.
	ElementBytes = 512
)

// Layout describes a request before it is decoded. Its slices point into the request.
type Layout struct {
	ClientID, Body []byte
	// ElementCount is at least the number of array elements and tagged fields that kmsg allocates for Body.
	ElementCount int
	// TrailingBytes is the size of what follows the last field.
	TrailingBytes int
}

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
}

// ScanLayout scans message, which runs from the header's client ID to the end of a request of the
// key and version of request. That key must be in the table of layouts.
func ScanLayout(request kmsg.Request, message []byte) (Layout, error) {
	s := &layoutScanner{reader: kbin.Reader{Src: message}, version: request.GetVersion(), isFlexible: request.IsFlexible()}
	clientID := s.reader.Span(max(int(s.reader.Int16()), 0)) // in the classic encoding in all versions
	s.skipTags()
	body := s.reader.Src
	layouts[request.Key()](s)
	s.skipTags()
	if s.elementCount > MaxElementCount {
		return Layout{}, fmt.Errorf("element count %d exceeds the limit of %d", s.elementCount, MaxElementCount)
	}
	if s.longestStringBytes > MaxStringBytes {
		return Layout{}, fmt.Errorf("string of %d bytes exceeds the limit of %d", s.longestStringBytes, MaxStringBytes)
	}
	return Layout{ClientID: clientID, Body: body, ElementCount: s.elementCount, TrailingBytes: len(s.reader.Src)}, s.reader.Complete()
}

func (s *layoutScanner) isValid() bool { return s.reader.Ok() && s.elementCount <= MaxElementCount }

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
