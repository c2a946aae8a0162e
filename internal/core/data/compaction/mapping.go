package compaction

import "math"

// The first phase of a pass finds the superseded records; see pass.

// beginMapping fills the key map from offset on.
func (p *pass) beginMapping(offset int64) {
	p.keys, p.result.CleanedOffset = newKeyMap(p.limits.KeyMapBytes, offset), offset
	p.keys.yielder = &p.yielder
	p.scanner.seekOffset(offset)
	p.runStep = p.fillKeyMap
}

func (p *pass) fillKeyMap() (*output, error) {
	isFull := false
	isStopped, err := p.visitBuffer(func(record *hashedRecord) bool {
		if record.offset < p.keys.baseOffset || !record.hasKey {
			return true
		}
		if !p.coverRecord(record) {
			return false
		}
		_, isAdded := p.keys.addKey(record.hash, record.offset)
		isFull = !isAdded
		return isAdded
	})
	switch {
	case err != nil:
	case isFull:
		p.beginSpill()
	case isStopped || p.scanner.offset >= p.plan.targetOffset:
		p.result.CleanedOffset = p.plan.targetOffset
		p.beginFiltering()
	}
	return nil, err
}

// coverRecord extends the result up to record, unless that is at or after the target offset.
func (p *pass) coverRecord(record *hashedRecord) bool {
	if record.offset >= p.plan.targetOffset {
		return false
	}
	if record.offset >= p.result.CleanedOffset {
		p.result.CleanedOffset, p.result.HasTombstones = record.offset, p.result.HasTombstones || record.isTombstone && record.hasKey
	}
	return true
}

// beginSpill writes the hashes of all records that remain to be filtered. The full key map stays in use
// if the spill file or the marks have no room for more records than that covers.
func (p *pass) beginSpill() {
	mappedOffset := p.result.CleanedOffset
	maxRecordCount := min(p.spill.measureCapacity(), 8*int64(p.limits.KeyMapBytes), math.MaxUint32)
	p.scanner.seekSegment(p.plan.resumeIndex)
	p.runStep = func() (*output, error) {
		isFull := false
		p.marks.positions = append(p.marks.positions, p.scanner.position)
		isStopped, err := p.visitBuffer(func(record *hashedRecord) bool {
			if !p.coverRecord(record) {
				return false
			}
			number := p.marks.addRecord(p.scanner.segmentIndex)
			isFull = int64(number) >= maxRecordCount || record.hasKey && p.spill.addEntry(record.hash, number) != nil
			return !isFull
		})
		switch {
		case err != nil:
		case isFull && p.result.CleanedOffset == mappedOffset:
			p.spill.remove()
			p.marks = markSet{}
			p.beginFiltering()
		case isFull:
			p.beginMarking()
		case isStopped || p.scanner.offset >= p.plan.targetOffset:
			p.result.CleanedOffset = p.plan.targetOffset
			p.beginMarking()
		}
		return nil, err
	}
}

// beginMarking maps one bucket at a time to the numbers of its records, and marks those that a later one replaces.
func (p *pass) beginMarking() {
	// The map of a bucket has no limit, but the hashes are uniform, and the marks bound their count to two thirds of a key map.
	p.keys = keyMap{maxSlotCount: math.MaxInt, slots: make([]slot, min(initialSlotCount, p.keys.maxSlotCount)), yielder: &p.yielder}
	p.marks.allocateBits()
	bucketIndex := 0
	p.runStep = func() (*output, error) {
		for visitedBytes := 0; visitedBytes < p.limits.ReadBytes && bucketIndex < bucketCount; {
			entries, err := p.spill.takeBlock(bucketIndex)
			if err != nil {
				return nil, err
			}
			if visitedBytes += len(entries); len(entries) == 0 {
				bucketIndex++
				p.keys.reset()
			}
			p.markSuperseded(entries)
		}
		if bucketIndex == bucketCount {
			p.spill.remove()
			p.keys = keyMap{}
			p.beginFiltering()
		}
		return nil, nil
	}
}

func (p *pass) markSuperseded(entries []byte) {
	for len(entries) > 0 {
		pending := p.lookahead[:min(len(p.lookahead), len(entries)/entryBytes)]
		for index := range pending {
			hash, number := decodeEntry(entries[index*entryBytes:])
			pending[index].hash, pending[index].offset = hash, int64(number)
		}
		p.yielder.yieldIfDue()
		p.keys.loadSlots(pending)
		for index := range pending {
			if previous, _ := p.keys.addKey(pending[index].hash, pending[index].offset); previous >= 0 {
				p.marks.addMark(previous)
			}
		}
		entries = entries[len(pending)*entryBytes:]
	}
}
