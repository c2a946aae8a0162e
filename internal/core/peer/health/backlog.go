package health

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// A late link is the bottleneck if another one has carried minRateFactor times as much within peakWindowCount windows.
	minRateFactor   = 4
	peakWindowCount = 5
	// minPeakBytesPerSecond exceeds the traffic of a link without entries.
	minPeakBytesPerSecond = 64 << 10
	// minEchoedBytesPerSecond keeps the rate out of the heartbeats of such a link.
	minEchoedBytesPerSecond = minPeakBytesPerSecond / minRateFactor
)

// flow is one direction of a link. A heartbeat that waits behind queued entries shows that the link is overloaded,
// but not which end limits it. The rate of another link shows that it is not the local one.
type flow struct {
	// rates has the bytes per second of the last windows, newest first.
	rates [peakWindowCount]int64
	// isBottleneck lasts while the flow is late, so it outlasts the traffic of the other link.
	isBottleneck bool
}

func (f *flow) addRate(bytesPerSecond int64) {
	copy(f.rates[1:], f.rates[:])
	f.rates[0] = bytesPerSecond
}

func (f *flow) getPeakRate() (peak int64) {
	for _, rate := range f.rates {
		peak = max(peak, rate)
	}
	return peak
}

// updateBottleneck takes the highest getPeakRate of all links in the same direction.
func (f *flow) updateBottleneck(isLate bool, nodePeakRate int64) {
	isSlowest := f.rates[0] > 0 && nodePeakRate >= max(minRateFactor*f.getPeakRate(), minPeakBytesPerSecond)
	f.isBottleneck = isLate && (f.isBottleneck || isSlowest)
}

// reviewBacklogs ends a window of all flows.
func (m *Monitor) reviewBacklogs(now time.Time) {
	uptime := now.Sub(m.startedAt)
	var inboundPeak, outboundPeak int64
	for peerID, l := range m.links {
		receivedBytes := m.Sensors.GetReceivedBytes(peerID)
		l.inbound.addRate(int64(float64(receivedBytes-l.receivedBytes) / max(uptime-l.windowStart, time.Second).Seconds()))
		l.outbound.addRate(l.peerEcho.BytesPerSecond)
		l.receivedBytes, l.windowStart = receivedBytes, uptime
		inboundPeak, outboundPeak = max(inboundPeak, l.inbound.getPeakRate()), max(outboundPeak, l.outbound.getPeakRate())
	}
	for _, l := range m.links {
		l.inbound.updateBottleneck(l.isOverdue(uptime), inboundPeak)
		l.outbound.updateBottleneck(l.peerEcho.IsOverdue, outboundPeak)
	}
}

func (m *Monitor) isBottleneck(peerID identity.NodeID) bool {
	l := m.links[peerID]
	return l != nil && (l.inbound.isBottleneck || l.outbound.isBottleneck)
}
