package coretest

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// RequestTimeout is the timeout of the proposals and reads of this package.
const RequestTimeout = 10 * time.Second

// Submit sends request through any ready node, with retries, and returns a view that reflects it.
func (c *Cluster) Submit(request controller.Request) (*metadata.View, error) {
	c.t.Helper()
	return Retry(c, func(node *Node) (*metadata.View, error) {
		return Await(node, func(done func(*metadata.View, error)) { node.Agent.Submit(request, done) })
	})
}

// GetView returns the controller's current metadata.
func (c *Cluster) GetView() *metadata.View {
	c.t.Helper()
	view, err := Retry(c, func(node *Node) (*metadata.View, error) { return Await(node, node.Agent.SyncView) })
	require.NoError(c.t, err)
	return view
}

// WaitForStatus polls the cluster status until condition accepts it.
func (c *Cluster) WaitForStatus(description string, condition func(controller.Status) bool) controller.Status {
	c.t.Helper()
	status, err := Retry(c, func(node *Node) (controller.Status, error) {
		status, err := Await(node, node.Agent.GetClusterStatus)
		if err == nil && !condition(status) {
			err = fmt.Errorf("the cluster is not %s: %+v: %w", description, status, errcode.ErrUnavailable)
		}
		return status, err
	})
	require.NoError(c.t, err)
	return status
}

// WaitUntilHealthy polls the cluster status until it is healthy.
func (c *Cluster) WaitUntilHealthy() controller.Status {
	c.t.Helper()
	return c.WaitForStatus("healthy", func(status controller.Status) bool { return status.IsHealthy })
}

// WaitUntilBalanced polls the cluster status until it is balanced.
func (c *Cluster) WaitUntilBalanced() controller.Status {
	c.t.Helper()
	return c.WaitForStatus("balanced", func(status controller.Status) bool { return status.IsBalanced })
}

// CreateTopic creates a topic and returns it once the cluster is available.
func (c *Cluster) CreateTopic(name string, partitionCount int, settings metadata.TopicSettings) metadata.Topic {
	c.t.Helper()
	topicID := identity.NewToken(c.Random)
	_, err := c.Submit(controller.Request{
		CreateTopic: &controller.CreateTopic{ID: topicID, Name: name, PartitionCount: partitionCount, Settings: settings},
	})
	require.NoError(c.t, err)
	var topic metadata.Topic
	c.WaitUntil("the groups of "+name+" are created", func() bool {
		view := c.GetView()
		topic, _ = view.GetTopicByID(topicID)
		for _, groupID := range topic.Groups {
			if group, _ := view.GetGroup(groupID); group.IsCreating {
				return false
			}
		}
		return true
	})
	return topic
}

// RemoveNode drains a node, which may be dead, and waits until it is retired.
func (c *Cluster) RemoveNode(nodeID identity.NodeID) {
	c.t.Helper()
	_, err := c.Submit(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: nodeID}})
	require.NoError(c.t, err)
	c.WaitUntil(fmt.Sprintf("node %d is retired", nodeID), func() bool { return c.GetView().IsNodeRetired(nodeID) })
}

// Rebuild removes the running node, wipes it and lets it join again under its name.
func (n *Node) Rebuild() {
	n.cluster.t.Helper()
	n.cluster.RemoveNode(n.Agent.GetNodeID())
	n.Kill()
	n.Wipe()
	n.Start()
	n.WaitUntilReady()
}

// NewAppend returns a proposal that appends one record batch to a partition.
func (c *Cluster) NewAppend(groupID identity.GroupID, batch []byte) *replica.Proposal {
	return &replica.Proposal{GroupID: groupID, Command: partition.EncodeAppend(batch, c.Simulator.Now())}
}

// Append proposes one batch of values on this node, once, and returns the finished proposal.
func (n *Node) Append(groupID identity.GroupID, values ...string) *replica.Proposal {
	n.cluster.t.Helper()
	proposal := &replica.Proposal{GroupID: groupID, Command: partition.EncodeAppend(recordbatchtest.EncodeValues(values...), n.Clock.GetCommandTime())}
	n.awaitCallback(func(done func()) { n.Host.Propose([]*replica.Proposal{proposal}, RequestTimeout, done) })
	return proposal
}

// ConfirmRead attempts a linearizable read on this node, once, and returns its outcome.
func (n *Node) ConfirmRead(groupID identity.GroupID) replica.Read {
	n.cluster.t.Helper()
	reads := []replica.Read{{GroupID: groupID}}
	n.awaitCallback(func(done func()) { n.Host.ConfirmReads(reads, RequestTimeout, done) })
	return reads[0]
}

// HandOverLeadership does what precedes the exit after SIGTERM.
func (n *Node) HandOverLeadership() {
	n.cluster.t.Helper()
	n.awaitCallback(n.Host.HandOverLeadership)
}

func (n *Node) awaitCallback(start func(done func())) {
	n.cluster.t.Helper()
	_, err := Await(n, func(done func(struct{}, error)) { start(func() { done(struct{}{}, nil) }) })
	require.NoError(n.cluster.t, err)
}

// ReadRecords returns every record that this node's replica of a partition has applied.
func (n *Node) ReadRecords(groupID identity.GroupID) []recordbatchtest.Record {
	t := n.cluster.t
	t.Helper()
	status, exists := n.Host.GetStatus(groupID)
	require.True(t, exists, "%s has no replica of group %d", n.Config.Name, groupID)
	machine := status.Machine.(*partition.Machine)
	var records []recordbatchtest.Record
	offsets := machine.GetOffsets()
	for offset := offsets.Start; offset < offsets.End; offset = records[len(records)-1].Offset + 1 {
		batches, err := machine.Read(nil, offset, offsets.End, 1<<20, true)
		require.NoError(t, err)
		decoded, err := recordbatchtest.Decode(batches)
		require.NoError(t, err)
		require.NotEmpty(t, decoded, "group %d has no batch at offset %d", groupID, offset)
		records = append(records, decoded...)
	}
	return records
}
