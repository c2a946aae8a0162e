package compaction

const wordBits = 64

// markSet has a bit for each record that an earlier key map of the pass has superseded. It identifies a record by
// the index of its segment and its number in that, because the offsets of a compacted segment can be very sparse.
type markSet struct {
	words     [][]uint64 // by segment
	wordCount int
}

func newMarkSet(segmentCount int) markSet { return markSet{words: make([][]uint64, segmentCount)} }

func (m *markSet) addMark(segmentIndex, recordNumber int) {
	words := m.words[segmentIndex]
	if missingCount := recordNumber/wordBits + 1 - len(words); missingCount > 0 {
		words = append(words, make([]uint64, missingCount)...)
		m.wordCount += cap(words) - cap(m.words[segmentIndex])
		m.words[segmentIndex] = words
	}
	words[recordNumber/wordBits] |= 1 << (recordNumber % wordBits)
}

func (m *markSet) isMarked(segmentIndex, recordNumber int) bool {
	words := m.words[segmentIndex]
	return recordNumber/wordBits < len(words) && words[recordNumber/wordBits]&(1<<(recordNumber%wordBits)) != 0
}

func (m *markSet) hasMarks(segmentIndex int) bool { return len(m.words[segmentIndex]) > 0 }

func (m *markSet) getSizeBytes() int { return m.wordCount * wordBits / 8 }
