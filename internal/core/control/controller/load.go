package controller

import (
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// releaseTimeConstant is the time after which all but 1/e of a deleted replica is assumed to have left the reported disk usage.
const releaseTimeConstant = 20 * time.Second

// groupLoad is what the leaders of a group have reported in this term.
type groupLoad struct {
	placement.GroupLoad
	// The rate has been within a factor of 2 of steadyBytesPerSecond since steadySince.
	steadyBytesPerSecond float64
	steadySince          time.Time
}

func (l groupLoad) addReport(report GroupReport, now time.Time) groupLoad {
	if l.SizeBytes = report.SizeBytes; report.HasRate {
		l.BytesPerSecond = float64(report.BytesPerSecond)
	}
	if l.steadySince.IsZero() || l.BytesPerSecond > 2*l.steadyBytesPerSecond || l.BytesPerSecond < l.steadyBytesPerSecond/2 {
		l.steadyBytesPerSecond, l.steadySince = l.BytesPerSecond, now
	}
	return l
}

// releasedBytes is the decaying size of the replicas that a node has lost.
type releasedBytes struct {
	bytes     int64
	updatedAt time.Time
}

func (r releasedBytes) getBytes(now time.Time) int64 {
	return int64(float64(r.bytes) * math.Exp(-max(now.Sub(r.updatedAt).Seconds(), 0)/releaseTimeConstant.Seconds()))
}

// recordReleases is called before c.view has the delta, which may be nil.
func (c *Controller) recordReleases(delta *metadata.Delta) {
	if delta == nil {
		return
	}
	now := c.config.Loop.Now()
	for _, group := range delta.Groups {
		previous, _ := c.view.GetGroup(group.ID)
		_, isMember := group.FindMember(previous.Move.Remove.NodeID)
		if m := c.members[previous.Move.Remove.NodeID]; m != nil && !isMember {
			m.released = releasedBytes{m.released.getBytes(now) + c.loads.getLoad(group.ID).SizeBytes, now}
		}
	}
}

func (c *Controller) reviewStrains() {
	for _, nodeID := range c.strains.Update(c.config.Loop.Now()) {
		c.config.Logger.Info("the strain of a node has changed",
			"target_name", getNodeName(c.view, nodeID).Name, "target_node_id", nodeID, "strain", c.strains.GetAssessment(nodeID).Strain)
		c.requestPlan()
	}
}
