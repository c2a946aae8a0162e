package fairshare

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

const (
	testCapacity = 100e6 // cost per second
	largeBytes   = 256 << 10
)

// model is a node that serves requests in arrival order, and then delays each by fixedLatency.
type model struct {
	scheduler    *Scheduler
	random       *rand.Rand
	now, freeAt  time.Time
	fixedLatency time.Duration
	capacity     float64
	events       eventQueue
}

type event struct {
	at  time.Time
	run func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(added any)    { *q = append(*q, added.(event)) }

func (q *eventQueue) Pop() (last any) {
	*q, last = (*q)[:len(*q)-1], (*q)[len(*q)-1]
	return last
}

func newModel() *model {
	return &model{scheduler: NewScheduler(1), random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1000, 0), fixedLatency: 8 * time.Millisecond, capacity: testCapacity}
}

func (m *model) schedule(delay time.Duration, run func()) {
	heap.Push(&m.events, event{m.now.Add(delay), run})
}

// runFor also resets the results of clients.
func (m *model) runFor(duration time.Duration, clients ...*client) {
	for _, c := range clients {
		c.latencies, c.duration = nil, duration
	}
	endTime := m.now.Add(duration)
	for len(m.events) > 0 && m.events[0].at.Before(endTime) {
		next := heap.Pop(&m.events).(event)
		m.now = next.at
		next.run()
	}
	m.now = endTime
}

// client is an open loop of requests, each of which takes the next free connection.
type client struct {
	model          *model
	topicName      string
	sizeBytes      int
	bytesPerSecond float64
	freeFlows      []*Flow
	backlog        []time.Time
	latencies      []time.Duration
	duration       time.Duration
}

func (m *model) startClient(userName, topicName string, direction quota.Direction, connectionCount, sizeBytes int, bytesPerSecond float64) *client {
	c := &client{model: m, topicName: topicName, sizeBytes: sizeBytes, bytesPerSecond: bytesPerSecond}
	for range connectionCount {
		c.freeFlows = append(c.freeFlows, m.scheduler.NewFlow(userName, direction))
	}
	c.generateRequest()
	return c
}

func (m *model) startQuietClient(userName string) *client {
	return m.startClient(userName, "quiet", quota.Produce, 20, 1000, 100e3)
}

func (c *client) generateRequest() {
	if len(c.backlog) < 1000 {
		c.backlog = append(c.backlog, c.model.now)
	}
	c.sendRequests()
	c.model.schedule(time.Duration(c.model.random.ExpFloat64()*float64(c.sizeBytes)/c.bytesPerSecond*1e9), c.generateRequest)
}

func (c *client) sendRequests() {
	for len(c.backlog) > 0 && len(c.freeFlows) > 0 {
		flow, createdAt := c.freeFlows[0], c.backlog[0]
		c.freeFlows, c.backlog = c.freeFlows[1:], c.backlog[1:]
		c.serveRequest(flow, flow.TakeTicket(c.sizeBytes, c.model.now), createdAt)
	}
}

func (c *client) serveRequest(flow *Flow, ticket Ticket, createdAt time.Time) {
	m := c.model
	if delay := flow.GetDelay(ticket, m.now); delay > 0 {
		m.schedule(delay, func() { c.serveRequest(flow, ticket, createdAt) })
		return
	}
	m.freeAt = m.now.Add(max(m.freeAt.Sub(m.now), 0) + time.Duration(flow.getCost(c.sizeBytes)/m.capacity*1e9))
	latency := m.freeAt.Sub(m.now) + m.fixedLatency
	m.schedule(latency, func() {
		flow.RecordRequest(c.topicName, c.sizeBytes, latency, m.now)
		c.latencies, c.freeFlows = append(c.latencies, m.now.Sub(createdAt)), append(c.freeFlows, flow)
		c.sendRequests()
	})
}

func (c *client) getP99() time.Duration {
	return slices.Sorted(slices.Values(c.latencies))[len(c.latencies)*99/100]
}

