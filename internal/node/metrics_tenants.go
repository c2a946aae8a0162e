package node

import (
	"context"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// maxLagWait is how long a scrape waits for the current lags before it takes the previous ones.
const maxLagWait = 2 * time.Second

func (n *node) findTopicName(groupID identity.GroupID) (string, bool) {
	view := n.core.Agent.GetView()
	group, _ := view.GetGroup(groupID)
	topic, exists := view.GetTopicByID(group.TopicID)
	return topic.Name, exists
}

// tenantCollector exports the series that name a topic, user or consumer group. Their number is bounded.
type tenantCollector struct {
	node *node
	lags *admin.LagMeter
}

// Describe implements prometheus.Collector. It declares nothing in advance.
func (tenantCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c tenantCollector) Collect(output chan<- prometheus.Metric) {
	totals := c.node.traffic.GetTotals()
	for name := range totals.UserBytes { // a counter must exist before its first increase
		if _, exists := totals.ThrottledMicros[name]; !exists {
			totals.ThrottledMicros[name] = [stage.CauseCount]uint64{}
		}
	}
	samples := sampleList{newGauge("kafka_overload_limit_bytes", c.node.kafka.GetOverloadLimit(),
		"Appended bytes per second, or their equivalent, that the overloaded node divides among its tenants; 0 without a limit.")}
	for kind := range stage.KindCount {
		for name, sizes := range totals.TopicBytes {
			samples = append(samples, newCounter("topic_bytes_total", sizes[kind], "Record batches of each of the busiest topics.").
				addLabel("topic", name).addLabel("api", kind.String()))
		}
		for name, sizes := range totals.UserBytes {
			samples = append(samples, newCounter("user_bytes_total", sizes[kind], "Record batches of each of the busiest users.").
				addLabel("user", name).addLabel("api", kind.String()))
		}
	}
	for cause := range stage.CauseCount {
		for name, micros := range totals.ThrottledMicros {
			samples = append(samples, newCounter("user_throttled_seconds_total", float64(micros[cause])/1e6, "Time that the connections of a user had to wait.").
				addLabel("user", name).addLabel("cause", cause.String()))
		}
	}
	for name, lag := range c.measureLags() {
		if utf8.ValidString(name) { // any other label would fail the scrape
			samples = append(samples, newGauge("consumer_group_lag_records", lag, "Unread records of each of the consumer groups that lag most.").addLabel("group", name))
		}
	}
	samples.sendAll(output)
}

// measureLags returns nothing unless this node leads the controller.
func (c tenantCollector) measureLags() map[string]int64 {
	ctx, cancel := context.WithTimeout(context.Background(), maxLagWait)
	defer cancel()
	isLeader, _ := sched.Await(ctx, c.node.loop, func(done func(bool, error)) { done(c.node.core.Agent.GetStats().IsControllerLeader, nil) })
	if !isLeader {
		return nil
	}
	return c.lags.GetLags(ctx)
}
