package telemetry

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// BenchmarkMeasureUsage is the work of a node with 10,000 busy partitions in each UsageInterval.
func BenchmarkMeasureUsage(b *testing.B) {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1"})
	require.NoError(b, err)
	topic := &metadata.CreateTopic{ID: identity.Token{9}, Name: "events", Settings: view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 1})}
	for range 10_000 {
		topic.Placements = append(topic.Placements, []identity.NodeID{1})
	}
	view, _, err = view.ApplyCommand(view.NewCommand(metadata.Operation{CreateTopic: topic}))
	require.NoError(b, err)
	var traffic stage.Traffic
	for group := range view.Groups() {
		for kind := range stage.KindCount {
			traffic.Partitions.AddBytes(group.ID, kind, uint64(group.ID)*7919%10_007)
		}
	}
	for b.Loop() {
		measureUsage("host-1", view, traffic, nil)
	}
}

// BenchmarkCloseUsage is the time for which the controller leader of 1,000 nodes occupies its loop at the end of a UsageInterval.
func BenchmarkCloseUsage(b *testing.B) {
	sum, appends := &usage{}, stage.Breakdown{}
	for bucket := range uint8(60) {
		appends[bucket+20] = stage.Sum{RequestCount: uint64(1000 / (1 + int(bucket))), Seconds: &stage.Seconds{1, 1, 1, 1, 1}}
	}
	for number := range 1000 {
		name := fmt.Sprint("host-", number)
		reported := &usage{Appends: newStageTable(appends), NodeAppends: map[string]stageTable{name: newStageTable(appends)}, Nodes: byteTable{name: {1, 1}}}
		for index := range MaxRowCount {
			counts := byteCounts{uint64(number*index) * 7919 % 10_007}
			reported.Topics.addBytes(fmt.Sprint("topic-", (number+index*100)%2000), counts)
			reported.Partitions.addBytes(fmt.Sprint("topic-", number, "/", index), counts)
		}
		sum.add(reported)
	}
	for b.Loop() {
		newUsageWindow(0, 0, new(*sum))
	}
}
