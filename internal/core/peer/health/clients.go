package health

import "time"

const (
	// Responses are lost if they stall for minStalledClientCount clients, and for one of clientsPerStalledClient.
	minStalledClientCount   = 3
	clientsPerStalledClient = 4
)

// ClientSample describes the latest responses to Kafka clients. It may cover a random part of many.
type ClientSample struct {
	// StalledCount counts the clients that have acknowledged no byte for seconds, although their TCP window is open.
	StalledCount int
	// DeliveredCount counts the connections on which response bytes have arrived.
	DeliveredCount int
}

// clientPath decides whether the node's responses reach its clients.
type clientPath struct {
	// isLosing ends only with a delivery. Clients that cannot connect leave no evidence.
	isLosing bool
	// isStalled is the result of the last sample.
	isStalled bool
	// The hold time doubles with each relapse, because small responses may arrive while large ones are lost.
	holdTime  time.Duration
	holdUntil time.Time
}

func (p *clientPath) addSample(sample ClientSample, now time.Time) {
	p.isStalled = sample.StalledCount >= minStalledClientCount && clientsPerStalledClient*sample.StalledCount >= sample.StalledCount+sample.DeliveredCount
	switch {
	case p.isStalled:
		if now.Sub(p.holdUntil) > maxSlowRecoveryTime && !p.isLosing {
			p.holdTime = recoveryTime
		} else if !p.isLosing {
			p.holdTime = min(2*p.holdTime, maxSlowRecoveryTime)
		}
		p.isLosing, p.holdUntil = true, now.Add(p.holdTime)
	case p.isLosing && sample.DeliveredCount > 0 && !now.Before(p.holdUntil):
		p.isLosing, p.holdUntil = false, now
	}
}

// blameClientPaths suspects the nodes whose responses are lost. If half of all are affected, the fault is on the side of the clients.
func blameClientPaths(running []*node) {
	var losing []*node
	for _, n := range running {
		if n.observation.IsLosingResponses {
			losing = append(losing, n)
		}
	}
	if 2*len(losing) >= len(running) {
		return
	}
	sortByFallingState(losing)
	for index, n := range losing {
		if index*nodesPerOutlier < len(running) {
			n.suspected = max(n.suspected, LinkFaulty)
		}
	}
}
