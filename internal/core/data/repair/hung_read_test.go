package repair_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// runDuringRead waits for the next read of hungPath on node, and continues the simulation with action within that read.
func (f *fixture) runDuringRead(node *coretest.Node, hungPath string, action func()) {
	readCount := 0
	node.FS.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationRead && path == hungPath {
			readCount++
			require.Equal(f.t, 1, readCount, "a second read of the file would hang too")
			action()
			node.FS.SetFault(nil)
		}
		return nil
	})
	f.WaitUntil("the file is read", func() bool { return readCount > 0 })
}

func TestHungRepairOnlyDelaysThatOfAnotherFile(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		files := f.getMachine(node).TakeSnapshot().Files()
		f.flipBit(node, 1, 100_000)
		node.Repair.ReportDamage(f.groupID, files[0].Name)
		f.runDuringRead(node, f.listPaths(node)[0], func() {
			node.Repair.ReportDamage(f.groupID, files[1].Name)
			delay := f.WaitUntil("the other file is repaired", func() bool { return node.Repair.GetStats().RepairedFileCount > 0 })
			require.InEpsilon(t, sched.HungReadTimeout, delay, 0.1)
		})
		f.waitForRepairs(node)
		f.requireEqualFiles(f.leader, node)
	})
}

func TestScrubSkipsAFileWhileItsReadHangs(t *testing.T) {
	configure := func(config *core.Config) { config.ScrubInterval = time.Second }
	runWithFixture(t, 3, configure, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		waitForPasses := func(count uint64) {
			expectedCount := node.Repair.GetStats().ScrubPassCount + count
			f.WaitUntil("the scrub completes its passes", func() bool { return node.Repair.GetStats().ScrubPassCount == expectedCount })
		}
		waitForPasses(1)
		f.runDuringRead(node, f.listPaths(node)[0], func() {
			f.flipBit(node, 1, 100_000)
			require.Less(t, f.waitForRepairs(node), 2*sched.HungReadTimeout)
			waitForPasses(2)
		})
		f.flipBit(node, 0, 100_000)
		f.WaitUntil("the skipped file is repaired", func() bool { return node.Repair.GetStats().RepairedFileCount == 2 })
		f.requireEqualFiles(f.leader, node)
	})
}

func TestHungIndexReadOnlyDelaysFreeingOfAnotherReplica(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		node, other := f.followers[0], *f
		other.topic = f.CreateTopic("other", 1, metadata.TopicSettings{ReplicaCount: 3, RetentionBytes: 4 << 20})
		other.groupID = other.topic.Groups[0]
		f.WaitUntilBalanced()
		other.leader = f.WaitForLeader(other.groupID)
		other.appendRecords(recordCount)
		for _, groupID := range []identity.GroupID{f.groupID, other.groupID} {
			leader := f.WaitForLeader(groupID)
			trim := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(recordCount/2, leader.Clock.GetCommandTime())}
			leader.Host.Propose([]*replica.Proposal{trim}, coretest.RequestTimeout, func() { require.NoError(t, trim.Err) })
		}
		f.Simulator.RunFor(cacheExpiryTime)
		otherDirectory := filepath.Dir(other.listPaths(node)[0])
		initialBytes := node.FS.CountBytes(otherDirectory)

		node.FS.SetCapacity(node.FS.CountBytes(coretest.DataDirectory))
		f.runDuringRead(node, f.listPaths(node)[0], func() {
			hasShrunk := f.Simulator.RunUntil(2*sched.HungReadTimeout, func() bool { return node.FS.CountBytes(otherDirectory) < initialBytes })
			require.True(t, hasShrunk, "the other replica keeps its expired blocks")
		})
	})
}

func TestScrubLimitsItsHungReads(t *testing.T) {
	const expectedReadCount = 16
	configure := func(config *core.Config) { config.ScrubInterval = time.Second }
	runWithFixture(t, 1, configure, func(t *testing.T, f *fixture) {
		for _, groupID := range f.CreateTopic("other", expectedReadCount, metadata.TopicSettings{ReplicaCount: 1}).Groups {
			require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "value").Err)
		}
		f.Simulator.RunFor(time.Minute)
		readCount, endTime := 0, f.Simulator.Now().Add(2*expectedReadCount*sched.HungReadTimeout)
		f.leader.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationRead && strings.Contains(path, "/replicas/") && f.Simulator.Now().Before(endTime) {
				readCount++
				f.Simulator.RunFor(endTime.Sub(f.Simulator.Now()))
			}
			return nil
		})
		f.Simulator.RunFor(endTime.Sub(f.Simulator.Now()))
		require.Equal(t, expectedReadCount, readCount)
		passCount := f.leader.Repair.GetStats().ScrubPassCount
		f.WaitUntil("the scrub resumes", func() bool { return f.leader.Repair.GetStats().ScrubPassCount > passCount })
	})
}
