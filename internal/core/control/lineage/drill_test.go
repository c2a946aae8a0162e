package lineage_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func TestDrillIsRefusedWhileItsOriginalsRun(t *testing.T) {
	runInEachVersion(t, func(_ *testing.T, f *fixture) {
		workload, drill := f.StartWorkload(f.groupIDs), f.newDrill(f.Nodes...)
		f.requireSeparation(drill)
		startNodes(drill.Nodes...)
		f.awaitRefusal("already running", drill.Nodes...)
		f.WaitUntilHealthy()
		workload.Finish()
	})
}

func TestDrillDoesNotReplaceAnOriginalThatIsDown(t *testing.T) {
	for name, stop := range stopMethods {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
				drill := f.newDrill(f.Nodes...)
				f.requireSeparation(drill)
				stop(f.Nodes[0])
				startNodes(drill.Nodes...)
				f.awaitRefusal("already running", drill.Nodes[1:]...)
				f.Simulator.RunFor(settleTime)
				stop(drill.Nodes[0])
				drill.Nodes[0].Start()
				f.Simulator.RunFor(settleTime)

				f.Nodes[0].Start()
				f.awaitRefusal("already running", drill.Nodes[0])
				f.WaitUntilHealthy()
			})
		})
	}
}

func TestDrillWithOneJoinAddressDoesNotReplaceTheOriginalOfThatNode(t *testing.T) {
	for _, originalJoinCount := range []int{1, 3} {
		runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
			original := f.Nodes[0]
			setJoinAddresses(f.Nodes, f.Nodes[:originalJoinCount]...)
			f.reboot(original)
			original.Kill()
			drill := f.newDrill(f.Nodes...)
			setJoinAddresses(drill.Nodes, drill.Nodes[0])
			f.requireSeparation(drill)
			drill.Nodes[0].Start()
			if originalJoinCount > 1 { // the changed list alone shows that this is no move
				f.Simulator.RunFor(settleTime)
			}
			startNodes(drill.Nodes[1:]...)
			f.awaitRefusal("already running", drill.Nodes[1:]...)
			f.Simulator.RunFor(settleTime)
			original.Start()
			f.awaitRefusal("already running", drill.Nodes[0])
		})
	}
}

// startIsolatedDrill starts drill while it cannot reach f, and heals the network once it has
// recovered. It returns a workload on the same partition of each cluster.
func (f *fixture) startIsolatedDrill(drill *coretest.Cluster, prepare func()) []*coretest.Workload {
	for _, original := range f.Nodes {
		for _, duplicate := range drill.Nodes {
			f.Fabric.Partition([]string{original.HostName}, []string{duplicate.HostName})
		}
	}
	f.requireSeparation(drill)
	startNodes(drill.Nodes...)
	workloads := []*coretest.Workload{f.StartWorkload(f.groupIDs[:1]), drill.StartWorkload(f.groupIDs[:1])}
	prepare()
	f.Simulator.RunFor(settleTime)
	f.Fabric.Heal()
	return workloads
}

func TestRecoveredDrillStaysApartEvenIfItDialsItsOriginals(t *testing.T) {
	for name, stop := range stopMethods {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
				drill := f.newDrill(f.Nodes...)
				workloads := f.startIsolatedDrill(drill, func() {})
				added := drill.AddNode("drill-added")
				setJoinAddresses(drill.Nodes, drill.Nodes...)
				added.Start()
				added.WaitUntilReady()
				drill.WaitUntilBalanced()

				setJoinAddresses(drill.Nodes, slices.Concat(drill.Nodes, f.Nodes)...)
				for _, nodes := range [][]*coretest.Node{{added}, drill.Nodes, {f.Nodes[0], drill.Nodes[0]}, {f.Nodes[0], drill.Nodes[1]}, slices.Concat(f.Nodes, drill.Nodes)} {
					stopNodes(stop, nodes...)
					startNodes(nodes...)
					f.Simulator.RunFor(settleTime)
				}
				f.WaitUntilHealthy()
				drill.WaitUntilHealthy()
				for _, workload := range workloads {
					workload.Finish()
				}
			})
		})
	}
}

