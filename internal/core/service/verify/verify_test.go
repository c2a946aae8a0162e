package verify_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestEqualReplicasPassAndEveryByteIsRead(t *testing.T) {
	f := newIdleFixture(t, 3)
	// The followers have not yet learned that this record is committed.
	f.appendRecords(1, 1000)
	status, _ := f.getLeader().Host.GetStatus(f.groupID)

	actual, err := f.startRun(f.Nodes[0], "").waitForResult()
	require.NoError(t, err)
	require.Equal(t, verify.Report{
		HasPassed: true, GroupCount: 3, VerifiedReplicaCount: 9, ReadBytes: 3 * status.SizeBytes, Findings: []verify.Finding{},
	}, actual)
}

func TestUnknownTopicIsRefused(t *testing.T) {
	f := newIdleFixture(t, 1)
	_, err := f.startRun(f.Nodes[0], "absent").waitForResult()
	require.ErrorIs(t, err, metadata.ErrTopicNotFound)
}

func TestDamagedReplicaIsNamed(t *testing.T) {
	for name, damageFile := range map[string]func(*vfstest.FS, string) error{
		"flipped bit":  func(fs *vfstest.FS, path string) error { return fs.FlipBit(path, 5000) },
		"missing file": (*vfstest.FS).Remove,
	} {
		t.Run(name, func(t *testing.T) {
			for _, nodeCount := range []int{1, 3} {
				f := newIdleFixture(t, nodeCount)
				damaged := f.Nodes[nodeCount-1]
				path := f.listFilePaths(damaged)[0]
				require.NoError(t, damageFile(damaged.FS, path))

				report := f.verifyTopic()
				requireFailure(t, report, verify.KindDamaged, damaged)
				require.Len(t, report.Findings, 1)
				require.Contains(t, report.Findings[0].Reason, path)
			}
		})
	}
}

func TestDifferentBytesWithValidChecksumsAreNamed(t *testing.T) {
	f := newIdleFixture(t, 3)
	f.appendRecords(12, 900_000) // the difference is beyond the first request
	diverged := f.getLeader()
	f.Simulator.RunFor(time.Second)
	f.applyUncommitted(diverged, "b")
	for _, follower := range f.listFollowers() {
		f.applyUncommitted(follower, "a")
	}
	report := f.verifyTopic()
	requireFailure(t, report, verify.KindDiverged, diverged)
	require.Contains(t, report.Findings[0].Reason, ".segment differ")
}

func TestDifferenceWithoutMajorityNamesAllReplicas(t *testing.T) {
	f := newIdleFixture(t, 2)
	f.applyUncommitted(f.Nodes[0], "a")
	f.applyUncommitted(f.Nodes[1], "b")
	requireFailure(t, f.verifyTopic(), verify.KindDiverged, f.Nodes...)
}

func TestDifferentStateIsNamedUnderLoad(t *testing.T) {
	for name, chooseNode := range map[string]func(*fixture) *coretest.Node{
		"leader":   (*fixture).getLeader,
		"follower": func(f *fixture) *coretest.Node { return f.listFollowers()[0] },
	} {
		t.Run(name, func(t *testing.T) {
			f := newIdleFixture(t, 3)
			diverged := chooseNode(f)
			f.applyUncommitted(diverged, "extra")
			f.startAppends(time.Millisecond)
			requireFailure(t, f.verifyTopic(), verify.KindDiverged, diverged)
		})
	}
}

func TestBusyPartitionWithDelayedFollowerPasses(t *testing.T) {
	coretest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 5, 1, metadata.TopicSettings{ReplicaCount: 5})
		f.Fabric.SetDelay(f.getLeader().HostName, f.listFollowers()[0].HostName, 50*time.Millisecond)
		f.startAppends(100 * time.Microsecond)
		for range 5 {
			report := f.verifyTopic()
			require.Empty(t, report.Findings)
			require.Equal(t, 5, report.VerifiedReplicaCount)
		}
	})
}

func TestDeadVoterIsReportedAndTheOthersAreReadOnce(t *testing.T) {
	f := newIdleFixture(t, 3)
	status, _ := f.getLeader().Host.GetStatus(f.groupID)
	dead := f.listFollowers()[0]
	dead.Kill()
	f.Simulator.RunFor(time.Second)

	report := f.verifyTopic()
	requireFailure(t, report, verify.KindUnverified, dead)
	require.Equal(t, 4, report.VerifiedReplicaCount)
	require.Equal(t, 2*status.SizeBytes, report.ReadBytes)
}

func TestVoterThatReturnsIsComparedWithTheOthers(t *testing.T) {
	f := newIdleFixture(t, 3)
	leader, followers := f.getLeader(), f.listFollowers()
	f.applyUncommitted(leader, "a")
	f.applyUncommitted(followers[0], "a")
	f.applyUncommitted(followers[1], "b")
	f.Fabric.Isolate(followers[1].HostName)
	f.Simulator.RunFor(3 * time.Second)

	run := f.startRun(leader, topicName)
	f.WaitUntil("the reachable replicas are read", func() bool { return run.GetProgress().ReadBytes > 0 })
	f.Fabric.Heal()
	report, err := run.waitForResult()
	require.NoError(t, err)
	requireFailure(t, report, verify.KindDiverged, followers[1])
}

