package compaction

const wordBits = 64

// markSet has a bit for each superseded record of a pass. It numbers the records consecutively
// across the segments, because the offsets of a compacted segment can be very sparse.
type markSet struct {
	// firstNumbers has the number of the first record of each segment that the set covers, by segment index.
	firstNumbers []int
	recordCount  int
	words        []uint64
	// positions has the start of each read, in order.
	positions []position
}

// addRecord returns the next number. It must be called for each record of the covered segments, in order.
func (m *markSet) addRecord(segmentIndex int) uint32 {
	for len(m.firstNumbers) <= segmentIndex {
		m.firstNumbers = append(m.firstNumbers, m.recordCount)
	}
	m.recordCount++
	return uint32(m.recordCount - 1)
}

// allocateBits follows the last addRecord, and precedes the other methods.
func (m *markSet) allocateBits() { m.words = make([]uint64, m.recordCount/wordBits+1) }

func (m *markSet) addMark(number int64) { m.words[number/wordBits] |= 1 << (number % wordBits) }

// isMarked takes the position of a record in its segment.
func (m *markSet) isMarked(segmentIndex, recordIndex int) bool {
	if segmentIndex >= len(m.firstNumbers) {
		return false
	}
	number := m.firstNumbers[segmentIndex] + recordIndex
	return number < m.recordCount && m.words[number/wordBits]&(1<<(number%wordBits)) != 0
}

// findPosition returns the last known position in a segment that is not after offset, or else one with offset 0 in that segment.
func (m *markSet) findPosition(segmentIndex int, offset int64) position {
	found := position{segmentIndex: segmentIndex}
	for _, known := range m.positions {
		if known.segmentIndex == segmentIndex && known.offset <= offset {
			found = known
		}
	}
	return found
}
