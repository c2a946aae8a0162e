package repair_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func truncateFile(disk *vfstest.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Truncate(disk.CountBytes(path) / 2)
}

func TestDamageThatAReadFindsIsRepairedDurably(t *testing.T) {
	faults := map[string]func(disk *vfstest.FS, rolled, active string) error{
		"rolled batch":      func(disk *vfstest.FS, rolled, _ string) error { return disk.FlipBit(rolled, 100_000) },
		"active batch":      func(disk *vfstest.FS, _, active string) error { return disk.FlipBit(active, 100_000) },
		"index":             func(disk *vfstest.FS, rolled, _ string) error { return disk.FlipBit(rolled, disk.CountBytes(rolled)-9) },
		"medium error":      func(disk *vfstest.FS, rolled, _ string) error { return disk.MakeUnreadable(rolled, 100_000) },
		"truncated rolled":  func(disk *vfstest.FS, rolled, _ string) error { return truncateFile(disk, rolled) },
		"truncated active":  func(disk *vfstest.FS, _, active string) error { return truncateFile(disk, active) },
		"missing rolled":    func(disk *vfstest.FS, rolled, _ string) error { return disk.Remove(rolled) },
		"missing active":    func(disk *vfstest.FS, _, active string) error { return disk.Remove(active) },
		"missing directory": func(disk *vfstest.FS, rolled, _ string) error { return disk.RemoveAll(filepath.Dir(rolled)) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
				disk, paths, expectedTerm := f.leader.FS, f.listPaths(f.leader), f.getStatus(f.leader).Term
				require.NoError(t, injectFault(disk, paths[0], paths[1]))
				replicas := filepath.Dir(filepath.Dir(paths[0]))
				disk.Restore(disk.Backup(replicas)) // makes the damage durable
				require.Equal(t, name == "index", f.isReadable(f.leader))

				require.Less(t, f.waitForRepairs(f.leader), time.Second)
				require.True(t, f.isReadable(f.leader))
				require.Equal(t, expectedTerm, f.getStatus(f.leader).Term)
				f.leader.FS = disk.Clone()
				f.leader.FS.LosePower(nil)
				f.requireEqualFiles(f.followers[0], f.leader)
			})
		})
	}
}

func TestDamagedIndexCostsOneChunk(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		f.flipBit(f.leader, 0, f.leader.FS.CountBytes(f.listPaths(f.leader)[0])-1)
		require.True(t, f.isReadable(f.leader))
		f.waitForRepairs(f.leader)
		require.LessOrEqual(t, int64(f.leader.Repair.GetStats().RepairedBytes), f.leader.Config.CatchUpChunkBytes)
	})
}

func TestUnreadableSectorIsOverwritten(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		damagedPath := f.listPaths(f.leader)[0]
		f.leader.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if path == damagedPath && operation == vfstest.OperationWrite {
				damagedPath = ""
			}
			if path == damagedPath && operation == vfstest.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		require.False(t, f.isReadable(f.leader))
		f.waitForRepairs(f.leader)
		require.True(t, f.isReadable(f.leader))
	})
}

func TestReplicasWithDifferentDamageRepairEachOther(t *testing.T) {
	runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
		for index, node := range f.Nodes {
			f.flipBit(node, 0, int64(index+1)*200_000)
			require.False(t, f.isReadable(node))
		}
		for _, node := range f.Nodes {
			f.waitForRepairs(node)
			require.True(t, f.isReadable(node))
		}
	})
}

func TestDamagedReplicasKeepVotingUntilAnIntactOneReturns(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		intact, damaged := f.followers[0], f.followers[1]
		intact.Kill()
		f.flipBit(f.leader, 0, 100_000)
		f.flipBit(damaged, 0, 100_001)
		require.False(t, f.isReadable(f.leader))
		f.Simulator.RunFor(time.Minute)
		f.appendRecords(1)
		for _, node := range []*coretest.Node{f.leader, damaged} {
			stats := node.Repair.GetStats()
			require.Equal(t, 1, stats.DamagedFileCount)
			require.Zero(t, stats.RepairedBytes, "damage spread")
			require.Less(t, stats.FailedChunkCount, uint64(30))
		}

		intact.Start()
		for _, node := range []*coretest.Node{f.leader, damaged} {
			f.waitForRepairs(node)
			require.True(t, f.isReadable(node))
		}
	})
}

func TestCatchUpAvoidsAndReportsADamagedSource(t *testing.T) {
	runWithFixture(t, 3, nil, func(_ *testing.T, f *fixture) {
		receiver, source := f.followers[0], f.followers[1]
		f.flipBit(source, 0, 100_000)
		receiver.Kill()
		receiver.Wipe()
		receiver.Start()
		receiver.WaitUntilReady()
		f.waitForRepairs(source)
		f.WaitUntilBalanced()
		f.requireEqualFiles(f.leader, source)
		f.requireEqualFiles(f.leader, receiver)
	})
}

