package storage

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// failWithoutSpace makes an operation fail as under a quota, which the usage does not show.
func (n *testNode) failWithoutSpace(failing vfstest.Operation) {
	n.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == failing {
			return syscall.EDQUOT
		}
		return nil
	})
}

func TestDiskLevelFollowsUsageWithHysteresis(t *testing.T) {
	node := startJoinedNode(t)
	node.simulator.RunFor(20 * maintenanceInterval) // the idle WAL stops changing its size
	for _, step := range []struct {
		usedFraction float64
		expected     DiskLevel
	}{
		{0.949, DiskNormal},
		{0.951, DiskFull},
		{0.979, DiskFull},
		{0.981, DiskExhausted},
		{0.976, DiskExhausted},
		{0.974, DiskFull},
		{0.946, DiskFull},
		{0.944, DiskNormal},
	} {
		node.fileSystem.SetCapacity(int64(float64(node.fileSystem.CountBytes("/")) / step.usedFraction))
		node.simulator.RunFor(2 * maintenanceInterval)
		require.Equal(t, step.expected, node.store.GetDiskLevel(), step.usedFraction)
	}
}

func TestWritesWithoutSpaceResume(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	node.failWithoutSpace(vfstest.OperationWrite)
	isViewSaved := false
	node.store.SaveView(func() []byte { return []byte{1} }, func() { isViewSaved = true })
	replica.appendEntries(3)
	replica.storage.RequestCheckpoint()
	node.simulator.RunFor(time.Minute)
	require.Equal(t, DiskExhausted, node.store.GetDiskLevel())
	require.Zero(t, replica.durableCount)
	require.False(t, isViewSaved)

	node.fileSystem.SetFault(nil)
	node.waitUntil(func() bool {
		return isViewSaved && node.store.GetStats().CheckpointCount == 1 && node.store.GetDiskLevel() == DiskNormal
	})
	require.Empty(t, node.failures)
	node.restartProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}

func TestSyncWithoutSpaceStopsTheStore(t *testing.T) {
	node := startJoinedNode(t)
	node.addReplica(1)
	node.failWithoutSpace(vfstest.OperationSync)
	node.finishBackgroundWork()
	require.Len(t, node.failures, 1)
}

func TestStartWithoutSpaceKeepsTheProof(t *testing.T) {
	node := startJoinedNode(t)
	replica := node.addReplica(1)
	node.syncWAL()
	node.killProcess()
	node.failWithoutSpace(vfstest.OperationWrite)
	_, err := Open(node.newConfig())
	require.True(t, vfs.IsNoSpace(err), err)

	node.fileSystem.SetFault(nil)
	node.startProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}

func TestCrashesOnADiskThatKeepsFillingKeepAcknowledgedState(t *testing.T) {
	for seed := range uint64(crashSeedCount) {
		test := &crashTest{testNode: newTestNode(t, seed, vfstest.New())}
		test.startProcess()
		test.joinCluster(testNodeID)
		replica := test.addReplica(1)
		test.fileSystem.SetFault(test.checkCrashPoint) // its clones have unlimited space
		for range 30 {
			test.fileSystem.LimitCapacity(test.fileSystem.CountBytes("/") + test.random.Int64N(3*testFileBytes) - testFileBytes)
			replica.appendEntries(1 + test.random.IntN(20))
			test.store.Flush()
			test.simulator.RunFor(time.Duration(test.random.IntN(400)) * time.Millisecond)
		}
		test.fileSystem.LimitCapacity(1 << 30)
		test.syncWAL()
		require.Empty(t, test.failures)
	}
}

const reservePath = dataDirectory + "/" + reserveFileName

func TestNewNodeStartsOnlyWithItsReserve(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	node.startProcess()
	require.EqualValues(t, testFileBytes/reserveDivisor, node.fileSystem.CountBytes(reservePath))

	full := newTestNode(t, 1, vfstest.New())
	full.fileSystem.LimitCapacity(node.fileSystem.CountBytes("/") - 1)
	_, err := Open(full.newConfig())
	require.True(t, vfs.IsNoSpace(err), err)
}

func TestFilesOfMachinesLeaveTheReserveToTheView(t *testing.T) {
	node := startJoinedNode(t)
	node.simulator.RunFor(2 * maintenanceInterval)
	node.fileSystem.LimitCapacity(node.fileSystem.CountBytes("/"))
	file, err := node.store.GetMachineFS().OpenOrCreate("/segment")
	require.NoError(t, err)
	for range 3 {
		isSaved := false
		node.store.SaveView(func() []byte { return []byte("view") }, func() { isSaved = true })
		node.waitUntil(func() bool { return isSaved })
		node.store.ReclaimSpace() // as for a commit
		_, err = file.WriteAt(make([]byte, testFileBytes), 0)
		require.True(t, vfs.IsNoSpace(err), err)
	}
	node.fileSystem.LimitCapacity(1 << 30)
	node.simulator.RunFor(2 * maintenanceInterval)
	_, err = file.WriteAt(make([]byte, testFileBytes), 0)
	require.NoError(t, err)
}

func TestShutdownRecordUsesTheReserve(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.simulator.RunFor(2 * maintenanceInterval)
	node.fileSystem.LimitCapacity(node.fileSystem.CountBytes(dataDirectory))
	require.NoError(t, node.shutDown())
	node.fileSystem.LimitCapacity(1 << 30)
	node.startProcess()
	replica.requireRecovering(t, replica.getLastPosition())
}

// Under copy-on-write, that would need as much free space as the frame has.
func TestStartDoesNotRewriteAnAcknowledgedFrame(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	replica.appendEntries(1)
	node.syncWAL()
	writeCount := 0
	node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationWrite && strings.HasPrefix(path, walDirectory) {
			writeCount++
		}
		return nil
	})
	node.restartProcess()
	require.Equal(t, 1, writeCount)
}

func TestStartWithoutSpaceDeletesUnusedWALFiles(t *testing.T) {
	node, replica := startNodeWithEntries(t)
	node.simulator.RunFor(20 * maintenanceInterval)
	node.killProcess()
	require.Len(t, node.listPaths(walDirectory), 2)
	node.failWithoutSpace(vfstest.OperationWrite)
	_, err := Open(node.newConfig())
	require.True(t, vfs.IsNoSpace(err), err)
	require.Len(t, node.listPaths(walDirectory), 1)

	node.fileSystem.SetFault(nil)
	node.startProcess()
	require.False(t, replica.openStorage().State.HardState.IsRecovering)
}
