package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func (f *fixture) appendKey(nodes nodeList, key, value string) {
	groupID := f.groupIDs[0]
	f.WaitUntil("the partition has a leader", func() bool { return findServingNode(nodes, groupID) != nil })
	leader := findServingNode(nodes, groupID)
	proposal := f.NewAppend(groupID, recordbatchtest.Batch{Records: []recordbatchtest.Record{{Key: []byte(key), Value: []byte(value)}}}.Encode())
	_, err := coretest.Await(leader, func(done func(struct{}, error)) {
		leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() { done(struct{}{}, proposal.Err) })
	})
	require.NoError(f.t, err)
}

func TestRecoveryInTheMiddleOfARewriteKeepsTheTable(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		var expected []string
		f.appendKey(f.Nodes, "0", "superseded")
		for index := range 20 { // several chunks
			expected = append(expected, strings.Repeat(fmt.Sprint(index%10), 100<<10))
			f.appendKey(f.Nodes, fmt.Sprint(index), expected[index])
		}
		survivor := omitNodes(f.Nodes, f.WaitForLeader(groupID))[0]
		status, _ := survivor.Host.GetStatus(groupID)
		f.commitRequest(controller.Request{AlterTopic: &controller.AlterTopic{
			ID: f.getGroup(groupID).TopicID, Compaction: metadata.CompactionChange{Policy: new(metadata.CleanupCompact), MaxLagMillis: new(int64(3000))},
		}})
		isStaged := func() bool {
			_, isInProgress := status.Machine.(*partition.Machine).GetLastRewriteID()
			return isInProgress
		}
		require.True(t, f.Simulator.RunUntil(time.Minute, isStaged))
		lost := omitNodes(f.Nodes, survivor)
		runOnEach(lost, (*coretest.Node).Kill)
		f.runRecovery(survivor)
		replaceNodes(lost)
		f.requireConvergence()
		f.appendKey(f.Nodes, "0", "after the recovery")
		f.Simulator.RunFor(cleanupTime)
		f.requireValues(groupID, append(expected[1:], "after the recovery")...)
	})
}
