package coretest

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	clientInterval = 20 * time.Millisecond
	valueBytes     = 200
)

// Workload runs one idempotent producer and one linearizable reader on each of a
// set of partitions while the simulation advances, and checks what they observe.
type Workload struct {
	cluster   *Cluster
	clients   []*client
	isStopped bool
}

// client has one append and one read in flight at most. Its record number n has
// sequence n and, since it is the only producer, must get offset n.
type client struct {
	*Workload
	groupID           identity.GroupID
	producerID        int64
	acknowledgedCount int64
	// appendProcess and readProcess serve the requests in flight.
	appendProcess, readProcess *schedtest.Process
	// firstAttemptTime is when the unacknowledged record was first sent; zero if there is none.
	firstAttemptTime time.Time
	maxDelay         time.Duration
}

// StartWorkload starts clients on empty partitions that nothing else appends to.
func (c *Cluster) StartWorkload(groupIDs []identity.GroupID) *Workload {
	workload := &Workload{cluster: c}
	for _, groupID := range groupIDs {
		started := &client{Workload: workload, groupID: groupID, producerID: c.ListRunningNodes()[0].Agent.GetView().NewProducerID(c.Simulator.Now(), c.Random)}
		workload.clients = append(workload.clients, started)
		c.Simulator.Schedule(time.Duration(c.Random.Int64N(int64(clientInterval))), started.sendRequests)
	}
	return workload
}

func (c *client) sendRequests() {
	if c.isStopped && c.firstAttemptTime.IsZero() {
		return
	}
	c.cluster.Simulator.Schedule(clientInterval, c.sendRequests)
	if !c.cluster.isProcessRunning(c.appendProcess) {
		c.sendAppend()
	}
	if !c.cluster.isProcessRunning(c.readProcess) {
		c.sendRead()
	}
}

func (c *Cluster) isProcessRunning(process *schedtest.Process) bool {
	for _, node := range c.Nodes {
		if process != nil && node.process == process {
			return true
		}
	}
	return false
}

// chooseLeader returns any node that believes it leads, so deposed leaders get requests too.
func (c *client) chooseLeader() *Node {
	var leaders []*Node
	for _, node := range c.cluster.ListRunningNodes() {
		if status, _ := node.Host.GetStatus(c.groupID); status.IsServing {
			leaders = append(leaders, node)
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	return leaders[c.cluster.Random.IntN(len(leaders))]
}

func (c *client) sendAppend() {
	cluster := c.cluster
	if c.firstAttemptTime.IsZero() {
		c.firstAttemptTime = cluster.Simulator.Now()
	}
	node := c.chooseLeader()
	if node == nil {
		return
	}
	proposal := cluster.NewAppend(c.groupID, recordbatchtest.Batch{
		Records:  recordbatchtest.NewRecords(c.formatValue(c.acknowledgedCount)),
		Producer: &recordbatchtest.Producer{ID: c.producerID, Sequence: int32(c.acknowledgedCount)},
	}.Encode())
	c.appendProcess = node.process
	node.Host.Propose([]*replica.Proposal{proposal}, RequestTimeout, func() {
		c.appendProcess = nil
		if proposal.Err != nil {
			return
		}
		require.NoError(cluster.t, proposal.Result.Err, "append to group %d", c.groupID)
		require.EqualValues(cluster.t, c.acknowledgedCount, proposal.Result.Value, "offset in group %d", c.groupID)
		c.acknowledgedCount++
		c.maxDelay = max(c.maxDelay, cluster.Simulator.Now().Sub(c.firstAttemptTime))
		c.firstAttemptTime = time.Time{}
	})
}

func (c *client) sendRead() {
	node := c.chooseLeader()
	if node == nil {
		return
	}
	minEndOffset, reads := c.acknowledgedCount, []replica.Read{{GroupID: c.groupID}}
	c.readProcess = node.process
	node.Host.ConfirmReads(reads, RequestTimeout, func() {
		c.readProcess = nil
		if reads[0].Err == nil {
			endOffset := reads[0].Machine.(*partition.Machine).GetOffsets().End
			require.GreaterOrEqual(c.cluster.t, endOffset, minEndOffset, "stale read of group %d on %s", c.groupID, node.Config.Name)
		}
	})
}

func (c *client) formatValue(number int64) string {
	return fmt.Sprintf("%*s", valueBytes, fmt.Sprintf("group %d record %d", c.groupID, number))
}

// Finish waits until every record that was sent is acknowledged, and requires that
// every voter on a running node then holds exactly those records. It returns the
// longest time from a record's first attempt to its acknowledgement.
func (w *Workload) Finish() (maxDelay time.Duration) {
	w.cluster.t.Helper()
	w.isStopped = true
	for _, finishing := range w.clients {
		w.cluster.WaitUntil(fmt.Sprintf("group %d acknowledges its last record", finishing.groupID), func() bool {
			return finishing.firstAttemptTime.IsZero()
		})
		require.Positive(w.cluster.t, finishing.acknowledgedCount, "records in group %d", finishing.groupID)
		finishing.checkReplicas()
		maxDelay = max(maxDelay, finishing.maxDelay)
	}
	return maxDelay
}

func (c *client) checkReplicas() {
	cluster := c.cluster
	cluster.t.Helper()
	var voters []*Node
	cluster.WaitUntil(fmt.Sprintf("the voters of group %d have applied its log", c.groupID), func() bool {
		voters = c.listCurrentVoters()
		return voters != nil
	})
	for _, node := range voters {
		records := node.ReadRecords(c.groupID)
		require.EqualValues(cluster.t, c.acknowledgedCount, len(records), "records of group %d on %s", c.groupID, node.Config.Name)
		for number, record := range records {
			if record.Offset != int64(number) || string(record.Value) != c.formatValue(int64(number)) {
				cluster.t.Fatalf("record %d of group %d on %s: offset %d, value %q", number, c.groupID, node.Config.Name, record.Offset, record.Value)
			}
		}
	}
}

// listCurrentVoters returns the running voters if all have applied as much as the leader, or else nil.
func (c *client) listCurrentVoters() []*Node {
	leader := c.cluster.FindLeader(c.groupID)
	if leader == nil {
		return nil
	}
	leaderStatus, _ := leader.Host.GetStatus(c.groupID)
	var voters []*Node
	for _, member := range leaderStatus.Configuration.Voters {
		node := c.cluster.FindNode(member.NodeID)
		if node == nil {
			continue
		}
		if status, _ := node.Host.GetStatus(c.groupID); status.AppliedIndex < leaderStatus.AppliedIndex {
			return nil
		}
		voters = append(voters, node)
	}
	return voters
}
