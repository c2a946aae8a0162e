package metadata

import (
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/version"
)

// Compression selects the codec of a topic's batches. Its values are stored. Each but the first is 1 above that of its codec in a batch.
type Compression uint8

// CompressionOfProducer keeps the codec of each batch.
const CompressionOfProducer Compression = 0

var compressionNames = []string{"producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"}

// ParseCompression accepts a value of Kafka's compression.type in any letter case.
func ParseCompression(text string) (Compression, error) {
	index := slices.Index(compressionNames, strings.ToLower(text))
	if index < 0 {
		return 0, fmt.Errorf("expected one of %q", compressionNames)
	}
	return Compression(index), nil
}

func (c Compression) String() string {
	if int(c) >= len(compressionNames) {
		return fmt.Sprintf("compression %d", uint8(c))
	}
	return compressionNames[c]
}

// RecordSettings are the TopicSettings that the node which receives a batch applies to it. They need version.RecordSettings.
type RecordSettings struct {
	Compression Compression `cbor:"1,keyasint,omitempty"`
	// UsesAppendTime replaces the timestamps of the producer with the cluster time.
	UsesAppendTime bool `cbor:"2,keyasint,omitempty"`
	// MaxMillisBefore and MaxMillisAfter, if set, bound the distance of a producer's timestamp from the cluster time.
	MaxMillisBefore Override[int64] `cbor:"3,keyasint,omitzero"`
	MaxMillisAfter  Override[int64] `cbor:"4,keyasint,omitzero"`
}

// RecordChange changes the RecordSettings whose fields are not nil.
type RecordChange struct {
	Compression     *Compression     `cbor:"1,keyasint,omitzero"`
	UsesAppendTime  *bool            `cbor:"2,keyasint,omitzero"`
	MaxMillisBefore *Override[int64] `cbor:"3,keyasint,omitzero"`
	MaxMillisAfter  *Override[int64] `cbor:"4,keyasint,omitzero"`
}

// GetChange returns the change that results in s, whatever the current settings.
func (s RecordSettings) GetChange() RecordChange {
	return RecordChange{&s.Compression, &s.UsesAppendTime, &s.MaxMillisBefore, &s.MaxMillisAfter}
}

// MergeInto returns current with the changes of c.
func (c RecordChange) MergeInto(current RecordSettings) RecordSettings {
	return RecordSettings{
		Compression:     dereferenceOr(c.Compression, current.Compression),
		UsesAppendTime:  dereferenceOr(c.UsesAppendTime, current.UsesAppendTime),
		MaxMillisBefore: dereferenceOr(c.MaxMillisBefore, current.MaxMillisBefore),
		MaxMillisAfter:  dereferenceOr(c.MaxMillisAfter, current.MaxMillisAfter),
	}
}

// ValidateRecordSettings must also precede a request to the controller leader, whose release may drop them.
func (v *View) ValidateRecordSettings(settings RecordSettings) (err error) {
	switch {
	case settings == RecordSettings{}:
	case int(settings.Compression) >= len(compressionNames) || settings.MaxMillisBefore.Value < 0 || settings.MaxMillisAfter.Value < 0:
		err = fmt.Errorf("the compression is unknown or a bound is negative: %+v", settings)
	default:
		err = v.ClusterVersion.CheckSupport(version.RecordSettings)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, err)
	}
	return nil
}
