package verify_test

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const topicName = "events"

// fixture is a simulated cluster with one topic. Its methods act on partition 0.
type fixture struct {
	*coretest.Cluster
	t       *testing.T
	topic   metadata.Topic
	groupID identity.GroupID
}

func newFixture(t *testing.T, seed uint64, nodeCount, partitionCount int, settings metadata.TopicSettings) *fixture {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})
	topic := cluster.CreateTopic(topicName, partitionCount, settings)
	cluster.WaitUntilBalanced()
	return &fixture{Cluster: cluster, t: t, topic: topic, groupID: topic.Groups[0]}
}

// newIdleFixture has a replica on every node, and records that are on disk.
func newIdleFixture(t *testing.T, nodeCount int) *fixture {
	f := newFixture(t, 1, nodeCount, 2, metadata.TopicSettings{ReplicaCount: nodeCount})
	f.appendRecords(10, 1000)
	f.Simulator.RunFor(5 * time.Second)
	return f
}

func (f *fixture) getLeader() *coretest.Node { return f.WaitForLeader(f.groupID) }

func (f *fixture) listFollowers() []*coretest.Node {
	var followers []*coretest.Node
	for _, node := range f.ListRunningNodes() {
		if status, exists := node.Host.GetStatus(f.groupID); exists && !status.IsServing {
			followers = append(followers, node)
		}
	}
	return followers
}

func (f *fixture) appendRecords(count, valueBytes int) {
	for range count {
		require.NoError(f.t, f.getLeader().Append(f.groupID, strings.Repeat("v", valueBytes)).Err)
	}
}

// startAppends proposes a record every interval until the test ends.
func (f *fixture) startAppends(interval time.Duration) {
	if leader := f.FindLeader(f.groupID); leader != nil {
		proposal := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("v"))
		leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {})
	}
	f.Simulator.Schedule(interval, func() { f.startAppends(interval) })
}

// applyUncommitted changes one replica without Raft, as a bug would.
func (f *fixture) applyUncommitted(node *coretest.Node, value string) {
	status, _ := node.Host.GetStatus(f.groupID)
	command := f.NewAppend(f.groupID, recordbatchtest.EncodeValues(value)).Command
	require.NoError(f.t, status.Machine.Apply(uint64(status.Term), command).Err)
}

func (f *fixture) listFilePaths(node *coretest.Node) []string {
	status, _ := node.Host.GetStatus(f.groupID)
	directory := fmt.Sprintf("%s/replicas/%d", coretest.DataDirectory, status.ReplicaID)
	paths, err := node.FS.List(directory)
	require.NoError(f.t, err)
	for index, name := range paths {
		paths[index] = path.Join(directory, name)
	}
	return paths
}

// pendingRun is a run that the simulation has not necessarily finished.
type pendingRun struct {
	*verify.Run
	cluster    *coretest.Cluster
	isFinished bool
	report     verify.Report
	err        error
}

func (f *fixture) startRun(coordinator *coretest.Node, topic string) *pendingRun {
	pending := &pendingRun{cluster: f.Cluster}
	request := verify.Request{Topic: topic, RetryTimeout: 5 * time.Second}
	pending.Run = coordinator.Verifier.Start(request, func(report verify.Report, err error) {
		require.False(f.t, pending.isFinished, "done was called twice")
		pending.isFinished, pending.report, pending.err = true, report, err
	})
	return pending
}

func (p *pendingRun) waitForResult() (verify.Report, error) {
	p.cluster.WaitUntil("the verification ends", func() bool { return p.isFinished })
	return p.report, p.err
}

func (f *fixture) verifyTopic() verify.Report {
	report, err := f.startRun(f.ListRunningNodes()[0], topicName).waitForResult()
	require.NoError(f.t, err)
	return report
}

// requireFailure requires exactly one finding of kind for partition 0 on each of nodes.
func requireFailure(t *testing.T, report verify.Report, kind verify.Kind, nodes ...*coretest.Node) {
	t.Helper()
	var expected, actual []string
	for _, node := range nodes {
		expected = append(expected, node.Config.Name)
	}
	for _, finding := range report.Findings {
		require.NotEmpty(t, finding.Reason)
		if finding.Kind == kind && finding.Topic == topicName && finding.Partition == 0 {
			actual = append(actual, finding.NodeName)
		}
	}
	require.ElementsMatch(t, expected, actual, "%v", report.Findings)
	require.False(t, report.HasPassed)
}
