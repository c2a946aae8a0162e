package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
)

// reportLossRisk logs and counts a connection once, at its first request that a failure could lose unnoticed.
func (p *produce) reportLossRisk(request *kmsg.ProduceRequest) {
	c := p.connection
	if c.hasLossRisk || len(p.batches) == 0 {
		return
	}
	risk := c.handover.GetProfile().DescribeLossRisk(clientprofile.Produce{Version: request.Version, Acks: request.Acks}, len(p.batches))
	if c.hasLossRisk = risk != ""; c.hasLossRisk {
		c.server.counters.lossRiskConnectionCount.Add(1)
		c.server.config.Logger.Warn("a producer can lose records if a node fails", "client_address", c.socket.RemoteAddr().String(),
			"topic", p.batches[0].key.topicName, "reason", risk)
	}
}
