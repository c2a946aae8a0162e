package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// groupMember is a franz-go consumer that fetches no records.
type groupMember struct {
	client *kgo.Client
	// partitions is nil outside a generation.
	partitions atomic.Pointer[[]int32]
}

func startGroupMember(b *testing.B, cluster *devcluster.Cluster, groupIndex int) *groupMember {
	m := &groupMember{}
	var err error
	m.client, err = kgo.NewClient(
		kgo.SeedBrokers(cluster.ListKafkaAddresses()...), kgo.ConsumerGroup(fmt.Sprint("group-", groupIndex)), kgo.ConsumeTopics(topicName),
		kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit(),
		kgo.AdjustFetchOffsetsFn(func(context.Context, map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
			return nil, nil
		}),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, assigned map[string][]int32) {
			m.partitions.Store(new(assigned[topicName]))
		}),
		kgo.OnPartitionsRevoked(func(context.Context, *kgo.Client, map[string][]int32) { m.partitions.Store(nil) }),
	)
	require.NoError(b, err)
	return m
}

func (m *groupMember) commitOffsets(ctx context.Context) error {
	var records []*kgo.Record
	for _, partition := range *m.partitions.Load() {
		records = append(records, &kgo.Record{Topic: topicName, Partition: partition, Offset: 1 << 32})
	}
	return m.client.CommitRecords(ctx, records...)
}

func waitForAssignments(b *testing.B, members []*groupMember, groupCount int) {
	require.Eventually(b, func() bool {
		assignedCount := 0
		for _, m := range members {
			partitions := m.partitions.Load()
			if partitions == nil {
				return false
			}
			assignedCount += len(*partitions)
		}
		return assignedCount == groupCount*partitionCount
	}, testTimeout, 10*time.Millisecond)
}

// readUsage returns the mean CPU time and peak resident memory of the nodes.
func readUsage(b *testing.B, cluster *devcluster.Cluster) (cpuSeconds, residentMiB float64) {
	for _, node := range cluster.Nodes {
		process, err := procfs.NewProc(node.GetProcessID())
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		cpuSeconds, residentMiB = cpuSeconds+stat.CPUTime(), residentMiB+float64(status.VmHWM>>20)
	}
	return cpuSeconds / float64(len(cluster.Nodes)), residentMiB / float64(len(cluster.Nodes))
}

// BenchmarkConsumerGroups runs groups that each consume all partitions, on 3 nodes. One
// operation is a commit by every member at once.
func BenchmarkConsumerGroups(b *testing.B) {
	for _, size := range []struct{ groupCount, memberCount int }{{100, 1}, {1000, 1}, {1, 50}, {1, 500}} {
		b.Run(fmt.Sprintf("groups=%d/members=%d", size.groupCount, size.memberCount), func(b *testing.B) {
			cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: b.TempDir(), NodeCount: 3})
			require.NoError(b, err)
			defer cluster.Close()
			require.NoError(b, cluster.Start(b.Context()))
			client := cluster.NewAdminClient()
			defer client.Close()
			_, err = client.CreateTopic(b.Context(), admin.CreateTopicRequest{Name: topicName, PartitionCount: partitionCount})
			require.NoError(b, err)
			measureGroups(b, cluster, size.groupCount, size.memberCount)
		})
	}
}

func measureGroups(b *testing.B, cluster *devcluster.Cluster, groupCount, memberCount int) {
	_, baseMiB := readUsage(b, cluster)
	var members []*groupMember
	defer func() {
		var closing sync.WaitGroup
		for _, m := range members {
			closing.Go(m.client.Close)
		}
		closing.Wait()
	}()
	addMembers := func(count int) time.Duration {
		startTime := time.Now()
		for index := range count {
			members = append(members, startGroupMember(b, cluster, index%groupCount))
		}
		waitForAssignments(b, members, groupCount)
		return time.Since(startTime)
	}
	startDuration := addMembers(groupCount * memberCount)
	rebalanceDuration := addMembers(1)

	baseSeconds, _ := readUsage(b, cluster)
	for b.Loop() {
		var commits errgroup.Group
		for _, m := range members {
			commits.Go(func() error { return m.commitOffsets(b.Context()) })
		}
		require.NoError(b, commits.Wait())
	}
	cpuSeconds, residentMiB := readUsage(b, cluster)
	b.ReportMetric(startDuration.Seconds(), "start-s")
	b.ReportMetric(rebalanceDuration.Seconds(), "rebalance-s")
	b.ReportMetric((cpuSeconds-baseSeconds)*1000/float64(b.N), "node-cpu-ms/op")
	b.ReportMetric(residentMiB-baseMiB, "node-added-MiB")
}
