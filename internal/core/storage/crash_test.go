package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// crashTest runs a random workload that includes restarts. Before every file system
// operation it checks what a process crash and a power loss at that point would leave.
type crashTest struct {
	*testNode
	lastReplicaID   identity.ReplicaID
	hasRecycledFile bool
	isRestarting    bool
	// acknowledgedIdentity is zero until the first Open has returned.
	acknowledgedIdentity Identity
	// A view is a slice of zeros, and its length is its version.
	acknowledgedViewBytes, latestViewBytes int
}

func TestCrashAtEveryOperationKeepsAcknowledgedState(t *testing.T) {
	for seed := range uint64(crashSeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test := &crashTest{testNode: newTestNode(t, seed, vfstest.New())}
			test.fileSystem.SetFault(test.checkCrashPoint)
			test.startProcess()
			test.acknowledgedIdentity = test.store.GetIdentity()
			test.joinCluster(testNodeID)
			test.acknowledgedIdentity = test.store.GetIdentity()
			for range 300 {
				test.runRandomStep()
			}
			require.Empty(t, test.failures)
			require.True(t, test.hasRecycledFile, "the workload must recycle a file that has frames")
		})
	}
}

func (c *crashTest) runRandomStep() {
	if len(c.replicas) < 4 {
		c.lastReplicaID++
		c.addReplica(c.lastReplicaID)
	}
	replicaIndex := c.random.IntN(len(c.replicas))
	replica := c.replicas[replicaIndex]
	uncommittedIndex := replica.appliedIndex + raft.Index(c.random.Uint64N(uint64(replica.getLastIndex()-replica.appliedIndex)+1))
	switch percentile := c.random.IntN(100); {
	case percentile < 45:
		replica.appendEntries(1 + c.random.IntN(4))
	case percentile < 46:
		replica.appendEntries(40) // larger than a file
	case percentile < 70:
		replica.appliedIndex = uncommittedIndex
	case percentile < 77:
		replica.castVote()
		replica.replaceEntries(uncommittedIndex, 1)
	case percentile < 84:
		replica.installCheckpoint(uncommittedIndex + 1 + raft.Index(c.random.IntN(3)))
	case percentile < 91:
		replica.storage.RequestCheckpoint()
	case percentile < 94:
		c.saveView()
	case percentile < 96:
		c.replicas = slices.Delete(c.replicas, replicaIndex, replicaIndex+1)
		replica.storage.Delete()
	default:
		c.restartNode()
	}
	c.store.Flush()
	c.simulator.RunFor(time.Duration(c.random.IntN(300)) * time.Microsecond)
}

func (c *crashTest) saveView() {
	c.latestViewBytes++
	viewBytes := c.latestViewBytes
	c.store.SaveView(func() []byte { return make([]byte, viewBytes) }, func() { c.acknowledgedViewBytes = viewBytes })
}

func (c *crashTest) restartNode() {
	c.killProcess()
	if c.random.IntN(2) == 0 {
		c.fileSystem.LosePower(c.random)
		for _, replica := range c.replicas {
			for index := range replica.versions {
				replica.versions[index].hardState.IsRecovering = true
			}
		}
	}
	c.isRestarting = true
	c.startProcess()
	c.isRestarting = false
	for _, replica := range c.replicas {
		replica.openStorage()
	}
	c.store.DeleteRetired(func(identity.ReplicaID) bool { return true })
}

func (c *crashTest) checkCrashPoint(operation vfstest.Operation, path string) error {
	switch operation {
	case vfstest.OperationOpen, vfstest.OperationRead, vfstest.OperationSize, vfstest.OperationList:
		return nil // the disk is the same before the next operation
	default:
	}
	afterCrash, afterPowerLoss := c.fileSystem.Clone(), c.fileSystem.Clone()
	// A start also renames files, whose only frame may be torn. That is no recycling, and
	// it separates their names from the salt with which a frame begins.
	if operation == vfstest.OperationRename && filepath.Dir(path) == walDirectory && !c.isRestarting {
		content, err := vfs.ReadFile(afterCrash, path)
		require.NoError(c.t, err)
		reader := codec.NewReader(content)
		c.hasRecycledFile = c.hasRecycledFile || strings.HasSuffix(path, fmt.Sprintf("-%016x.wal", reader.ReadUint64()))
	}
	afterPowerLoss.LosePower(c.random)
	c.checkRecovery(afterPowerLoss, false)

	// A node acts on whatever it replays, so that must survive a later power loss too.
	replayed := c.checkRecovery(afterCrash, true)
	afterCrash.LosePower(nil)
	require.Equal(c.t, replayed, c.checkRecovery(afterCrash, false))
	return nil
}

// checkRecovery returns the versions of the view and the replicas on fileSystem.
func (c *crashTest) checkRecovery(fileSystem *vfstest.FS, hasProof bool) []uint64 {
	recovered := newTestNode(c.t, c.random.Uint64(), fileSystem)
	recovered.startProcess()
	if expected := c.acknowledgedIdentity; expected.NodeID != 0 {
		actual := recovered.store.GetIdentity()
		expected.Lineage = actual.Lineage // each start without a proof begins another
		require.Equal(c.t, expected, actual)
	} else if expected.Name != "" {
		require.Equal(c.t, expected.JoinToken, recovered.store.GetIdentity().JoinToken)
	}
	viewBytes := len(recovered.store.TakeView())
	require.GreaterOrEqual(c.t, viewBytes, c.acknowledgedViewBytes)

	versions := []uint64{uint64(viewBytes)}
	for _, replica := range c.replicas {
		stored := recovered.loadStored(replica.id)
		version := replica.requireVersion(fileSystem, stored)
		require.Equal(c.t, version.hardState.IsRecovering || !hasProof, stored.State.HardState.IsRecovering)
		versions = append(versions, version.sequence)
	}
	return versions
}
