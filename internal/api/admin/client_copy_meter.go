package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	copySampleInterval = time.Second
	// copySamplePauseFactor times the duration of a sample is the least pause after it.
	copySamplePauseFactor = 20
	// maxCopySamples is the number of samples over which a wait computes its rate.
	maxCopySamples = 15
)

// copyMeter samples the bytes that the moves of a wait have left. It derives the rate from
// those samples, because most small moves start and end between two of them.
type copyMeter struct {
	client *Client
	// sourceID selects the moves off one node, or all moves if it is 0.
	sourceID identity.NodeID

	nextSampleTime time.Time
	samples        []copySample
	progress       CopyProgress
}

type copySample struct {
	time        time.Time
	copiedBytes int64
}

// newCopyMeter returns a meter whose first sample is due before a wait is first displayed.
func (c *Client) newCopyMeter(sourceID identity.NodeID) *copyMeter {
	return &copyMeter{client: c, sourceID: sourceID, nextSampleTime: time.Now().Add(copySampleInterval / 2)}
}

// measureProgress returns the progress as of the last sample, and first takes one if it is due.
func (m *copyMeter) measureProgress(ctx context.Context) CopyProgress {
	if m.client.config.OnProgress == nil || time.Now().Before(m.nextSampleTime) {
		return m.progress
	}
	var list MoveList
	startTime := time.Now()
	if m.client.callOnce(ctx, Request{Method: http.MethodGet, Path: movesPath}, &list) == nil {
		m.recordSample(list.Moves, time.Now())
	}
	m.nextSampleTime = time.Now().Add(max(copySampleInterval, copySamplePauseFactor*time.Since(startTime)))
	return m.progress
}

// recordSample counts a decrease of the remaining bytes as copied, and an increase as new work.
func (m *copyMeter) recordSample(moves []Move, now time.Time) {
	var remainingBytes, bytesPerSecond int64
	for _, move := range moves {
		if m.sourceID == 0 || move.SourceNodeID == m.sourceID {
			remainingBytes += move.RemainingBytes
			bytesPerSecond += move.BytesPerSecond
		}
	}
	totalBytes := m.progress.TotalBytes + max(remainingBytes-m.progress.RemainingBytes, 0)
	sample := copySample{time: now, copiedBytes: totalBytes - remainingBytes}
	m.samples = append(m.samples[max(len(m.samples)+1-maxCopySamples, 0):], sample)
	if oldest := m.samples[0]; sample.copiedBytes > oldest.copiedBytes {
		bytesPerSecond = int64(float64(sample.copiedBytes-oldest.copiedBytes) / now.Sub(oldest.time).Seconds())
	}
	m.progress = newCopyProgress(totalBytes, remainingBytes, bytesPerSecond)
}
