package wal

import (
	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/codec"
)

const (
	// Records are encoded into a chunk of chunkBytes until it has less than
	// minFreeChunkBytes left. A record that needs more reallocates.
	chunkBytes        = 256 << 10
	minFreeChunkBytes = 32 << 10
	// maxFullChunkCount bounds the chunks that are kept for reuse.
	maxFullChunkCount = 8
)

// appendBuffer holds the records that have not been flushed. It reuses their memory
// once they are durable, so appends leave no garbage in proportion to their size.
type appendBuffer struct {
	parts       [][]byte // unflushed bytes before gather
	gather      codec.Gather
	gatherStart Position
	chunk       []byte // backs gather.Tail, unless that has outgrown it
	fullChunks  deque.Deque[fullChunk]
}

// fullChunk holds bytes before end.
type fullChunk struct {
	memory []byte
	end    Position
}

func (b *appendBuffer) getEnd() Position { return b.gatherStart + Position(b.gather.Len()) }

func (b *appendBuffer) isChunkFull() bool {
	return cap(b.gather.Tail)-len(b.gather.Tail) < minFreeChunkBytes
}

func (b *appendBuffer) switchChunk(durableEnd Position) {
	b.drainGather()
	if b.chunk != nil && b.fullChunks.Len() < maxFullChunkCount {
		b.fullChunks.PushBack(fullChunk{memory: b.chunk, end: b.getEnd()})
	}
	if b.fullChunks.Len() > 0 && b.fullChunks.Front().end <= durableEnd {
		b.chunk = b.fullChunks.PopFront().memory
	} else {
		b.chunk = make([]byte, 0, chunkBytes)
	}
	b.gather.Tail = b.chunk
}

func (b *appendBuffer) takeParts() [][]byte {
	b.drainGather()
	parts := b.parts
	b.parts = nil
	return parts
}

func (b *appendBuffer) drainGather() {
	b.gatherStart = b.getEnd()
	b.parts = joinParts(b.parts, b.gather.TakeBuffers())
}

// joinParts takes ownership of both arguments, and copies neither if the first is empty.
func joinParts(first, second [][]byte) [][]byte {
	if len(first) == 0 {
		return second
	}
	return append(first, second...)
}
