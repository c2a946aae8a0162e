package stall

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// model is a copyset of nodes that exchange their reports every 200 ms, and transfer leaderships without a delay.
type model struct {
	simulator   *schedtest.Simulator
	nodes       []*modelNode
	partitions  []*modelPartition
	changeCount int
}

type modelNode struct {
	balancer     *Balancer
	reports      map[*modelNode]*Report // by sender
	stallEndTime time.Time
	// getStalledFraction is the fraction of the time for which the node stalls now.
	getStalledFraction func() float64
	busyFraction       float64
	// gainedCount is the change of its leader count.
	gainedCount int
	// getQueueTime is how long each task waits for the node's own work.
	getQueueTime func() time.Duration
}

type modelPartition struct {
	model             *model
	leader, preferred *modelNode
	bytesPerSecond    int64
	budget            ChangeBudget
	awaitsTurn        bool
}

// ledPartition is a partition as node sees it.
type ledPartition struct {
	*modelPartition
	node *modelNode
}

func (p ledPartition) GetGroupID() identity.GroupID { return 0 }

func (p ledPartition) GetBytesPerSecond() int64 { return p.bytesPerSecond }

func (p ledPartition) ListSuccessors() (successors []Successor) {
	if p.leader != p.node || !p.budget.AllowsChange(p.model.simulator.Now()) {
		return nil
	}
	for _, n := range p.model.nodes {
		if n != p.leader {
			successors = append(successors, Successor{Report: p.node.reports[n], IsPreferred: n == p.preferred, StartTransfer: func() bool {
				p.setLeader(n)
				return true
			}})
		}
	}
	return successors
}

func (p ledPartition) returnToPreferredLeader() {
	useTurn := func() bool {
		p.awaitsTurn = false
		if !p.isMisplaced() {
			return false
		}
		p.setLeader(p.preferred)
		return true
	}
	if !p.awaitsTurn && p.isMisplaced() {
		if p.awaitsTurn = true; p.node.balancer.RequestTurn(useTurn) {
			useTurn()
		}
	}
}

func (p ledPartition) isMisplaced() bool {
	return p.leader == p.node && p.preferred != p.node && !p.node.balancer.AvoidsLeader(p.node.reports[p.preferred])
}

func (p *modelPartition) setLeader(n *modelNode) {
	p.leader.gainedCount--
	n.gainedCount++
	p.leader = n
	p.budget.RecordChange(p.model.simulator.Now())
	p.model.changeCount++
}

// newModel returns five nodes, of which each is preferred for partitionsPerNode partitions. Their stalls have exponentially distributed lengths.
func newModel(seed uint64, partitionsPerNode int, meanStallTime time.Duration) *model {
	m := &model{simulator: schedtest.NewSimulator(seed)}
	for range 5 {
		n := m.addNode(meanStallTime)
		for index := range partitionsPerNode {
			m.partitions = append(m.partitions, &modelPartition{model: m, leader: n, preferred: n, bytesPerSecond: int64(1000 + index)})
		}
	}
	return m
}

func (m *model) listLed(n *modelNode) []*modelPartition {
	return slices.DeleteFunc(slices.Clone(m.partitions), func(p *modelPartition) bool { return p.leader != n })
}

