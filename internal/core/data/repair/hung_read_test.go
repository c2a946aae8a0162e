package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestHungRepairOnlyDelaysThatOfAnotherFile(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		hungPath, files := f.listPaths(node)[0], f.getMachine(node).TakeSnapshot().Files()
		f.flipBit(node, 1, 100_000)
		node.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.OperationRead && path == hungPath { // the simulation continues within this read
				node.FS.SetFault(nil)
				node.Repair.ReportDamage(f.groupID, files[1].Name)
				delay := f.WaitUntil("the other file is repaired", func() bool { return node.Repair.GetStats().RepairedFileCount > 0 })
				require.InEpsilon(t, sched.HungReadTimeout, delay, 0.1)
			}
			return nil
		})
		node.Repair.ReportDamage(f.groupID, files[0].Name)
		f.waitForRepairs(node)
		f.requireEqualFiles(f.leader, node)
	})
}
