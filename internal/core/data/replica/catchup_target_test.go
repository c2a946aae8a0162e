package replica_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// The first leader asks for an index that its successor has not applied, and cannot
// apply before the lagging replica has caught up.
func TestCatchUpLowersItsTargetForALeaderWithALowerCommitIndex(t *testing.T) {
	const compactionTime = 12 * time.Second
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lagging, successors := f.followers[0], f.followers[2:]
		lagging.Kill()
		for range 3 {
			require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		}
		f.Simulator.RunFor(compactionTime)
		lagging.FS.SetFault(func(_ vfstest.Operation, path string) error {
			if strings.HasSuffix(path, ".segment") {
				return syscall.EMFILE
			}
			return nil
		})
		lagging.Start()
		f.WaitUntil("the transfer has started", func() bool { return lagging.CatchUp.GetStats().FailedRoundCount > 0 })

		// A restart forgets the last commit, and the isolation lets the log be compacted again.
		f.leader.Kill()
		f.followers[1].Kill()
		for _, successor := range successors {
			successor.Kill()
			f.Fabric.Isolate(successor.HostName)
			successor.Start()
		}
		f.Simulator.RunFor(compactionTime)
		f.Fabric.Heal()
		lagging.FS.SetFault(nil)
		require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, "value").Err)
	})
}
