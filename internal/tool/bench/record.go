package bench

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"
)

// The distribution of keys. The most frequent key has 12% of the records.
const (
	keyCount     = 1_000_000
	zipfExponent = 1.1
	keyPrefix    = "key-"
	maxKeyBytes  = len(keyPrefix + "999999")
)

// A value is three little-endian uint64 fields, followed by random bytes.
const (
	checksumPosition = 0  // covers the key and the rest of the value
	runIDPosition    = 8  // distinguishes this run's records from all others
	sequencePosition = 16 // the record's index in the schedule
	headerBytes      = 24
)

const fillerText = `{"event":"scanned","status":"in transit","depot":"north"},`

// generator builds the records of one run. Only recycleRecord is safe for concurrent use.
type generator struct {
	runID  uint64
	source *rand.PCG
	keys   *rand.Zipf
	pool   sync.Pool // of *kgo.Record
	// isKeyExcluded and selectTopic are those of the workload. Both may be nil.
	isKeyExcluded []bool
	selectTopic   func(sequence int64, keyIndex uint64) string
	// compressibleBytes at the end of each value keep the text with which the value was allocated.
	compressibleBytes int
}

func newGenerator(runID, seed uint64, valueBytes int) *generator {
	source := rand.NewPCG(seed, 0)
	return &generator{
		runID:  runID,
		source: source,
		keys:   rand.NewZipf(rand.New(source), zipfExponent, 1, keyCount-1),
		pool: sync.Pool{New: func() any {
			return &kgo.Record{Value: bytes.Repeat([]byte(fillerText), valueBytes/len(fillerText)+1)[:valueBytes]}
		}},
	}
}

func (g *generator) buildRecord(sequence int64) *kgo.Record {
	record := g.pool.Get().(*kgo.Record)
	keyIndex := g.keys.Uint64()
	for g.isKeyExcluded != nil && g.isKeyExcluded[keyIndex] {
		keyIndex = g.keys.Uint64()
	}
	*record = kgo.Record{Key: formatKey(record.Key, keyIndex), Value: record.Value}
	if g.selectTopic != nil {
		record.Topic = g.selectTopic(sequence, keyIndex)
	}
	// Filling from the end lets the last word overlap the header when the size is not a multiple of 8.
	for end := len(record.Value) - g.compressibleBytes; end > headerBytes; end -= 8 {
		binary.LittleEndian.PutUint64(record.Value[end-8:], g.source.Uint64())
	}
	binary.LittleEndian.PutUint64(record.Value[runIDPosition:], g.runID)
	binary.LittleEndian.PutUint64(record.Value[sequencePosition:], uint64(sequence))
	binary.LittleEndian.PutUint64(record.Value[checksumPosition:], computeChecksum(record))
	return record
}

// recycleRecord takes back a record that its client no longer references.
func (g *generator) recycleRecord(record *kgo.Record) { g.pool.Put(record) }

// formatKey reuses buffer.
func formatKey(buffer []byte, keyIndex uint64) []byte {
	return strconv.AppendUint(append(buffer[:0], keyPrefix...), keyIndex, 10)
}

// newPartitioner hashes keys as franz-go's default partitioner does.
func newPartitioner() kgo.TopicPartitioner { return kgo.StickyKeyPartitioner(nil).ForTopic("") }

func belongsToRun(record *kgo.Record, runID uint64) bool {
	return len(record.Value) >= headerBytes && binary.LittleEndian.Uint64(record.Value[runIDPosition:]) == runID
}

func getSequence(record *kgo.Record) int64 {
	return int64(binary.LittleEndian.Uint64(record.Value[sequencePosition:]))
}

func getStoredChecksum(record *kgo.Record) uint64 {
	return binary.LittleEndian.Uint64(record.Value[checksumPosition:])
}

func computeChecksum(record *kgo.Record) uint64 {
	return hashPair(xxhash.Sum64(record.Key), xxhash.Sum64(record.Value[runIDPosition:]))
}

func hashPair(first, second uint64) uint64 {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:8], first)
	binary.LittleEndian.PutUint64(input[8:], second)
	return xxhash.Sum64(input[:])
}