func (m *model) addNode(meanStallTime time.Duration) *modelNode {
	process, random := m.simulator.NewProcess(), m.simulator.NewRandom()
	n, loop := &modelNode{reports: map[*modelNode]*Report{}, getStalledFraction: func() float64 { return 0 }}, process.NewQueue("loop")
	n.getQueueTime = func() time.Duration { return 0 }
	process.SetDelay(func(string) time.Duration { return max(n.stallEndTime.Sub(loop.Now()), 0) + n.getQueueTime() })
	const step = 5 * time.Millisecond
	sched.Repeat(m.simulator.NewProcess().NewQueue("host"), step, func() {
		fraction := n.getStalledFraction()
		if loop.Now().After(n.stallEndTime) && random.Float64() < fraction/(1-fraction)*step.Seconds()/meanStallTime.Seconds() {
			n.stallEndTime = loop.Now().Add(time.Duration(random.ExpFloat64() * float64(meanStallTime)))
		}
	})
	var entryCount uint64
	var busyTime time.Duration
	n.balancer = NewBalancer(Config{
		Loop: loop, GetPolicy: func() Policy { return Policy{IsEnabled: true, AcceptsHandovers: true} },
		GetBusyTime: func() time.Duration { return busyTime },
		PeerReports: func(yield func(*Report) bool) {
			for _, peer := range m.nodes {
				if peer != n && !yield(n.reports[peer]) {
					return
				}
			}
		},
	})
	sched.RepeatAligned(loop, 200*time.Millisecond, func() {
		for _, peer := range m.nodes {
			report := n.balancer.BuildReport()
			peer.balancer.config.Loop.Post(func() { peer.reports[n] = peer.balancer.ReceiveReport(report) })
		}
	})
	sched.Repeat(loop, time.Second, func() {
		var partitions []Partition
		for _, p := range m.listLed(n) {
			partitions = append(partitions, ledPartition{p, n})
			ledPartition{p, n}.returnToPreferredLeader()
		}
		entryCount, busyTime = entryCount+1000, busyTime+time.Duration(n.busyFraction*float64(time.Second))
		n.balancer.RecordActivity(entryCount, partitions, loop.Now())
	})
	m.nodes = append(m.nodes, n)
	return n
}

func (n *modelNode) setStalledFraction(fraction float64) {
	n.getStalledFraction = func() float64 { return fraction }
}

func (m *model) measureEqualNodes(fraction float64, duration time.Duration) (changesPerPartitionHour float64) {
	for _, n := range m.nodes {
		n.setStalledFraction(fraction)
	}
	m.simulator.RunFor(duration)
	return float64(m.changeCount) / float64(len(m.partitions)) / duration.Hours()
}

func TestEqualNodesRarelyExchangeLeaders(t *testing.T) {
	for _, fraction := range []float64{0, 0.02, 0.1, 0.5} {
		changesPerHour := newModel(1, 1, 20*time.Millisecond).measureEqualNodes(fraction, 10*time.Minute)
		require.Less(t, changesPerHour, 5.0, "stalled fraction %v", fraction)
	}
}

func TestStalledNodeSpreadsItsBusiestPartitionsFirst(t *testing.T) {
	m := newModel(1, 40, 20*time.Millisecond)
	m.simulator.RunFor(3 * time.Second)
	m.nodes[0].setStalledFraction(0.4)
	require.True(t, m.simulator.RunUntil(2*time.Second, func() bool { return m.changeCount > 0 }))
	require.Equal(t, m.partitions[:40-maxHandoversPerReview], m.listLed(m.nodes[0]))

	m.simulator.RunFor(2 * time.Second)
	for _, n := range m.nodes[1:] {
		require.InDelta(t, 50, len(m.listLed(n)), 6)
	}
	require.Equal(t, 40, m.changeCount)
}

func TestNodeWithManyPartitionsLimitsItsRateOfHandovers(t *testing.T) {
	m := newModel(1, 1000, 20*time.Millisecond)
	m.nodes[0].setStalledFraction(0.4)
	m.simulator.RunFor(12 * time.Second)
	require.InDelta(t, maxHandoverBurst+10*handoversPerSecond, m.changeCount, handoversPerSecond)
}

func TestWorseLeaderYieldsToLessStalledNode(t *testing.T) {
	m := newModel(1, 1, 20*time.Millisecond)
	for index, fraction := range []float64{0.5, 0.5, 0.5, 0.5, 0.05} {
		m.nodes[index].setStalledFraction(fraction)
	}
	m.simulator.RunFor(10 * time.Second)
	require.Len(t, m.listLed(m.nodes[4]), 5)
}

func TestBusyLoopsNeitherHandOverNorAccept(t *testing.T) {
	for _, busyFractions := range [][2]float64{{0.8, 0}, {0, 0.6}} {
		m := newModel(1, 1, 20*time.Millisecond)
		for index, n := range m.nodes {
			n.busyFraction = busyFractions[min(index, 1)]
		}
		m.simulator.RunFor(3 * time.Second)
		m.nodes[0].setStalledFraction(0.4)
		m.simulator.RunFor(10 * time.Second)
		require.Zero(t, m.changeCount, "busy fractions of the leader and its followers: %v", busyFractions)
	}
}

