package simulation

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// checkTime requires that a minority of wrong clocks neither expires state early nor stops retention.
const checkTime = "time"

// longRetentionTime exceeds the duration of a run, so it permits no deletion.
const longRetentionTime = time.Hour

var countAppendWithoutTime = newCounter("path.append_without_time")

func hasShortRetentionTime(topic metadata.Topic) bool {
	retentionTime, _ := topic.Settings.GetRetention()
	return retentionTime > 0 && retentionTime < longRetentionTime
}

// auditClocks bounds the error of the time by which nodes expire state. Besides the offsets
// of correct clocks, it includes the delay of a reading on its way to the controller leader.
func (s *simulation) auditClocks() {
	for _, p := range s.listProcesses() {
		agreed := p.Clock.GetAgreedTime()
		if offset := agreed.Sub(s.simulator.Now()); !agreed.IsZero() && offset.Abs() > s.scenario.maxClockOffset+maxFaultDuration {
			reportViolation(checkTime, "the cluster time on %s is wrong by %v", p.machine.hostName, offset)
		}
	}
}

// findStalledExpiry returns an error until every record with a short retention time is
// deleted, and every node with a wrong clock has detected that.
func (s *simulation) findStalledExpiry() error {
	for topic := range s.view.Topics() {
		if !hasShortRetentionTime(topic) {
			continue
		}
		for _, groupID := range topic.Groups {
			if h := s.histories[groupID]; h != nil && h.records.startOffset < h.records.getEndOffset() {
				return fmt.Errorf("group %d with retention time %v still has offset %d", groupID, topic.Settings.RetentionTime, h.records.startOffset)
			}
		}
	}
	return s.findInProcesses(func(p *process) error {
		if p.machine.clockSkew != 0 && !clustertime.IsSkewed(p.Clock.GetSkew()) {
			return fmt.Errorf("a clock skew of %v is undetected", p.machine.clockSkew)
		}
		return nil
	})
}