func TestOriginalsResumeBesideADrillThatRecoveredWhileTheyWereDown(t *testing.T) {
	for name, stop := range stopMethods {
		t.Run(name, func(t *testing.T) {
			runInEachVersion(t, func(_ *testing.T, f *fixture) {
				stopNodes(stop, f.Nodes...)
				drill := f.newDrill(f.Nodes...)
				setJoinAddresses(drill.Nodes, drill.Nodes[0])
				f.requireSeparation(drill)
				startNodes(drill.Nodes...)
				drillWorkload := drill.StartWorkload(f.groupIDs[:1])
				drill.WaitUntilHealthy()

				startNodes(f.Nodes...)
				workload := f.StartWorkload(f.groupIDs[:1])
				f.Simulator.RunFor(settleTime)
				f.WaitUntilHealthy()
				workload.Finish()
				drillWorkload.Finish()
			})
		})
	}
}

func TestDrillOfAMajorityNeverDialsTheNodeThatWasNotCopied(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, f *fixture) {
		drill := f.newDrill(f.Nodes[:2]...)
		workloads := f.startIsolatedDrill(drill, func() {
			f.Simulator.RunFor(settleTime)
			for _, node := range drill.Nodes {
				for _, status := range node.Host.ListStatuses() {
					node.Host.TrustDisk(status.GroupID, status.ReplicaID)
				}
			}
		})
		added := drill.AddNode("drill-added")
		setJoinAddresses(drill.Nodes[2:], drill.Nodes...)
		added.Start()
		f.Simulator.RunFor(settleTime)
		require.True(t, added.Agent.IsReady())

		stopNodes((*coretest.Node).Kill, slices.Concat(f.Nodes[:2], drill.Nodes)...)
		startNodes(drill.Nodes...)
		f.Simulator.RunFor(settleTime)
		startNodes(f.Nodes[:2]...)
		f.WaitUntilHealthy()
		for _, workload := range workloads {
			workload.Finish()
		}
	})
}

// newDrillThatDialsProduction returns stopped copies of two of three nodes, whose join addresses include the third.
func (f *fixture) newDrillThatDialsProduction() *coretest.Cluster {
	drill := f.newDrill(f.Nodes[:2]...)
	setJoinAddresses(drill.Nodes, drill.Nodes[0], drill.Nodes[1], f.Nodes[2])
	return drill
}

func (f *fixture) replaceOriginals(drill *coretest.Cluster) {
	stopNodes((*coretest.Node).Kill, f.Nodes[:2]...)
	startNodes(drill.Nodes...)
	f.Simulator.RunFor(4 * settleTime)
}

func TestProductionNodeJoinsOldCopiesOfAMajorityOnlyAfterItsRestart(t *testing.T) {
	for _, areOriginalsLost := range []bool{false, true} {
		runWithFixture(t, 3, func(t *testing.T, f *fixture) {
			drill, originals, uncopied := f.newDrillThatDialsProduction(), f.Nodes[:2], f.Nodes[2]
			stopNodes((*coretest.Node).Kill, originals...)
			startNodes(originals...)
			f.WaitUntilHealthy()
			f.replaceOriginals(drill)
			require.Empty(t, uncopied.Agent.ListLinkedNodes())

			if areOriginalsLost {
				uncopied.Kill()
				uncopied.Start()
			} else {
				startNodes(originals...)
				f.awaitRefusal("already running", drill.Nodes...)
			}
			f.WaitUntilHealthy()
		})
	}
}

func TestProductionNodeJoinsNoDrillOfSnapshots(t *testing.T) {
	f := newFixture(t, 1, 3, version.Supported.Max)
	drill := f.newDrillThatDialsProduction()
	require.NoError(t, f.WaitForLeader(f.groupIDs[0]).Append(f.groupIDs[0], "late").Err)
	f.replaceOriginals(drill)
	knownbug.ExpectFailure(t, "production-node-joins-drill", "Should be empty", func(t require.TestingT) {
		require.Empty(t, f.Nodes[2].Agent.ListLinkedNodes())
	})
}
