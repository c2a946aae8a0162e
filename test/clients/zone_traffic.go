package clients

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// zoneSampleInterval bounds what a node counts between its last sample and its exit.
const zoneSampleInterval = 100 * time.Millisecond

// ZoneTraffic has the bytes that all consumers with a rack have read after the warm-up.
type ZoneTraffic struct {
	FetchedBytes   float64 `json:"fetched_bytes"`
	CrossZoneBytes float64 `json:"cross_zone_bytes"`
}

// measureZoneTraffic sums the increases of the nodes' counters until ctx ends.
func (t *testbed) measureZoneTraffic(ctx context.Context) (total ZoneTraffic) {
	last := map[string]ZoneTraffic{}
	for addresses := t.cluster.ListAdminAddresses(); t.config.ZoneCount > 0 && wakeup.Sleep(ctx, zoneSampleInterval); {
		for _, address := range addresses {
			requestContext, cancel := context.WithTimeout(ctx, time.Second)
			metrics, err := t.admin.GetMetrics(requestContext, address)
			if cancel(); err != nil { // the node is down
				continue
			}
			current := ZoneTraffic{metrics["churnlog_kafka_rack_fetched_bytes_total"], metrics["churnlog_kafka_cross_zone_fetched_bytes_total"]}
			previous, exists := last[address]
			if current.FetchedBytes < previous.FetchedBytes || current.CrossZoneBytes < previous.CrossZoneBytes {
				previous = ZoneTraffic{} // a new process
			}
			if last[address] = current; exists {
				total.FetchedBytes += current.FetchedBytes - previous.FetchedBytes
				total.CrossZoneBytes += current.CrossZoneBytes - previous.CrossZoneBytes
			}
		}
	}
	return total
}
