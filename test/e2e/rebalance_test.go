package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// rebalanceMeter follows the callbacks of the members of one group.
type rebalanceMeter struct {
	mutex sync.Mutex
	// ownedCounts has the number of partitions of each member.
	ownedCounts map[*kgo.Client]int
	ownedCount  int
	changedAt   time.Time
	// pausedSeconds sums the time for which each partition has had no owner.
	pausedSeconds float64
	revokedCount  atomic.Int64
}

func (m *rebalanceMeter) addPartitions(client *kgo.Client, count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pausedSeconds += float64(partitionCount-m.ownedCount) * time.Since(m.changedAt).Seconds()
	m.ownedCount, m.changedAt = m.ownedCount+count, time.Now()
	if m.ownedCounts[client] += count; m.ownedCounts[client] == 0 {
		delete(m.ownedCounts, client)
	}
}

func (m *rebalanceMeter) startMember(b *testing.B, cluster *devcluster.Cluster, protocol kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(protocol, kgo.SeedBrokers(cluster.ListKafkaAddresses()...), kgo.ConsumerGroup("group"), kgo.ConsumeTopics(topicName), kgo.DisableAutoCommit(),
		kgo.AdjustFetchOffsetsFn(func(context.Context, map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
			return nil, nil
		}),
		kgo.OnPartitionsAssigned(func(_ context.Context, client *kgo.Client, assigned map[string][]int32) {
			m.addPartitions(client, len(assigned[topicName]))
		}),
		kgo.OnPartitionsRevoked(func(_ context.Context, client *kgo.Client, revoked map[string][]int32) {
			m.revokedCount.Add(int64(len(revoked[topicName])))
			m.addPartitions(client, -len(revoked[topicName]))
		}))
	require.NoError(b, err)
	return client
}

// measureChange returns the seconds until memberCount members have even shares of all partitions.
func (m *rebalanceMeter) measureChange(b *testing.B, memberCount int, change func()) float64 {
	startTime := time.Now()
	change()
	require.Eventually(b, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		isEven := m.ownedCount == partitionCount && len(m.ownedCounts) == memberCount
		for _, count := range m.ownedCounts {
			isEven = isEven && count >= partitionCount/memberCount && count <= partitionCount/memberCount+1
		}
		return isEven
	}, testTimeout, 5*time.Millisecond)
	return time.Since(startTime).Seconds()
}

// BenchmarkRebalance adds a member to an idle group, and removes it again. The members are franz-go clients that fetch no records.
func BenchmarkRebalance(b *testing.B) {
	const idleTime = 7 * time.Second // after which all protocols send a heartbeat every 3 s
	for _, memberCount := range []int{3, 300} {
		for _, protocol := range []struct {
			name   string
			option kgo.Opt
		}{{"eager", kgo.Balancers(kgo.RangeBalancer())}, {"cooperative", kgo.Balancers(kgo.CooperativeStickyBalancer())}, {"consumer", kgo.ServerSideBalancer()}} {
			b.Run(fmt.Sprintf("members=%d/%s", memberCount, protocol.name), func(b *testing.B) {
				cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: b.TempDir(), NodeCount: 3})
				require.NoError(b, err)
				defer cluster.Close()
				require.NoError(b, cluster.Start(b.Context()))
				adminClient := cluster.NewAdminClient()
				defer adminClient.Close()
				_, err = adminClient.CreateTopic(b.Context(), admin.CreateTopicRequest{Name: topicName, PartitionCount: partitionCount})
				require.NoError(b, err)

				m, members := &rebalanceMeter{ownedCounts: map[*kgo.Client]int{}}, make([]*kgo.Client, memberCount)
				startSeconds := m.measureChange(b, memberCount, func() {
					for index := range members {
						members[index] = m.startMember(b, cluster, protocol.option)
					}
				})
				m.pausedSeconds = 0
				m.revokedCount.Store(0)
				var joinSeconds, leaveSeconds float64
				for iteration := time.Duration(0); b.Loop(); iteration++ {
					var added *kgo.Client
					time.Sleep(idleTime + iteration*time.Second) // at another phase of the heartbeats
					joinSeconds += m.measureChange(b, memberCount+1, func() { added = m.startMember(b, cluster, protocol.option) })
					time.Sleep(idleTime + iteration*time.Second)
					leaveSeconds += m.measureChange(b, memberCount, added.Close)
				}
				b.ReportMetric(startSeconds, "start-s")
				for unit, sum := range map[string]float64{
					"join-s": joinSeconds, "leave-s": leaveSeconds, "paused-partition-s/op": m.pausedSeconds, "revoked/op": float64(m.revokedCount.Load()),
				} {
					b.ReportMetric(sum/float64(b.N), unit)
				}
				var closing sync.WaitGroup
				for _, member := range members {
					closing.Go(member.Close)
				}
				closing.Wait()
			})
		}
	}
}
