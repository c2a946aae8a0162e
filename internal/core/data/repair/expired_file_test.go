package repair_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestFileDeletedOnAFullDiskIsNotReportedAsDamaged(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		expiredPath := f.listPaths(node)[0]
		node.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationWrite && strings.HasPrefix(path, coretest.DataDirectory+"/replicas/") {
				return syscall.ENOSPC
			}
			return nil
		})
		f.appendRecords(1)
		_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topic.ID, RetentionBytes: new(int64(valueBytes))}})
		require.NoError(t, err)
		f.WaitUntil("retention deletes the first segment", func() bool { return node.FS.CountBytes(expiredPath) == 0 })
		node.Kill()
		node.Start()
		isReported := f.Simulator.RunUntil(5*time.Second, func() bool { return node.Repair.GetStats().DamagedFileCount > 0 })
		require.False(t, isReported, "the expired segment is reported as damaged")

		node.FS.SetFault(nil)
		f.WaitUntil("only the listed segments remain", func() bool {
			names, err := node.FS.List(filepath.Dir(expiredPath))
			return err == nil && len(names) == len(f.listPaths(node))
		})
		require.True(t, f.isReadable(node))
	})
}
