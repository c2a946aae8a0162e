package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const seedCount = 4

type fixture struct {
	*coretest.Cluster
	t        *testing.T
	groupIDs []identity.GroupID
}

func runWithFixture(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})}
		f.groupIDs = f.CreateTopic("events", 6, metadata.TopicSettings{ReplicaCount: 5}).Groups
		f.WaitUntilBalanced()
		test(t, f)
	})
}

func (f *fixture) cutPower() {
	for _, node := range f.Nodes {
		node.PowerOff()
	}
}

func (f *fixture) startNodes(nodes []*coretest.Node) {
	for _, node := range nodes {
		node.Start()
	}
	f.Simulator.RunFor(15 * time.Second)
}

func (f *fixture) getCoordinator() *coretest.Node { return f.Nodes[len(f.Nodes)-1] }

func (f *fixture) planTrust() recovery.Plan {
	plan, err := coretest.Await(f.getCoordinator(), f.getCoordinator().Recovery.PlanTrust)
	require.NoError(f.t, err)
	return plan
}

func (f *fixture) applyTrust(plan recovery.Plan) error {
	_, err := coretest.Await(f.getCoordinator(), func(done func(struct{}, error)) {
		f.getCoordinator().Recovery.ApplyTrust(plan, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func TestGroupsResumeWithoutAVoterThatNeverReturns(t *testing.T) {
	runWithFixture(t, 7, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload(f.groupIDs)
		f.Simulator.RunFor(time.Second)
		lostID := f.Nodes[0].Agent.GetNodeID()
		f.cutPower()
		f.startNodes(f.Nodes[1:])

		status, err := coretest.Await(f.getCoordinator(), f.getCoordinator().Agent.GetClusterStatus)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`(?m)trust-disk.*: host-1 \(ID %d\)$`, lostID), strings.Join(status.Blockers, "\n"))
		plan := f.planTrust()
		require.Equal(t, identity.ControllerGroupID, plan.Groups[0].GroupID)
		for _, group := range plan.Groups {
			require.Nil(t, f.FindLeader(group.GroupID))
			require.Len(t, group.Missing, 1)
			require.Equal(t, lostID, group.Missing[0].NodeID)
			require.Len(t, group.Trusted, 3)
		}

		require.NoError(t, f.applyTrust(plan))
		f.RemoveNode(lostID)
		f.WaitUntilHealthy()
		workload.Finish()
		require.Empty(t, f.planTrust().Groups)
	})
}

func TestOneCurrentDiskAmongOldOnesLosesNothing(t *testing.T) {
	runWithFixture(t, 5, func(t *testing.T, f *fixture) {
		var restoreBackups []func()
		for _, node := range f.Nodes[1:4] {
			backup := node.FS.Backup(coretest.DataDirectory)
			restoreBackups = append(restoreBackups, func() { node.FS.Restore(backup) })
		}
		workload := f.StartWorkload(f.groupIDs)
		f.Simulator.RunFor(time.Second)
		f.cutPower()
		for _, restoreBackup := range restoreBackups {
			restoreBackup()
		}
		f.startNodes(f.Nodes[1:])
		require.NoError(t, f.applyTrust(f.planTrust()))
		workload.Finish()
	})
}

func TestNothingIsTrustedWhileGroupsCanRecoverSafely(t *testing.T) {
	runWithFixture(t, 5, func(t *testing.T, f *fixture) {
		f.cutPower()
		for _, node := range f.Nodes {
			node.Start()
		}
		f.Simulator.RunFor(100 * time.Millisecond)
		require.Empty(t, f.planTrust().Groups, "all voters are back")
		require.Nil(t, f.FindLeader(f.groupIDs[0]))

		f.WaitUntilHealthy()
		f.Nodes[0].PowerOff()
		for _, node := range f.Nodes[1:] {
			node.Kill()
		}
		for _, node := range append(f.Nodes[:1:1], f.Nodes[2:]...) {
			node.Start()
		}
		f.Simulator.RunFor(100 * time.Millisecond)
		require.Empty(t, f.planTrust().Groups, "a majority has proven disks")
		require.Nil(t, f.FindLeader(f.groupIDs[0]))
	})
}

func TestEmptyReplicaDoesNotCompleteAMajority(t *testing.T) {
	runWithFixture(t, 5, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Minute) // a stored view in which groups are being created would give them a first entry
		f.cutPower()
		f.Nodes[2].FS.Wipe(coretest.DataDirectory + "/wal")
		f.startNodes(f.Nodes[2:])
		plan := f.planTrust()
		require.Len(t, plan.Groups, len(f.groupIDs)+1)
		for _, group := range plan.Groups {
			require.Len(t, group.Missing, 2)
			require.Empty(t, group.Trusted)
		}
	})
}

func TestPlanDoesNotApplyToALaterProcess(t *testing.T) {
	runWithFixture(t, 5, func(t *testing.T, f *fixture) {
		f.cutPower()
		f.startNodes(f.Nodes[2:])
		plan := f.planTrust()
		f.Nodes[2].PowerOff()
		f.startNodes(f.Nodes[2:3])
		require.ErrorIs(t, f.applyTrust(plan), errcode.ErrUnavailable)
		f.Simulator.RunFor(10 * time.Second)
		require.Nil(t, f.FindLeader(f.groupIDs[0]))

		require.NoError(t, f.applyTrust(f.planTrust()))
		f.WaitForLeader(f.groupIDs[0])
	})
}
