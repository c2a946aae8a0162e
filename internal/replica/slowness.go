package replica

import (
	"slices"
	"time"
)

const (
	// A window is one maintenance interval. With fewer commits it has no latency.
	minWindowCommitCount = 10
	// A window is slow if its mean latency exceeds the median of at least minComparedPeerCount
	// peers by both minSlowdownFactor and minSlowdown.
	minComparedPeerCount = 2
	minSlowdownFactor    = 3
	minSlowdown          = 20 * time.Millisecond
	// minSlowWindowCount consecutive slow windows start a probation.
	minSlowWindowCount = 5
	// A node that leads nothing cannot measure itself, so its leaders return after each probation.
	// The next one is longer if the node is slow again within maxProbationTime.
	minProbationTime      = 10 * time.Second
	maxProbationTime      = 10 * time.Minute
	probationGrowthFactor = 4
	// peersPerSlowPeer limits the nodes on probation. A group whose load makes every leader
	// slow would otherwise move all leaders off one member after another.
	peersPerSlowPeer = 8
)

// slownessDetector finds out whether this node commits much more slowly than its peers,
// whether its CPU, disk or network is the cause. A quorum hides a slow follower, but
// nothing hides a slow leader.
type slownessDetector struct {
	// The commits of the current window.
	commitCount  int
	totalLatency time.Duration
	// latency is the mean of the previous window, or 0.
	latency         time.Duration
	slowWindowCount int

	// isSlow is set during a probation, when any other node would be a better leader.
	isSlow        bool
	probationTime time.Duration
	probationEnd  time.Time
}

func (d *slownessDetector) recordCommit(latency time.Duration) {
	d.commitCount++
	d.totalLatency += latency
}

// finishWindow takes the median latency of the peers, or 0 if there is none.
func (d *slownessDetector) finishWindow(peerLatency time.Duration) {
	d.latency = 0
	if d.commitCount >= minWindowCommitCount {
		d.latency = d.totalLatency / time.Duration(d.commitCount)
	}
	d.commitCount, d.totalLatency = 0, 0
	if peerLatency > 0 && d.latency/minSlowdownFactor > peerLatency && d.latency-peerLatency > minSlowdown {
		d.slowWindowCount++
	} else {
		d.slowWindowCount = 0
	}
}

func (d *slownessDetector) startProbation(now time.Time) {
	if now.Sub(d.probationEnd) > maxProbationTime {
		d.probationTime = 0
	}
	d.probationTime = min(max(probationGrowthFactor*d.probationTime, minProbationTime), maxProbationTime)
	d.isSlow, d.probationEnd = true, now.Add(d.probationTime)
}

func (h *Host) updateSlowness(now time.Time) {
	d := &h.slowness
	peerLatency, slowPeerCount := h.summarizePeerLatencies()
	d.finishWindow(peerLatency)
	switch {
	case d.isSlow:
		// Without load there is no latency to protect.
		d.isSlow, d.slowWindowCount = now.Before(d.probationEnd) && peerLatency > 0, 0
	case d.slowWindowCount >= minSlowWindowCount && slowPeerCount <= len(h.peers)/peersPerSlowPeer:
		d.startProbation(now)
		h.config.Logger.Warn("this node commits much more slowly than its peers: handing over leadership",
			"commit_latency", d.latency, "peer_commit_latency", peerLatency, "probation_time", d.probationTime)
	}
}

// summarizePeerLatencies returns a median of 0 if too few reachable peers report a latency.
func (h *Host) summarizePeerLatencies() (median time.Duration, slowPeerCount int) {
	var latencies []time.Duration
	for nodeID, p := range h.peers {
		switch {
		case !h.isReachable(nodeID):
		case p.isSlow:
			slowPeerCount++
		case p.commitLatency > 0:
			latencies = append(latencies, p.commitLatency)
		}
	}
	if len(latencies) < minComparedPeerCount {
		return 0, slowPeerCount
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], slowPeerCount
}

func (r *replica) isPreferredLeaderSlow() bool {
	p := r.host.peers[r.assignment.PreferredLeader]
	return p != nil && p.isSlow
}
