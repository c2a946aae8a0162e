package catchup

import "time"

const (
	// maxQueueTime is how long requested bytes may wait in the queues of the path. The
	// heartbeats of links wait there too, so it is far below their silence timeout.
	maxQueueTime = 200 * time.Millisecond
	// maxQueuedChunks shortens that wait on a fast path.
	maxQueuedChunks = 32
	// maxPendingChunks is the largest window. It covers the reserved rate at a round trip of 200 ms.
	maxPendingChunks = 48
	// maxGrowthFactor bounds the growth of the window per round trip.
	maxGrowthFactor = 4
	// A window holds at least minWindowRequests, so requests shrink with a small one, down
	// to a chunk divided by maxRequestsPerChunk.
	minWindowRequests   = 4
	maxRequestsPerChunk = 32
)

// requestWindow limits a node's unanswered bytes to what its sources deliver in one round
// trip plus maxQueueTime. It therefore grows only while that raises the rate.
type requestWindow struct {
	chunkBytes   int64
	limitBytes   int64
	pendingBytes int64         // of all streams
	roundTrip    time.Duration // the shortest response time; zero before the first response
	// lastAnsweredSentAt is when the newest of the answered requests was sent.
	lastAnsweredSentAt time.Time
}

// restart discards all measurements. It must be called before the first request.
func (w *requestWindow) restart() {
	w.roundTrip = 0
	w.setLimit(0)
}

func (w *requestWindow) getMinLimitBytes() int64 {
	return minWindowRequests * max(w.chunkBytes/maxRequestsPerChunk, 1)
}

func (w *requestWindow) setLimit(limitBytes int64) {
	w.limitBytes = min(max(limitBytes, w.getMinLimitBytes()), maxPendingChunks*w.chunkBytes)
}

// getRequestBytes returns the size of the next request. Halving keeps it aligned for direct I/O.
func (w *requestWindow) getRequestBytes() int64 {
	sizeBytes := w.chunkBytes
	for minWindowRequests*sizeBytes > w.limitBytes {
		sizeBytes /= 2
	}
	return sizeBytes
}

func (w *requestWindow) getTargetResponseTime() time.Duration { return w.roundTrip + maxQueueTime }

// isFull reports whether the unanswered bytes reach the limit plus extraRequestCount requests.
func (w *requestWindow) isFull(extraRequestCount int64) bool {
	return w.pendingBytes >= w.limitBytes+extraRequestCount*w.getRequestBytes()
}

// recordResponse moves the limit toward the rate that request has measured. The limit at
// most halves per window of responses, so one delayed stream has little effect.
func (w *requestWindow) recordResponse(request pendingRequest, now time.Time) {
	responseTime := max(now.Sub(request.sentAt), time.Microsecond)
	// A delay that persists with the smallest window is not its own queue, but distance or load.
	hasEmptyQueue := max(w.limitBytes, request.windowBytes) == w.getMinLimitBytes()
	if w.roundTrip == 0 || responseTime < w.roundTrip || hasEmptyQueue {
		w.roundTrip = responseTime
	}
	if request.sentAt.After(w.lastAnsweredSentAt) {
		w.lastAnsweredSentAt = request.sentAt
	}
	bytesPerSecond := float64(request.windowBytes) / responseTime.Seconds()
	queuedBytes := min(int64(bytesPerSecond*maxQueueTime.Seconds()), maxQueuedChunks*w.chunkBytes)
	targetBytes := int64(bytesPerSecond*w.roundTrip.Seconds()) + queuedBytes
	w.setLimit(min(max(targetBytes, w.limitBytes-request.sizeBytes/2), w.limitBytes+(maxGrowthFactor-1)*request.sizeBytes))
}

// recordCancellation lowers the limit by the size of request, whose response may still be queued.
func (w *requestWindow) recordCancellation(request pendingRequest) {
	w.setLimit(w.limitBytes - request.sizeBytes)
}
