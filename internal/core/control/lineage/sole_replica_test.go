package lineage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// runWithOutdatedCopy starts a copy that lacks the second of two records, while its original is down.
func runWithOutdatedCopy(t *testing.T, test func(f *fixture, groupID identity.GroupID, original, duplicate *coretest.Node)) {
	for name, isRestarted := range map[string]bool{"copy of a stopped node": true, "snapshot of a running node": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 3, version.Supported.Max)
			groupID := f.CreateTopic("sole", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
			original := f.WaitForLeader(groupID)
			require.NoError(t, original.Append(groupID, "early").Err)
			f.Simulator.RunFor(settleTime)
			duplicate := f.addCopy(original)
			if isRestarted {
				original.Kill()
				original.Start()
				f.WaitUntilHealthy()
			}
			require.NoError(t, original.Append(groupID, "late").Err)
			if !isRestarted {
				f.Simulator.RunFor(settleTime)
			}
			original.Kill()
			duplicate.Start()
			f.Simulator.RunFor(2 * settleTime)
			require.True(t, f.FindLeader(groupID) == nil, "the copy leads")
			test(f, groupID, original, duplicate)
		})
	}
}

func TestOutdatedCopyYieldsToTheOriginalOfASoleReplica(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, original, duplicate *coretest.Node) {
		original.Start()
		f.awaitRefusal("already running", duplicate)
		f.WaitUntilHealthy()
		require.Len(f.t, original.ReadRecords(groupID), 2)
	})
}

func TestOutdatedSoleReplicaResumesAfterARecovery(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, _, duplicate *coretest.Node) {
		status, err := coretest.Await(duplicate, duplicate.Agent.GetClusterStatus)
		require.NoError(f.t, err)
		require.Regexp(f.t, "recover plan.*sole/0", status.Blockers)
		_, err = coretest.Await(duplicate, func(done func(struct{}, error)) {
			duplicate.Recovery.ApplyDisaster(nil, func(err error) { done(struct{}{}, err) })
		})
		require.NoError(f.t, err)
		f.WaitUntilHealthy()
		require.Len(f.t, duplicate.ReadRecords(groupID), 1)
		f.reboot(duplicate)
	})
}

func TestOutdatedCopyIsDetectedAfterAllNodesWereDown(t *testing.T) {
	runWithOutdatedCopy(t, func(f *fixture, groupID identity.GroupID, _, _ *coretest.Node) {
		nodes := f.ListRunningNodes()
		stopNodes((*coretest.Node).Kill, nodes...)
		startNodes(nodes...)
		f.Simulator.RunFor(2 * settleTime)
		knownbug.ExpectFailure(f.t, "copy-rolls-back-sole-replica", "the copy leads", func(t require.TestingT) {
			require.True(t, f.FindLeader(groupID) == nil, "the copy leads")
		})
	})
}
