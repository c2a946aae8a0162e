package compaction

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"
)

const (
	slotBytes        = 16
	initialSlotCount = 1 << 10
	// growthFactor limits the memory during the last growth to 1.25 times the final size.
	growthFactor = 4
)

// keyHash is 96 bits of a keyed pseudorandom function. A collision would remove a live record. For a full map and
// a billion lookups its probability is below 10^-13, and the salt keeps producers from searching for one.
type keyHash struct {
	high uint64
	low  uint32
}

// maxCipherKeyBytes fills three blocks, up to which CBC-MAC is faster than SHA-256.
const maxCipherKeyBytes = 3*aes.BlockSize - 1

// keyHasher is not safe for concurrent use.
type keyHasher struct {
	cipher cipher.Block
	input  []byte // the salt, and the last long key
	sum    [sha256.Size]byte
}

const saltBytes = 8

func newKeyHasher(salt uint64) keyHasher {
	input := binary.LittleEndian.AppendUint64(nil, salt)
	cipherKey := sha256.Sum256(input)
	block, _ := aes.NewCipher(cipherKey[:aes.BlockSize]) // the size is valid
	return keyHasher{cipher: block, input: input}
}

func (h *keyHasher) hashKey(key []byte) keyHash {
	if len(key) > maxCipherKeyBytes {
		h.input = append(h.input[:saltBytes], key...)
		h.sum = sha256.Sum256(h.input)
	} else { // the length comes first, as CBC-MAC requires for inputs of several lengths
		h.sum = [sha256.Size]byte{byte(len(key))}
		state := h.sum[:aes.BlockSize]
		key = key[copy(state[1:], key):]
		for h.cipher.Encrypt(state, state); len(key) > 0; h.cipher.Encrypt(state, state) {
			key = key[subtle.XORBytes(state, state, key):]
		}
	}
	return keyHash{high: binary.LittleEndian.Uint64(h.sum[:]), low: binary.LittleEndian.Uint32(h.sum[8:])}
}

// hashedRecord is a recordbatch.Record without its key.
type hashedRecord struct {
	hash   keyHash // zero if the pass does not need it
	offset int64
	// number is the position of the record in its segment.
	number              int
	hasKey, isTombstone bool
	// isObsolete marks a marker or an aborted record that can be removed. Neither has a key.
	isObsolete bool
}

type slot struct {
	high uint64
	low  uint32
	// endDelta is the distance from keyMap.baseOffset to the offset after the record, or 0 in an empty slot.
	endDelta uint32
}

// keyMap maps each key in a range of offsets to its highest offset. It is a hash table with linear probing.
type keyMap struct {
	maxSlotCount int // a power of two
	slots        []slot
	keyCount     int
	baseOffset   int64
	yielder      *yielder // may be nil
	// loadedSum keeps the compiler from removing the loads of loadSlots.
	loadedSum uint32
}

// newKeyMap returns an empty map that grows to at most maxBytes.
func newKeyMap(maxBytes int, baseOffset int64) keyMap {
	maxSlotCount := growthFactor
	for 2*maxSlotCount*slotBytes <= maxBytes {
		maxSlotCount *= 2
	}
	slotCount := maxSlotCount
	for slotCount >= growthFactor*initialSlotCount {
		slotCount /= growthFactor
	}
	return keyMap{maxSlotCount: maxSlotCount, slots: make([]slot, slotCount), baseOffset: baseOffset}
}

// reset empties the map.
func (m *keyMap) reset() {
	clear(m.slots)
	m.keyCount = 0
}

// findSlot returns the slot of hash, or the empty one that it would get.
func (m *keyMap) findSlot(hash keyHash) *slot {
	mask := uint64(len(m.slots) - 1)
	for index := hash.high; ; index++ {
		if found := &m.slots[index&mask]; found.endDelta == 0 || found.high == hash.high && found.low == hash.low {
			return found
		}
	}
}

// loadSlots brings the slots of records into the processor's cache. Its loads overlap, unlike those
// of successive lookups, each of which would wait for memory; see journal/compaction.md.
func (m *keyMap) loadSlots(records []hashedRecord) {
	mask, sum := uint64(len(m.slots)-1), m.loadedSum
	for index := range records {
		sum += m.slots[records[index].hash.high&mask].endDelta
	}
	m.loadedSum = sum
}

// addKey requires ascending offsets, and returns the one that it replaces, or -1. It changes
// nothing if the map has no room for the key or the offset.
func (m *keyMap) addKey(hash keyHash, offset int64) (previousOffset int64, isAdded bool) {
	endDelta := offset + 1 - m.baseOffset
	if endDelta > math.MaxUint32 {
		return -1, false
	}
	found := m.findSlot(hash)
	if previousOffset = m.baseOffset + int64(found.endDelta) - 1; found.endDelta == 0 {
		previousOffset = -1
		if m.keyCount >= len(m.slots)/4*3 {
			if len(m.slots) == m.maxSlotCount {
				return -1, false
			}
			m.grow()
			found = m.findSlot(hash)
		}
		m.keyCount++
	}
	*found = slot{high: hash.high, low: hash.low, endDelta: uint32(endDelta)}
	return previousOffset, true
}

func (m *keyMap) grow() {
	previous := m.slots
	m.slots = make([]slot, growthFactor*len(previous))
	for index, moved := range previous {
		if index%lookaheadCount == 0 {
			m.yielder.yieldIfDue()
		}
		if moved.endDelta != 0 {
			*m.findSlot(keyHash{high: moved.high, low: moved.low}) = moved
		}
	}
}

// isSuperseded reports whether the map has the key at a higher offset.
func (m *keyMap) isSuperseded(hash keyHash, offset int64) bool {
	endDelta := m.findSlot(hash).endDelta
	return endDelta != 0 && m.baseOffset+int64(endDelta)-1 > offset
}
