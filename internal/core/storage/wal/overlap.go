package wal

import (
	"cmp"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// payloadEncoder copies the payload of a frame into the buffers of its writes, in order of their file offsets.
type payloadEncoder struct {
	parts [][]byte
	// partsOffset is where parts[0] belongs in the file, and end where the frame ends.
	partsOffset, end int64
}

// encodeRange fills buffer with the bytes from offset on, which is within the payload, and with zeros after
// its end. It returns the payload's part of buffer.
func (e *payloadEncoder) encodeRange(buffer []byte, offset int64) (payload []byte) {
	payload = buffer[:min(int64(len(buffer)), e.end-offset)]
	clear(buffer[len(payload):])
	for remaining := payload; len(remaining) > 0; {
		part := e.parts[0]
		copiedBytes := copy(remaining, part[min(offset-e.partsOffset, int64(len(part))):])
		remaining, offset = remaining[copiedBytes:], offset+int64(copiedBytes)
		if partEnd := e.partsOffset + int64(len(part)); offset >= partEnd {
			e.parts, e.partsOffset = e.parts[1:], partEnd
		}
	}
	return payload
}

// overlappedWrites writes a range of a frame in chunks, from two threads. Each thread copies, checksums and
// writes one chunk at a time, which so stays in the cache of its core; see journal/bytes-per-second.md.
type overlappedWrites struct {
	file vfs.File
	// start and chunkBytes are multiples of a page.
	start, end, chunkBytes int64

	nextIndex atomic.Int64
	hasFailed atomic.Bool
	// payloads and checksums have an element per chunk. Only the last payload is not overwritten.
	payloads  [][]byte
	checksums []uint32
}

// writeChunks writes the range from start to end through memory, whose capacity is at least two pages. It returns
// checksum, extended by the payload in that range, and the payload's part of the last chunk.
func writeChunks(file vfs.File, encoder payloadEncoder, start, end int64, memory []byte, checksum uint32) (_ uint32, lastPayload []byte, err error) {
	chunkBytes := int64(cap(memory)) / 2 &^ (vfs.PageBytes - 1)
	chunkCount := (end - start + chunkBytes - 1) / chunkBytes
	w := &overlappedWrites{
		file: file, start: start, end: end, chunkBytes: chunkBytes, payloads: make([][]byte, chunkCount), checksums: make([]uint32, chunkCount),
	}
	wait := vfs.StartWrites(file, func() error { return w.writeRemaining(encoder, memory[chunkBytes:2*chunkBytes]) })
	err = w.writeRemaining(encoder, memory[:chunkBytes])
	if err = cmp.Or(err, wait()); err != nil {
		return 0, nil, err
	}
	for index, payload := range w.payloads {
		checksum = codec.CombineChecksums(checksum, w.checksums[index], len(payload))
	}
	return checksum, w.payloads[chunkCount-1], nil
}

// writeRemaining takes chunks until none is left, so a thread that starts late delays nothing.
func (w *overlappedWrites) writeRemaining(encoder payloadEncoder, buffer []byte) error {
	for !w.hasFailed.Load() {
		index := w.nextIndex.Add(1) - 1
		offset := w.start + index*w.chunkBytes
		if offset >= w.end {
			break
		}
		chunk := buffer[:min(w.chunkBytes, w.end-offset)]
		w.payloads[index] = encoder.encodeRange(chunk, offset)
		w.checksums[index] = codec.Checksum(w.payloads[index])
		if _, err := w.file.WriteAt(chunk, offset); err != nil {
			w.hasFailed.Store(true)
			return err
		}
	}
	return nil
}
