package segment

// fileTail is a contiguous range of appends to one file. It exists until they are
// durable and their memory is released.
//
// Invariants: syncedEnd <= writtenEnd <= end, and bufferStart <= writtenEnd. So
// each byte before end is in buffer, in the file, or in both.
type fileTail struct {
	key    fileKey
	buffer extentList // the bytes from bufferStart to end

	// Byte positions in the file.
	bufferStart   int64
	intervalStart int64 // writtenEnd after the last periodic flush
	// The bytes before copiedEnd reference no command, and the next sweep copies those before agedEnd.
	copiedEnd, agedEnd int64
	syncedEnd          int64 // 0 means that the file's name is not durable either
	writebackEnd       int64
	writtenEnd         int64
	end                int64
	closedEnd          int64 // writtenEnd when the file last had no descriptor

	// These are CRC-32Cs from the start of the tail to syncedEnd and to writtenEnd.
	syncedChecksum, writtenChecksum uint32
	// skipsCheck disables checkWrittenBytes, because the file is damaged or has a new hole.
	skipsCheck bool
}

func newFileTail(key fileKey, position int64) *fileTail {
	return &fileTail{
		key:         key,
		bufferStart: position, syncedEnd: position, writebackEnd: position, writtenEnd: position, end: position,
	}
}

func (t *fileTail) appendBytes(data []byte) {
	if len(data) > 0 {
		t.buffer.appendPart(t.end, data)
		t.end += int64(len(data))
	}
}

// findBuffered handles a prefix of the sizeBytes from position on. It appends them to parts, as far as
// the capacity of that allows, or else returns the length of the prefix that is not in memory.
func (t *fileTail) findBuffered(parts [][]byte, position int64, sizeBytes int) (_ [][]byte, missingBytes int) {
	switch {
	case position >= t.end:
		return parts, sizeBytes
	case position < t.bufferStart:
		return parts, min(sizeBytes, int(t.bufferStart-position))
	default:
		return t.buffer.appendSlices(parts, position, position+int64(sizeBytes)), 0
	}
}

func (t *fileTail) getWrittenEnd() int64 { return t.writtenEnd }

// getLagLimit returns the position before which buffered bytes exceed maxReaderLagBytes.
func (t *fileTail) getLagLimit() int64 { return t.writtenEnd - maxReaderLagBytes }

// advanceInterval ends a flushInterval, and returns the position before which buffered bytes are
// older than that interval or exceed maxReaderLagBytes.
func (t *fileTail) advanceInterval() int64 {
	expiredEnd := max(t.intervalStart, t.getLagLimit())
	t.intervalStart = t.writtenEnd
	return expiredEnd
}

// releaseBuffer frees the bytes before end, which is at most writtenEnd.
func (t *fileTail) releaseBuffer(end int64) {
	if end > t.bufferStart {
		t.buffer.removePrefix(end)
		t.bufferStart = end
	}
}

func (t *fileTail) hasBuffer() bool { return t.bufferStart < t.end }

func (t *fileTail) isFinished() bool { return t.syncedEnd == t.end && !t.hasBuffer() }

func (t *fileTail) getUsage() memoryUsage {
	return memoryUsage{unwrittenBytes: t.end - t.writtenEnd, bufferedBytes: t.end - t.bufferStart + int64(len(t.buffer.extents))*extentOverheadBytes}
}

// memoryUsage is what tails contribute to the gauges of the Store.
type memoryUsage struct{ unwrittenBytes, bufferedBytes int64 }

func (u memoryUsage) add(other memoryUsage) memoryUsage {
	return memoryUsage{u.unwrittenBytes + other.unwrittenBytes, u.bufferedBytes + other.bufferedBytes}
}

func (u memoryUsage) negate() memoryUsage { return memoryUsage{-u.unwrittenBytes, -u.bufferedBytes} }
