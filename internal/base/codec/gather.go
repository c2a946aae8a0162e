package codec

// minSharedBytes is the payload size from which one more element in a vectored
// write costs less than a copy.
const minSharedBytes = 512

// Gather builds the input of a vectored write. It references large payloads
// instead of copying them. The zero value is empty.
type Gather struct {
	// Tail is the end of the sequence. Callers append small fields to it directly.
	Tail []byte

	parts     [][]byte // the sequence before Tail
	partBytes int
	// lastPartCount is the length of the last result of TakeBuffers, which predicts the next.
	lastPartCount int
}

// AppendShared appends payload, which must not change afterwards.
func (g *Gather) AppendShared(payload []byte) {
	if len(payload) < minSharedBytes {
		g.Tail = append(g.Tail, payload...)
		return
	}
	g.closeTail()
	g.parts = append(g.parts, payload)
	g.partBytes += len(payload)
}

// ReserveTail precedes a record with small fields, so that many such records share one allocation.
func (g *Gather) ReserveTail() {
	const minFreeBytes, blockBytes = 256, 4 << 10
	if cap(g.Tail)-len(g.Tail) < minFreeBytes {
		g.closeTail()
		g.Tail = make([]byte, 0, blockBytes)
	}
}

// MoveTo appends the sequence to destination without copying it, and leaves g empty. Later appends do not overwrite it.
func (g *Gather) MoveTo(destination *Gather) {
	g.closeTail()
	destination.closeTail()
	if destination.parts == nil {
		destination.parts = make([][]byte, 0, destination.lastPartCount)
	}
	destination.parts, destination.partBytes = append(destination.parts, g.parts...), destination.partBytes+g.partBytes
	clear(g.parts)
	g.parts, g.partBytes = g.parts[:0], 0
}

// Len returns the number of bytes in the sequence.
func (g *Gather) Len() int { return g.partBytes + len(g.Tail) }

// TakeBuffers returns the sequence and leaves g empty. Later appends do not
// overwrite the returned bytes.
func (g *Gather) TakeBuffers() [][]byte {
	g.closeTail()
	buffers := g.parts
	g.parts, g.partBytes, g.lastPartCount = nil, 0, len(buffers)
	return buffers
}

// closeTail moves Tail to parts and keeps its unused capacity.
func (g *Gather) closeTail() {
	if size := len(g.Tail); size > 0 {
		if g.parts == nil {
			g.parts = make([][]byte, 0, g.lastPartCount)
		}
		g.parts = append(g.parts, g.Tail[:size:size])
		g.partBytes += size
		g.Tail = g.Tail[size:]
	}
}
