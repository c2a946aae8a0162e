package partition

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxFingerprintCount limits an evictionFilter to 1 MiB, and its false positive rate to 1 in 16,384.
const maxFingerprintCount = 1 << 18

// anySequence is the sequence in the fingerprint of an evicted producer.
const anySequence = -1

// evictionFilter holds the fingerprints of the latest evicted producers, oldest first. Unlike a
// Bloom filter it grows with use and never saturates. A search is linear, but only the first
// batch of an unknown producer needs one, and only if its sequence is not 0.
//
// No element is ever overwritten, so a copy of the slice is a snapshot.
type evictionFilter []uint32

func computeFingerprint(producerID int64, sequence int32) uint64 {
	var key [12]byte
	binary.LittleEndian.PutUint64(key[:], uint64(producerID))
	binary.LittleEndian.PutUint32(key[8:], uint32(sequence))
	return xxhash.Sum64(key[:])
}

func (f *evictionFilter) isFull() bool { return len(*f) >= maxFingerprintCount }

func (f *evictionFilter) add(producerID int64, sequence int32) {
	f.addFingerprint(uint32(computeFingerprint(producerID, sequence)))
}

func (f *evictionFilter) addFingerprint(fingerprint uint32) {
	if f.isFull() {
		*f = (*f)[1:]
	}
	*f = append(*f, fingerprint)
}

func (f *evictionFilter) contains(producerID int64, sequence int32) bool {
	return slices.Contains(*f, uint32(computeFingerprint(producerID, sequence)))
}

// recordFirstBatch reports whether it has had these arguments before. Their fingerprint takes two
// adjacent elements, which lowers the false positive rate to 2^-46.
func (f *evictionFilter) recordFirstBatch(producerID int64, sequence int32) (isRepeated bool) {
	fingerprint := computeFingerprint(producerID, sequence)
	low, high := uint32(fingerprint), uint32(fingerprint>>32)
	for index := 1; index < len(*f); index++ {
		if (*f)[index-1] == low && (*f)[index] == high {
			return true
		}
	}
	f.addFingerprint(low)
	f.addFingerprint(high)
	return false
}