// getUtilization is the fraction of the capacity that the bytes of an appending client have used.
func (c *client) getUtilization() float64 {
	return float64(len(c.latencies)*c.sizeBytes) / c.duration.Seconds() / testCapacity
}

func TestQuietUserKeepsItsLatencyBesideAnOverload(t *testing.T) {
	for direction, byteCost := range map[quota.Direction]int{quota.Produce: 1, quota.Fetch: fetchDivisor} {
		m := newModel()
		quiet := m.startQuietClient("quiet")
		m.runFor(10*time.Second, quiet)
		usual := quiet.getP99()
		noisy := m.startClient("noisy", "bulk", direction, 100, byteCost*largeBytes, 4*float64(byteCost)*testCapacity)
		m.runFor(2 * time.Second)
		m.runFor(time.Minute, quiet, noisy)
		t.Logf("%v: p99 %v, then %v at a utilization of %.2f", direction, usual, quiet.getP99(), noisy.getUtilization()/float64(byteCost))
		require.Less(t, quiet.getP99(), 2*usual)
		require.Greater(t, noisy.getUtilization()/float64(byteCost), 0.7)
	}
}

func TestQuietTopicOfTheNoisyUserIsProtectedToo(t *testing.T) {
	m := newModel()
	quiet, noisy := m.startQuietClient(""), m.startClient("", "bulk", quota.Produce, 100, largeBytes, 4*testCapacity)
	m.runFor(3 * time.Second)
	m.runFor(time.Minute, quiet, noisy)
	t.Logf("p99 %v at a utilization of %.2f", quiet.getP99(), noisy.getUtilization())
	require.Less(t, quiet.getP99(), 100*time.Millisecond)
	require.Greater(t, noisy.getUtilization(), 0.85)
}

func TestLimitFollowsACapacityThatFallsAndReturns(t *testing.T) {
	for _, quietUserName := range []string{"quiet", "noisy"} {
		m := newModel()
		quiet := m.startQuietClient(quietUserName)
		m.runFor(5 * time.Second)
		noisy := m.startClient("noisy", "bulk", quota.Produce, 100, largeBytes, 4*testCapacity)
		m.runFor(3 * time.Second)

		m.capacity = testCapacity / 4
		m.runFor(3 * time.Second)
		m.runFor(10*time.Second, quiet)
		require.Less(t, quiet.getP99(), 200*time.Millisecond, quietUserName)

		m.capacity = testCapacity
		m.runFor(3 * time.Second)
		m.runFor(5*time.Second, noisy)
		require.Greater(t, noisy.getUtilization(), 0.5, quietUserName)
	}
}

func TestIntermittentSaturationStartsALimit(t *testing.T) {
	m := newModel()
	quiet, bulk := m.scheduler.NewFlow("", quota.Produce), m.scheduler.NewFlow("", quota.Produce)
	bulk.RecordRequest("bulk", 1000, time.Millisecond, m.now) // starts the first interval
	for step := 0; m.scheduler.GetRateLimit(m.now) == 0; step++ {
		require.Less(t, step, 60)
		latency := []time.Duration{5 * time.Millisecond, 300 * time.Millisecond}[step%2]
		quiet.RecordRequest("quiet", 1000, latency, m.now.Add(Interval/2))
		m.runFor(Interval)
		bulk.RecordRequest("bulk", 5<<20, latency, m.now)
	}
}

func TestSharesIgnoreTheNumberOfConnectionsAndTopics(t *testing.T) {
	m := newModel()
	clients := []*client{m.startClient("small", "only", quota.Produce, 20, largeBytes, testCapacity)}
	for index, connectionCount := range []int{300, 100, 20} {
		clients = append(clients, m.startClient("large", fmt.Sprint(index), quota.Produce, connectionCount, largeBytes, testCapacity))
	}
	m.runFor(20 * time.Second)
	m.runFor(time.Minute, clients...)
	for index, expected := range []float64{0.5, 0.5 / 3, 0.5 / 3, 0.5 / 3} {
		require.InEpsilon(t, expected, clients[index].getUtilization(), 0.15, "client %d", index)
	}
}