func TestSilentNodeDelaysTheRunOnceAndNotPerGroup(t *testing.T) {
	f := newFixture(t, 1, 3, 200, metadata.TopicSettings{ReplicaCount: 3})
	f.Nodes[2].PowerOff()
	f.Simulator.RunFor(5 * time.Second)
	startTime := f.Simulator.Now()
	report := f.verifyTopic()
	require.Equal(t, 200, report.CountFindings(verify.KindUnverified))
	require.Less(t, f.Simulator.Now().Sub(startTime), 10*time.Second)
}

func TestReadErrorIsReported(t *testing.T) {
	for readErr, expectedKind := range map[syscall.Errno]verify.Kind{syscall.EIO: verify.KindDamaged, syscall.ENOMEM: verify.KindUnverified} {
		f := newIdleFixture(t, 3)
		f.Nodes[1].FS.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationRead && strings.HasSuffix(path, ".segment") {
				return readErr
			}
			return nil
		})
		report := f.verifyTopic()
		requireFailure(t, report, expectedKind, f.Nodes[1])
		require.Contains(t, report.Findings[0].Reason, readErr.Error())
	}
}

func TestGroupWithoutLeaderIsReported(t *testing.T) {
	f := newFixture(t, 1, 3, 1, metadata.TopicSettings{ReplicaCount: 1})
	f.getLeader().Kill()
	f.Simulator.RunFor(3 * time.Second)
	report := f.verifyTopic()
	require.False(t, report.HasPassed)
	require.Len(t, report.Findings, 1)
	require.Contains(t, report.Findings[0].String(), "unverified: events/0: ")
	require.Contains(t, report.Findings[0].Reason, "leader")
}

// startDelayedRun coordinates from a node without a replica whose calls take 800 ms,
// and returns after the first request for files.
func startDelayedRun(f *fixture) *pendingRun {
	var coordinator *coretest.Node
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.GetStatus(f.groupID); !hasReplica {
			coordinator = node
		}
	}
	leader := f.getLeader()
	for _, node := range append(f.listFollowers(), leader) {
		f.Fabric.SetDelay(coordinator.HostName, node.HostName, 400*time.Millisecond)
		f.Fabric.SetDelay(node.HostName, coordinator.HostName, 400*time.Millisecond)
	}
	f.Simulator.RunFor(3 * time.Second)
	run := f.startRun(coordinator, topicName)
	f.WaitUntil("the first files are read", func() bool { return run.isFinished || run.GetProgress().ReadBytes > 0 })
	require.NoError(f.t, run.err)
	return run
}

func TestChangeOfTopicDuringRunIsNoFailure(t *testing.T) {
	const recordCount, valueBytes = 64, 900_000
	startRun := func(t *testing.T) (*fixture, *pendingRun) {
		f := newFixture(t, 1, 3, 1, metadata.TopicSettings{ReplicaCount: 2})
		f.appendRecords(recordCount, valueBytes)
		return f, startDelayedRun(f)
	}
	t.Run("retention", func(t *testing.T) {
		f, run := startRun(t)
		_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, RetentionTime: new(time.Second)}})
		require.NoError(t, err)
		report, err := run.waitForResult()
		require.NoError(t, err)
		require.Empty(t, report.Findings)
		require.Less(t, report.ReadBytes, int64(2*recordCount*valueBytes), "retention deleted nothing during the run")
	})
	t.Run("deletion", func(t *testing.T) {
		f, run := startRun(t)
		_, err := f.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}})
		require.NoError(t, err)
		report, err := run.waitForResult()
		require.NoError(t, err)
		require.True(t, report.HasPassed)
		require.Equal(t, []verify.Finding{{Kind: verify.KindSkipped, Topic: topicName, Reason: "the group was deleted"}}, report.Findings)
	})
}

func TestRunsPassWhileNodesAreRebuiltUnderLoad(t *testing.T) {
	coretest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 6, 8, metadata.TopicSettings{ReplicaCount: 3})
		workload := f.StartWorkload(f.topic.Groups)
		runCount, skippedCount := 0, 0
		var startRun func()
		startRun = func() {
			f.Nodes[0].Verifier.Start(verify.Request{RetryTimeout: 10 * time.Second}, func(report verify.Report, err error) {
				if !errcode.IsRetryable(err) {
					require.True(t, report.HasPassed, "%v %v", err, report.Findings)
					require.GreaterOrEqual(t, report.VerifiedReplicaCount, 8*3+5)
					runCount++
					skippedCount += len(report.Findings)
				}
				f.Simulator.Schedule(time.Millisecond, startRun)
			})
		}
		startRun()
		for _, node := range f.Nodes[1:] {
			node.Rebuild()
			f.WaitUntilBalanced()
		}
		finalCount := runCount + 1
		f.WaitUntil("the last run ends", func() bool { return runCount >= finalCount })
		workload.Finish()
		require.Positive(t, skippedCount, "no run overlapped a move")
	})
}

func TestRunsAreBoundedAndCancelReleasesThem(t *testing.T) {
	f := newIdleFixture(t, 3)
	var runs []*pendingRun
	for len(runs) == 0 || !runs[len(runs)-1].isFinished {
		require.Less(t, len(runs), 100)
		runs = append(runs, f.startRun(f.Nodes[0], ""))
	}
	for _, run := range runs {
		run.Cancel()
	}
	for _, run := range runs {
		_, err := run.waitForResult()
		require.ErrorIs(t, err, errcode.ErrUnavailable)
	}
	require.True(t, f.verifyTopic().HasPassed)
}
