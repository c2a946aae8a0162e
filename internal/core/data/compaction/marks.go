package compaction

const wordBits = 64

// markSet has a bit for each superseded record of a pass. It numbers the records consecutively
// across the segments, because the offsets of a compacted segment can be very sparse.
type markSet struct {
	// firstNumbers has the number of the first record of each segment that the set covers, by segment index.
	firstNumbers []int
	recordCount  int
	words        []uint64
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