func TestNoLimitWithoutOverloadOrWithoutAQuietTenant(t *testing.T) {
	for name, startClients := range map[string]func(*model){
		"one tenant": func(m *model) { m.startClient("", "bulk", quota.Produce, 100, largeBytes, 4*testCapacity) },
		"equal tenants": func(m *model) {
			for index := range 10 {
				m.startClient(fmt.Sprint(index), "bulk", quota.Produce, 10, largeBytes, testCapacity)
			}
		},
		"high load": func(m *model) {
			m.startQuietClient("quiet")
			m.startClient("busy", "bulk", quota.Produce, 100, largeBytes, 0.8*testCapacity)
		},
		"distant quorum": func(m *model) {
			m.fixedLatency = 200 * time.Millisecond
			m.startQuietClient("quiet")
			m.startClient("busy", "bulk", quota.Produce, 100, largeBytes, 0.5*testCapacity)
		},
	} {
		m := newModel()
		startClients(m)
		for range 600 {
			m.runFor(Interval)
			require.Zero(t, m.scheduler.GetRateLimit(m.now), name)
		}
	}
}

func TestLimitEndsWithTheOverloadEvenIfTheUsualLoadMissesTheTarget(t *testing.T) {
	m := newModel()
	m.startQuietClient("quiet")
	busy := m.startClient("busy", "bulk", quota.Produce, 100, largeBytes, 0.65*testCapacity)
	m.runFor(2 * time.Minute)
	busy.bytesPerSecond = 4 * testCapacity
	m.runFor(10 * time.Second)
	require.Positive(t, m.scheduler.GetRateLimit(m.now))
	require.True(t, m.scheduler.IsOverloaded())
	busy.bytesPerSecond, m.fixedLatency = 0.65*testCapacity, 30*time.Millisecond
	m.runFor(30 * time.Second)
	m.runFor(10*time.Second, busy)
	require.Less(t, busy.getP99(), 200*time.Millisecond)
}

func TestLimitThatDoesNotHelpIsRare(t *testing.T) {
	m := newModel()
	m.startQuietClient("quiet")
	busy := m.startClient("busy", "bulk", quota.Produce, 200, largeBytes, 0.5*testCapacity)
	m.runFor(time.Second)
	m.fixedLatency = 150 * time.Millisecond
	m.runFor(3 * time.Minute)
	m.runFor(time.Minute, busy)
	require.Greater(t, busy.getUtilization(), 0.47)
	require.Less(t, busy.getP99(), 2*m.fixedLatency)
}

func TestTenantsAreBoundedAndExpire(t *testing.T) {
	m := newModel()
	for index := range 2 * maxTenantCount {
		m.scheduler.NewFlow("team", quota.Produce).RecordRequest(fmt.Sprint(index), 1, time.Millisecond, m.now)
	}
	require.Len(t, m.scheduler.tenants, maxTenantCount+1)
	for range 2 {
		m.runFor(maxIdleTime + time.Second)
		require.Zero(t, m.scheduler.GetRateLimit(m.now))
	}
	require.Empty(t, m.scheduler.tenants)
}

// Each connection passes the limit with one request per maxWaitTime, which together exceed the capacity.
func TestQuietTopicIsProtectedFromManyWaitingRequests(t *testing.T) {
	m := newModel()
	quiet := m.startQuietClient("")
	m.runFor(5 * time.Second)
	noisy := m.startClient("", "bulk", quota.Produce, 100, largeBytes, 4*testCapacity)
	m.runFor(5 * time.Second)
	for range 50 {
		for range 100 {
			flow := m.scheduler.NewFlow("", quota.Produce)
			flow.RecordRequest("bulk", 0, m.fixedLatency, m.now) // its first request would pass the limit
			noisy.freeFlows = append(noisy.freeFlows, flow)
		}
		m.runFor(time.Second)
	}
	m.runFor(30*time.Second, quiet)
	knownbug.ExpectFailure(t, "noisy-topic-delays-quiet-topic", "is not less than", func(t require.TestingT) {
		require.Less(t, quiet.getP99(), time.Second)
	})
}