func TestPartitionThatStallsEveryLeaderStaysWithinItsBudget(t *testing.T) {
	m := newModel(1, 1, 20*time.Millisecond)
	m.partitions = m.partitions[:1]
	for _, n := range m.nodes {
		n.getStalledFraction = func() float64 { return 0.4 * float64(len(m.listLed(n))) }
	}
	m.simulator.RunFor(10 * time.Minute)
	require.Positive(t, m.changeCount)
	require.LessOrEqual(t, m.changeCount, maxChangeBurst+1+int(10*time.Minute/changeInterval))
}

func TestIdleNodeRunsNoProbe(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	loop := simulator.NewProcess().NewQueue("loop")
	b := NewBalancer(Config{Loop: loop, GetPolicy: func() Policy { return Policy{} }, GetBusyTime: func() time.Duration { return 0 }})
	for _, entryCount := range []uint64{1000, 1010} {
		simulator.RunFor(time.Second)
		b.RecordActivity(entryCount, nil, loop.Now())
	}
	simulator.RunFor(time.Second)
	eventCount := simulator.CountEvents()
	simulator.RunFor(time.Second)
	require.Equal(t, eventCount, simulator.CountEvents())
	require.Nil(t, b.BuildReport())
}

// BenchmarkModel reports the changes per partition and hour among equal nodes, and the median time until one node that starts to stall has handed over.
func BenchmarkModel(b *testing.B) {
	for _, stallTime := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond} {
		for _, fraction := range []float64{0.01, 0.03, 0.07, 0.13, 0.25, 0.38} {
			b.Run(fmt.Sprintf("stall=%s/fraction=%v", stallTime, fraction), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(newModel(1, 1, stallTime).measureEqualNodes(fraction, time.Hour), "equal-changes/h")
					var seconds []float64
					for seed := range uint64(11) {
						m := newModel(seed, 1, stallTime)
						m.measureEqualNodes(0.01, 20*time.Second)
						m.nodes[0].setStalledFraction(fraction)
						startTime := m.simulator.Now()
						m.simulator.RunUntil(time.Minute, func() bool { return m.partitions[0].leader != m.nodes[0] })
						seconds = append(seconds, m.simulator.Now().Sub(startTime).Seconds())
					}
					slices.Sort(seconds)
					b.ReportMetric(seconds[len(seconds)/2], "s/handover")
				}
			})
		}
	}
}

// BenchmarkMovingSteal gives each node a log-normal steal time with a median of 5% and a 90th percentile of 22%, which
// decorrelates within 40 s. It reports the mean steal time of all nodes, of the leaders and of the best node.
func BenchmarkMovingSteal(b *testing.B) {
	const step, correlationTime, stepCount = time.Second, 40 * time.Second, 7200
	for _, stallTime := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond} {
		b.Run(fmt.Sprintf("stall=%s", stallTime), func(b *testing.B) {
			for b.Loop() {
				m, retention := newModel(1, 1, stallTime), math.Exp(-step.Seconds()/correlationTime.Seconds())
				random, deviations, fractions := m.simulator.NewRandom(), make([]float64, len(m.nodes)), make([]float64, len(m.nodes))
				var nodeSum, leaderSum, bestSum float64
				for range stepCount {
					for index, n := range m.nodes {
						deviations[index] = retention*deviations[index] + math.Sqrt(1-retention*retention)*random.NormFloat64()
						fractions[index] = min(0.05*math.Exp(1.15*deviations[index]), 0.6)
						n.setStalledFraction(fractions[index])
						nodeSum, leaderSum = nodeSum+fractions[index], leaderSum+fractions[index]*float64(len(m.listLed(n)))
					}
					bestSum += slices.Min(fractions) * float64(len(m.nodes))
					m.simulator.RunFor(step)
				}
				percent := 100 / float64(stepCount*len(m.nodes))
				b.ReportMetric(nodeSum*percent, "node-%")
				b.ReportMetric(leaderSum*percent, "leader-%")
				b.ReportMetric(bestSum*percent, "best-%")
				b.ReportMetric(float64(m.changeCount)/float64(len(m.partitions))/(stepCount*step).Hours(), "changes/h")
			}
		})
	}
}
