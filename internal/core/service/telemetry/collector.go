package telemetry

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
)

// maxLateSlots is how far a late sample is moved to reach an open interval. A stalled node
// reports late, and its samples are those that matter.
const maxLateSlots = slot(10 * time.Second / Interval)

var reportMethod = cluster.LeaderMethod[report, struct{}]{Name: "telemetry.report"}

type report struct {
	Samples []reportedSample `cbor:"1,keyasint"`
	Load    NodeLoad         `cbor:"2,keyasint"`
}

type reportedSample struct {
	// Age is the time since the end of the interval, so the clocks of nodes need not agree.
	Age    time.Duration `cbor:"1,keyasint"`
	Sample sample        `cbor:"2,keyasint"`
}

// NodeLoad describes the Produce requests that one node answered in a recent interval.
type NodeLoad struct {
	NodeID            identity.NodeID `cbor:"1,keyasint" json:"node_id"`
	RequestsPerSecond float64         `cbor:"2,keyasint" json:"requests_per_second"`
	BytesPerSecond    float64         `cbor:"3,keyasint" json:"bytes_per_second"`
	P99Micros         int64           `cbor:"4,keyasint" json:"p99_us"`
}

func measureLoad(appends Appends) NodeLoad {
	return NodeLoad{
		RequestsPerSecond: float64(appends.Latencies.CountAll()) / Interval.Seconds(),
		BytesPerSecond:    float64(appends.Bytes) / Interval.Seconds(),
		P99Micros:         appends.Latencies.EstimateQuantile(0.99).Microseconds(),
	}
}

type receivedLoad struct {
	NodeLoad
	receivedAt time.Time
}

// collector merges the reports of all nodes. It is empty unless this node is the controller leader.
type collector struct {
	config  Config
	archive *archive
	// leaderSince is the first tick at which this node was the leader, or zero.
	leaderSince time.Time
	// open has the intervals for which reports are still expected.
	open  sampleTable
	loads map[identity.NodeID]receivedLoad
}

func newCollector(config Config, archive *archive) *collector {
	c := &collector{config: config, archive: archive}
	c.endLeadership()
	reportMethod.Handle(config.Agent, c.handleReport)
	return c
}

func (c *collector) handleReport(from identity.NodeID, request report, respond func(struct{}, error)) {
	now := c.config.Clock.Now()
	// The last point is in the future if the cluster time was corrected backward.
	firstOpen := min(c.archive.history.getLastSlot(), findSlot(now)) + 1
	for _, reported := range request.Samples {
		if at := findSlot(now.Add(-max(reported.Age, 0))); at >= firstOpen-maxLateSlots {
			at = max(at, firstOpen)
			c.open[at] = c.open[at].add(reported.Sample)
		}
	}
	request.Load.NodeID = from
	c.loads[from] = receivedLoad{NodeLoad: request.Load, receivedAt: now}
	respond(struct{}{}, nil)
}

// getReportTimeout returns how long after its end an interval is closed.
func (c *Config) getReportTimeout() time.Duration { return c.getMaxReportDelay() + Interval/2 }

// closeSamples returns the points and usage of the intervals whose reports are due.
func (c *collector) closeSamples() (closed History) {
	now, reportTimeout := c.config.Clock.Now(), c.config.getReportTimeout()
	if c.leaderSince.IsZero() {
		c.leaderSince = now
	}
	maps.DeleteFunc(c.loads, func(_ identity.NodeID, load receivedLoad) bool {
		return now.Sub(load.receivedAt) > reportTimeout+Interval
	})
	if now.Sub(c.leaderSince) < reportTimeout+Interval { // nodes repeat a failed report at their next tick
		return History{}
	}
	for _, at := range slices.Sorted(maps.Keys(c.open)) {
		if now.Sub(at.getEnd()) >= reportTimeout {
			if ended := c.open[at]; !ended.Appends.isEmpty() {
				closed.Points = append(closed.Points, ended.summarize(at))
			}
			if ended := c.open[at]; ended.Usage != nil {
				closed.Usage = append(closed.Usage, newUsageWindow(at, at, ended.Usage))
			}
			delete(c.open, at)
		}
	}
	return closed
}

// endLeadership empties c, and returns the open samples for the next leader.
func (c *collector) endLeadership() sampleTable {
	open := c.open
	for _, unclosed := range open {
		if unclosed.Usage != nil {
			unclosed.Usage.truncateTables(maxReportedRowCount)
		}
	}
	c.leaderSince, c.open, c.loads = time.Time{}, sampleTable{}, map[identity.NodeID]receivedLoad{}
	return open
}

func (c *collector) listLoads() []NodeLoad {
	loads := make([]NodeLoad, 0, len(c.loads))
	for _, nodeID := range slices.Sorted(maps.Keys(c.loads)) {
		loads = append(loads, c.loads[nodeID].NodeLoad)
	}
	return loads
}
