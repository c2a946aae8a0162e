package storage

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestMarkerWriteWithoutSpaceResumes(t *testing.T) {
	for _, noSpaceErr := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		node := newTestNode(t, 1, vfstest.New())
		var writeErr error
		node.fileSystem.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationMap {
				return errors.ErrUnsupported
			}
			if operation == vfstest.OperationWrite && strings.HasPrefix(path, vfstest.RuntimeDirectory) {
				return writeErr
			}
			return nil
		})
		node.startProcess()
		node.joinCluster(testNodeID)
		writeErr = noSpaceErr
		replica := node.addReplica(1)
		node.finishBackgroundWork()
		require.Empty(t, node.failures)
		require.Zero(t, replica.durableCount)

		writeErr = nil
		node.syncWAL()
		require.Positive(t, replica.durableCount)
		node.restartProcess()
		require.False(t, replica.openStorage().State.HardState.IsRecovering)
	}
}
