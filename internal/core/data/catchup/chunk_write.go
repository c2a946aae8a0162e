package catchup

// maxWriteChunks bounds one write. A file grows by one write at a time, so with one chunk each, the
// latency of the disk would limit the rate of a large replica.
const maxWriteChunks = 4

// chunkWrite is the write of consecutive chunks of one file. It gains chunks while it waits for the disk.
type chunkWrite struct {
	diskTask
	chunks []*chunk
}

// canAppend takes the chunk that its round has requested after those of w.
func (w *chunkWrite) canAppend(next *chunk) bool {
	return len(w.chunks) < maxWriteChunks && w.chunks[0].Name == next.Name
}

// writeTo blocks.
func (w *chunkWrite) writeTo(target *destination) error {
	parts := make([][]byte, len(w.chunks))
	for index, next := range w.chunks {
		parts[index] = next.result.body
	}
	return target.writeRange(w.chunks[0].Name, w.chunks[0].Offset, parts, w.chunks[len(w.chunks)-1].endsFile)
}
