package catchup

import "time"

const (
	// The window holds what the node copies in about windowTime, within these bounds. A
	// larger one would only lengthen the queues of a slow network or disk.
	windowTime      = time.Second
	minWindowChunks = 32
	maxWindowChunks = 128
)

// window bounds the chunks in flight, and so the receiver's memory. A chunk is in flight
// from its request until it is written.
type window struct {
	chunkBytes    int64
	inFlightBytes int64
	// recentBytes is a sum of the written chunks that decays over windowTime.
	recentBytes int64
	adjustedAt  time.Time
}

func (w *window) getSizeBytes() int64 {
	return min(max(w.recentBytes, minWindowChunks*w.chunkBytes), maxWindowChunks*w.chunkBytes)
}

func (w *window) hasNodeSpace() bool { return w.inFlightBytes < w.getSizeBytes() }

// hasTransferSpace leaves a quarter to other transfers, so that a silent source does not stop them.
func (w *window) hasTransferSpace(inFlightCount int) bool {
	return int64(inFlightCount)*w.chunkBytes < w.getSizeBytes()/4*3
}

func (w *window) adjustSize(now time.Time) {
	retainedFraction := max(1-now.Sub(w.adjustedAt).Seconds()/windowTime.Seconds(), 0)
	w.recentBytes, w.adjustedAt = int64(retainedFraction*float64(w.recentBytes)), now
}
