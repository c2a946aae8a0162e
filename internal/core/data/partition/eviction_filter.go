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

// recordFirstBatch reports whether it has had these arguments before.
func (f *evictionFilter) recordFirstBatch(producerID int64, sequence int32) (isRepeated bool) {
	return f.recordFingerprint(computeFingerprint(producerID, sequence), *f)
}

// listSinceEviction returns the elements that follow the last eviction of producerID, or all.
func (f *evictionFilter) listSinceEviction(producerID int64) evictionFilter {
	eviction, index := uint32(computeFingerprint(producerID, anySequence)), len(*f)
	for index > 0 && (*f)[index-1] != eviction {
		index--
	}
	return (*f)[index:]
}

// recordFingerprint adds fingerprint to f unless searched has it. It takes two adjacent elements,
// which lowers the false positive rate to 2^-46.
func (f *evictionFilter) recordFingerprint(fingerprint uint64, searched evictionFilter) (isRepeated bool) {
	if searched.hasFingerprint(fingerprint) {
		return true
	}
	f.addFingerprint(uint32(fingerprint))
	f.addFingerprint(uint32(fingerprint >> 32))
	return false
}

func (f *evictionFilter) hasFingerprint(fingerprint uint64) bool {
	low, high := uint32(fingerprint), uint32(fingerprint>>32)
	for index := 1; index < len(*f); index++ {
		if (*f)[index-1] == low && (*f)[index] == high {
			return true
		}
	}
	return false
}
