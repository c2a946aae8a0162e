package remote

import (
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

// chunkReader reads a segment file in order, and computes the checksum of what it has read. The key of an object needs
// SHA-256 once. The two later comparisons only guard against accidents, and xxHash costs a fifth of that.
type chunkReader struct {
	readFile            func(position int64, buffer []byte) error
	position, sizeBytes int64
	buffer              []byte
	checksum            xxhash.Digest
}

func newChunkReader(source *upload, chunkBytes int64) *chunkReader {
	sizeBytes := source.segment.FileBytes
	if sizeBytes > maxBufferedChunkCount*chunkBytes {
		sizeBytes = chunkBytes
	}
	reader := &chunkReader{readFile: source.readFile, sizeBytes: source.segment.FileBytes, buffer: make([]byte, sizeBytes)}
	reader.checksum.Reset()
	return reader
}

func (r *chunkReader) countNextBytes() int64 {
	return min(int64(len(r.buffer)), r.sizeBytes-r.position)
}

// readChunk returns bytes that are valid until its next call.
func (r *chunkReader) readChunk() ([]byte, error) {
	chunk := r.buffer[:r.countNextBytes()]
	if err := r.readFile(r.position, chunk); err != nil {
		return nil, err
	}
	r.position += int64(len(chunk))
	_, _ = r.checksum.Write(chunk) // never fails
	return chunk, nil
}

func (r *chunkReader) isAtEnd() bool { return r.position == r.sizeBytes }

// newBody follows the last readChunk, and ends the use of r. It reads the file again only if the buffer is smaller.
func (r *chunkReader) newBody() *objectBody {
	body := &objectBody{file: r, expectedChecksum: r.checksum.Sum64()}
	if int64(len(r.buffer)) == r.sizeBytes {
		body.unread, body.err = r.buffer, io.EOF
	}
	r.position = 0
	r.checksum.Reset()
	return body
}

// objectBody fails before its last chunk if the file has changed since its digest was
// computed. An intact object with the same key is thus never replaced by other bytes.
type objectBody struct {
	file             *chunkReader
	expectedChecksum uint64
	unread           []byte
	err              error
}

func (b *objectBody) Read(destination []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		b.unread, b.err = b.file.readChunk()
		if b.err == nil && b.file.isAtEnd() {
			if b.err = io.EOF; b.file.checksum.Sum64() != b.expectedChecksum {
				b.unread, b.err = nil, fmt.Errorf("the file changed during its upload: expected checksum %x, actual %x", b.expectedChecksum, b.file.checksum.Sum64())
			}
		}
	}
	if len(b.unread) == 0 {
		return 0, b.err
	}
	copiedBytes := copy(destination, b.unread)
	b.unread = b.unread[copiedBytes:]
	return copiedBytes, nil
}