func TestSegmentThatVanishesBeforeItsSyncIsRepaired(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		f.appendRecords(1)
		snapshot := f.getMachine(f.leader).TakeSnapshot()
		f.Simulator.RunFor(cacheExpiryTime)
		require.NoError(t, f.leader.FS.Remove(f.listPaths(f.leader)[1]))
		require.NoError(t, snapshot.Sync())
		f.appendRecords(30)
		f.waitForRepairs(f.leader)
		require.True(t, f.isReadable(f.leader))
	})
}

func TestFailedSyncOfARepairStopsTheNode(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		var failure error
		f.leader.OnFailure = func(err error) { failure = err }
		failSegmentOperation(f.leader, vfstest.OperationSync)
		f.flipBit(f.leader, 0, 100_000)
		require.False(t, f.isReadable(f.leader))
		f.Simulator.RunFor(100 * time.Millisecond)
		require.ErrorIs(t, failure, syscall.EIO)
	})
}

func TestLeaderThatCannotOverwriteDamageHandsOver(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		failSegmentOperation(f.leader, vfstest.OperationWrite)
		f.flipBit(f.leader, 0, 100_000)
		require.False(t, f.isReadable(f.leader))
		unavailableTime := f.WaitUntil("another node leads", func() bool { return f.WaitForLeader(f.groupID) != f.leader })
		require.Less(t, unavailableTime, 2*time.Second)
		f.Simulator.RunFor(30 * time.Second)
		require.True(t, f.isReadable(f.FindLeader(f.groupID)))

		f.leader.FS.SetFault(nil)
		f.waitForRepairs(f.leader)
		f.WaitUntilBalanced()
	})
}

func failSegmentOperation(node *coretest.Node, failing vfstest.Operation) {
	node.FS.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == failing && strings.HasSuffix(path, ".segment") {
			return syscall.EIO
		}
		return nil
	})
}

func TestRepairEndsWithItsFile(t *testing.T) {
	removals := map[string]func(*fixture) controller.Request{
		"retention": func(f *fixture) controller.Request {
			return controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, RetentionBytes: new(int64(1))}}
		},
		"topic deletion": func(f *fixture) controller.Request {
			return controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topic.ID}}
		},
	}
	for name, buildRequest := range removals {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
				path := f.listPaths(f.leader)[0]
				f.flipBit(f.leader, 0, 100_000)
				require.False(t, f.isReadable(f.leader))
				f.WaitUntil("the repair fails", func() bool { return f.leader.Repair.GetStats().FailedChunkCount > 0 })
				_, err := f.Submit(buildRequest(f))
				require.NoError(t, err)
				f.WaitUntil("the file and its repair are gone", func() bool {
					_, err := vfs.ReadFile(f.leader.FS, path)
					return err != nil && f.leader.Repair.GetStats().DamagedFileCount == 0
				})
				require.Zero(t, f.leader.Repair.GetStats().RepairedFileCount)
			})
		})
	}
}

func TestReplicasWithDamageInDifferentPartsOfOneBatchRepairEachOther(t *testing.T) {
	for _, replicaCount := range []int{2, 3} {
		runWithFixture(t, replicaCount, nil, func(t *testing.T, f *fixture) {
			require.NoError(t, f.leader.Append(f.groupID, strings.Repeat("v", 1_000_000)).Err)
			f.Simulator.RunFor(cacheExpiryTime)
			for index, node := range f.Nodes {
				f.flipBit(node, 2, int64(index+1)*300_000)
				_, err := f.getMachine(node).Read(nil, recordCount, recordCount+1, 1, true)
				require.ErrorIs(t, err, codec.ErrCorruption)
			}
			for _, node := range f.Nodes {
				f.waitForRepairs(node)
				require.Len(t, node.ReadRecords(f.groupID), recordCount+1)
			}
		})
	}
}

func TestSoleReplicaRebuildsItsHeaderAndIndex(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		original := &coretest.Node{Core: f.leader.Core, FS: f.leader.FS.Clone()}
		f.flipBit(f.leader, 0, 0)
		f.flipBit(f.leader, 0, f.leader.FS.CountBytes(f.listPaths(f.leader)[0])-1)
		require.True(t, f.isReadable(f.leader))
		f.waitForRepairs(f.leader)
		f.requireEqualFiles(original, f.leader)
	})
}

func TestShortSegmentIsFoundAtStartAndKeepsTheClusterUnhealthyUntilItsRepair(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runWithFixture(t, replicaCount, nil, func(t *testing.T, f *fixture) {
			path := f.listPaths(f.leader)[0]
			f.leader.Kill()
			require.NoError(t, truncateFile(f.leader.FS, path))
			f.leader.Start()
			if replicaCount > 1 {
				f.WaitUntilHealthy()
				f.requireEqualFiles(f.followers[0], f.leader)
				return
			}
			status := f.WaitForStatus("the cluster is available", func(status controller.Status) bool { return status.IsAvailable })
			require.False(t, status.IsHealthy)
			require.Regexp(t, "damaged segments.*events/0 on host-1", status.Blockers)
		})
	}
}
