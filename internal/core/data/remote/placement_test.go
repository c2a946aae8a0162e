package remote_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

func TestLeaderWithoutAccessToTheStoreHandsOver(t *testing.T) {
	for name, canRead := range map[string]bool{"reads": false, "writes": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			leader, writer := f.WaitForLeader(f.groupID), &objectstoretest.Faulty{Memory: f.memory}
			leader.OpenObjectStore = func(objectstore.Location) (objectstore.Backend, error) {
				return splitBackend{f.backends[leader], writer}, nil
			}
			leader.Kill()
			leader.Start()
			f.WaitUntilBalanced()
			require.Same(t, leader, f.WaitForLeader(f.groupID))
			if writer.Faults.Err = objectstore.ErrDenied; !canRead {
				f.backends[leader].Faults.Err = objectstore.ErrDenied
			}
			f.appendSegments(2)
			f.Simulator.RunFor(90 * time.Second)
			require.Zero(t, f.getMachine().SizeBytes())
			for range 12 {
				f.Simulator.RunFor(10 * time.Second)
				require.NotSame(t, leader, f.WaitForLeader(f.groupID))
			}
			f.requireRecords(partition.Offsets{End: 20})
			f.waitForWarning(leader.Config.Name + ";")
			writer.Faults.Err, f.backends[leader].Faults.Err = nil, nil
			f.waitForNoWarning()
		})
	}
}

func TestOutageOfTheStoreMovesNoLeader(t *testing.T) {
	f := newFixture(t, 3)
	before, _ := f.WaitForLeader(f.groupID).Host.GetStatus(f.groupID)
	f.setFaults(objectstoretest.Faults{Err: objectstore.ErrUnavailable})
	f.appendSegments(1)
	f.Simulator.RunFor(3 * time.Minute)
	f.setFaults(objectstoretest.Faults{})
	f.waitUntilUploaded()
	f.Simulator.RunFor(time.Minute)
	after, _ := f.WaitForLeader(f.groupID).Host.GetStatus(f.groupID)
	require.Equal(t, before.Term, after.Term)
}

// exhaustFollower fills the disk of a follower during an outage. It returns once the others have uploaded all but a short tail.
func (f *fixture) exhaustFollower(usedFraction float64) *coretest.Node {
	const diskBytes = 1 << 30
	group, _ := f.GetView().GetGroup(f.groupID)
	var follower *coretest.Node
	for _, node := range f.Nodes {
		if _, isMember := group.FindMember(node.Agent.GetNodeID()); isMember && node != f.WaitForLeader(f.groupID) {
			follower = node
		}
	}
	f.setFaults(objectstoretest.Faults{Err: objectstore.ErrUnavailable})
	for range 20 {
		require.NoError(f.t, f.WaitForLeader(f.groupID).Append(f.groupID, strings.Repeat("x", 900<<10)).Err)
	}
	f.Simulator.RunFor(time.Minute)
	follower.FS.LimitCapacity(diskBytes)
	follower.FS.SetForeignBytes(int64(usedFraction*diskBytes) - follower.FS.CountBytes("/"))
	f.Simulator.RunFor(3 * time.Second)
	f.appendSegments(2)
	f.setFaults(objectstoretest.Faults{})
	f.waitUntilUploaded()
	require.NoError(f.t, f.WaitForLeader(f.groupID).Append(f.groupID, "tail").Err)
	return follower
}

func TestExhaustedFollowerCopiesTheTailAndFreesItsUploadedSegments(t *testing.T) {
	f := newFixture(t, 3)
	follower := f.exhaustFollower(0.985)
	f.WaitUntil("the follower is current", func() bool {
		require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, "tail").Err)
		f.Simulator.RunFor(time.Second)
		status, _ := follower.Host.GetStatus(f.groupID)
		return partition.GetReader(status.Machine).GetOffsets() == f.getMachine().GetOffsets()
	})
	unlinkTime := f.WaitUntil("the files are unlinked", func() bool { return follower.FS.CountBytes(coretest.DataDirectory+"/replicas") < 1<<20 })
	require.Less(t, unlinkTime, time.Second)
}

func TestFollowerWithoutAnySpaceIsReplaced(t *testing.T) {
	f := newFixture(t, 4)
	follower := f.exhaustFollower(1.1)
	f.WaitUntil("the follower has left the group", func() bool {
		group, _ := f.GetView().GetGroup(f.groupID)
		_, isMember := group.FindMember(follower.Agent.GetNodeID())
		return !isMember
	})
}
