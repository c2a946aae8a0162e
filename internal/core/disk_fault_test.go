package core_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestLeaderWithAHungSegmentOperationHandsOver(t *testing.T) {
	for _, hung := range []vfstest.Operation{vfstest.OperationRead, vfstest.OperationWrite} {
		t.Run(string(hung), func(t *testing.T) {
			runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
				const directory = coretest.DataDirectory + "/hung"
				leader, started, resume := f.members[0], make(chan struct{}), make(chan struct{})
				reportStart := sync.OnceFunc(func() { close(started) })
				leader.FS.SetFault(func(operation vfstest.Operation, path string) error {
					if operation == hung && strings.HasPrefix(path, directory) {
						reportStart()
						<-resume
					}
					return nil
				})
				// No task of the simulation may wait for the operation, so it belongs to a separate log.
				log := leader.Segments.NewLog(directory)
				log.Append(recordbatchtest.EncodeValues("value"), 1, 0)
				snapshot := log.TakeSnapshot()
				if hung == vfstest.OperationWrite {
					log.Close()
				}
				f.Simulator.RunFor(3 * time.Second)
				var operation sync.WaitGroup
				defer operation.Wait()
				defer close(resume)
				operation.Go(func() {
					_ = snapshot.Sync()
					_, _ = log.Read(nil, 0, 1, 1, true)
				})
				<-started
				require.Less(t, f.WaitUntil("another node leads", func() bool { return f.WaitForLeader(f.groupID) != leader }), 5*time.Second)
			})
		})
	}
}

func TestRetentionWithinTheActiveSegmentFreesFullDisks(t *testing.T) {
	// With rebalancing, a replica can leave its full disk before retention has made its hole.
	for _, isRebalancing := range []bool{false, true} {
		t.Run(fmt.Sprint("rebalancing=", isRebalancing), func(t *testing.T) { checkRetentionWithinTheActiveSegment(t, isRebalancing) })
	}
}

func checkRetentionWithinTheActiveSegment(t *testing.T, isRebalancing bool) {
	runWithSmallDisks(t, 4, func(t *testing.T, f *spaceFixture) {
		_, err := f.Submit(controller.Request{ChangeSettings: &metadata.ChangeSettings{IsRebalancing: &isRebalancing}})
		require.NoError(t, err)
		f.fillActiveSegment()
		f.fillDisks(0.97, f.members...)
		require.ErrorIs(t, f.appendRecord(), replica.ErrDiskFull)
		_, err = f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topicID, RetentionBytes: new(int64(1 << 20))}})
		require.NoError(t, err)
		require.Less(t, f.waitUntilWritable(), 10*time.Second)

		if isRebalancing { // a node that its replica has left is the only target of the next copy
			f.setUsage(0, f.members...)
		}
		f.members[1].PowerOff()
		f.members[1].Start()
		f.RemoveNode(f.members[0].Agent.GetNodeID()) // the fourth node copies a file with a hole
		f.WaitUntilHealthy()
		f.requireReadable()
		report, err := coretest.Await(f.members[1], func(done func(verify.Report, error)) {
			f.members[1].Verifier.Start(verify.Request{RetryTimeout: time.Minute}, done)
		})
		require.NoError(t, err)
		require.Empty(t, report.Findings)
	})
}

func TestExhaustedFollowerThatIsBehindCompletesAQuorum(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.appendRecords(retainedRecordCount)
		f.Simulator.RunFor(20 * time.Second) // the WAL shrinks
		f.fillDisks(0.985, f.members[1])
		f.appendRecords(100)                 // four times the follower's free space
		f.Simulator.RunFor(15 * time.Second) // the entries leave memory
		f.members[0].Kill()
		hasLeader := f.Simulator.RunUntil(20*time.Second, func() bool { return f.FindLeader(f.groupID) != nil })
		knownbug.ExpectFailure(t, "full-follower-ends-reads", "no node serves", func(t require.TestingT) {
			require.True(t, hasLeader, "no node serves the partition")
		})
		f.setUsage(0, f.members[1])
		f.requireReadable()
	})
}

// fillActiveSegment appends more than a segment of the initial size holds, and waits for a checkpoint.
func (f *spaceFixture) fillActiveSegment() {
	f.appendRecords(30)
	f.Simulator.RunFor(2 * time.Second) // the segment size rises
	f.appendRecords(250)
	f.Simulator.RunFor(20 * time.Second)
}

// expireAllRecords requires a running leader.
func (f *spaceFixture) expireAllRecords() {
	f.setRetention(time.Second)
	f.Simulator.RunFor(15 * time.Second) // the entries also leave memory
	f.setRetention(0)
}

func TestExhaustedFollowerFreesItsExpiredActiveSegmentToCatchUp(t *testing.T) {
	runWithSmallDisks(t, 3, func(_ *testing.T, f *spaceFixture) {
		follower := f.members[1]
		f.fillActiveSegment()
		f.appendRecords(5)
		follower.Kill()
		f.expireAllRecords()
		f.appendRecords(retainedRecordCount)
		f.setUsage(0.995, follower)
		// Under copy-on-write, even the replay of bytes that the file already has needs space.
		follower.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationWrite && strings.HasSuffix(path, "00000.segment") && getUsedFraction(follower) > 0.9 {
				return syscall.ENOSPC
			}
			return nil
		})
		follower.Start()
		f.waitUntilCurrent(follower)
	})
}
