package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// receiveBytesPerSecond is the rate at which a node of a timedCluster copies.
const receiveBytesPerSecond = 230e6

// timedCluster is a testCluster whose moves take the time of their bytes.
type timedCluster struct {
	*testCluster
	// totalBytes includes what aborted moves have copied.
	totalBytes int64
	// refillDelaySeconds applies to the nodes that runRebuilds adds.
	refillDelaySeconds int
}

// newTimedCluster returns a settled cluster with 8 GB per node, skewed as by Zipf keys.
func newTimedCluster(t testing.TB, shape clusterShape) *timedCluster {
	c := &timedCluster{testCluster: shape.buildCluster(t)}
	c.setNoisyLoad(c.drawZipfShares(), 60e6, 8e9*float64(shape.nodeCount)/float64(shape.replicaCount))
	c.settle()
	return c
}

// runSecond plans, and lets each node copy its incoming moves, largest first.
func (c *timedCluster) runSecond() {
	c.executePlan()
	moving := slices.DeleteFunc(slices.Collect(c.view.Groups()), func(g metadata.Group) bool { return !g.IsMoving() })
	slices.SortStableFunc(moving, func(a, b metadata.Group) int { return int(c.loads[b.ID].SizeBytes - c.loads[a.ID].SizeBytes) })
	receivedBytes := map[identity.NodeID]int64{}
	var reports []metadata.Operation
	for _, g := range moving {
		load, outcome := c.loads[g.ID], raft.MoveCompleted
		if g.Move.IsAborting {
			outcome = raft.MoveAborted
		} else if !g.Move.Add.IsZero() {
			bytes := min(load.SizeBytes-load.CopiedBytes, receiveBytesPerSecond-receivedBytes[g.Move.Add.NodeID])
			receivedBytes[g.Move.Add.NodeID] += bytes
			if c.totalBytes, load.CopiedBytes = c.totalBytes+bytes, load.CopiedBytes+bytes; load.CopiedBytes < load.SizeBytes {
				c.loads[g.ID] = load
				continue
			}
		}
		load.CopiedBytes = 0
		c.loads[g.ID] = load
		reports = append(reports, metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: g.ID, MoveVersion: g.Move.Version, MoveOutcome: outcome}})
	}
	c.applyOperations(reports...)
}

// runRebuilds keeps concurrency nodes draining or absent, and returns the bytes copied over the bytes that those held.
// A node joins 5 s after its retirement, and the next drain starts gapSeconds after that.
func (c *timedCluster) runRebuilds(nodes []metadata.Node, concurrency, gapSeconds int) (copyRatio float64) {
	type rebuild struct {
		metadata.Node
		secondsSinceRetirement int
	}
	var active []*rebuild
	var heldBytes int64
	joinSeconds := map[identity.NodeID]int{} // of the nodes whose refill is delayed
	for _, row := range nodes {
		heldBytes += c.sumLoads(row.ID).SizeBytes
	}
	for second := 0; len(nodes)+len(active)+len(joinSeconds)+c.countOpenMoves() > 0 || !PlanChanges(c.getInput()).IsEmpty(); second++ {
		if len(nodes) > 0 && len(active) < concurrency {
			c.setState(nodes[0].ID, metadata.NodeRemoving)
			active, nodes = append(active, &rebuild{Node: nodes[0]}), nodes[1:]
		}
		active = slices.DeleteFunc(active, func(r *rebuild) bool {
			if !c.view.IsNodeRetired(r.ID) {
				return false
			}
			if r.secondsSinceRetirement++; r.secondsSinceRetirement == 5 {
				joinSeconds[c.joinNode(metadata.Join{Name: r.Name, Zone: r.Zone})] = second
			}
			return r.secondsSinceRetirement == 5+gapSeconds
		})
		maps.DeleteFunc(joinSeconds, func(id identity.NodeID, joinSecond int) bool {
			c.statuses[id] = NodeStatus{IsLive: true, IsRefillDelayed: second-joinSecond < c.refillDelaySeconds}
			return !c.statuses[id].IsRefillDelayed
		})
		c.runSecond()
	}
	return float64(c.totalBytes) / float64(heldBytes)
}

// measureDrain returns the time of a drain without a successor over its limit, which is that of
// the largest replica, or of all bytes at the rate of the whole zone. It leaves the cluster as it was.
func (c *timedCluster) measureDrain(row metadata.Node, zoneSize int) (ratio float64) {
	view, loads, largestBytes := c.view, maps.Clone(c.loads), int64(0)
	for g := range view.GroupsOnNode(row.ID) {
		largestBytes = max(largestBytes, c.loads[g.ID].SizeBytes)
	}
	limitBytes, receivedBytes := max(largestBytes, c.sumLoads(row.ID).SizeBytes/int64(zoneSize-1)), map[identity.NodeID]int64{0: 0}
	c.setState(row.ID, metadata.NodeDraining)
	for c.view.CountReplicas(row.ID) > 0 {
		c.executePlan()
		for g := range c.view.GroupsOnNode(row.ID) {
			receivedBytes[g.Move.Add.NodeID] += c.loads[g.ID].SizeBytes * penalizeIf(g.IsMoving())
		}
		c.reportGroups(1)
	}
	c.view, c.loads = view, loads
	return float64(slices.Max(slices.Collect(maps.Values(receivedBytes)))) / float64(limitBytes)
}

func TestRebuildsInDifferentZonesShareTheirRefillingNodes(t *testing.T) {
	heldCount, copyCount := 0, 0
	for id := identity.NodeID(2); id < 30; id += 3 { // the nodes of zone-1
		c := clusterShape{30, 3, 600, 5}.buildCluster(t)
		c.addNode("zone-0")
		c.executePlan()
		heldCount += c.view.CountReplicas(id)
		c.setState(id, metadata.NodeRemoving)
		c.settle()
		copyCount += c.copyCount
		c.requireOptimalGroups()
	}
	require.Less(t, float64(copyCount)/float64(heldCount), 1.8, "a drain and a refill of their own take 2")
}

func TestRefillDelaySavesCopiesAndPeers(t *testing.T) {
	var copyRatios []float64
	var peerCounts []int
	for _, delaySeconds := range []int{0, 120} {
		c := &timedCluster{testCluster: clusterShape{45, 3, 150, 5}.buildCluster(t), refillDelaySeconds: delaySeconds}
		c.setLoads(GroupLoad{SizeBytes: 100e6})
		copyRatios = append(copyRatios, c.runRebuilds(slices.Collect(c.view.Nodes()), 2, 5))
		peerCounts = append(peerCounts, c.summarizeNodes(c.countPeers).mean)
		c.requireOptimalGroups()
	}
	require.Greater(t, copyRatios[0], 1.4)
	require.Less(t, copyRatios[1], 1.15)
	require.Less(t, peerCounts[1], peerCounts[0])
}

func TestLargeDrainTakesAtMostTwiceItsLimit(t *testing.T) {
	c := &timedCluster{testCluster: clusterShape{120, 3, 4000, 3}.buildCluster(t)}
	c.setLoads(GroupLoad{SizeBytes: 1.25e9})
	require.LessOrEqual(t, c.measureDrain(c.pickNode(), 40), 2.0)
}

// BenchmarkTimedRebuilds reports the bytes that four rebuilds at a time copy. Run it with -benchtime 1x.
func BenchmarkTimedRebuilds(b *testing.B) {
	const runCount = 6
	for _, order := range []string{"zones in turn", "zone by zone"} {
		for _, seconds := range [][2]int{{1, 0}, {10, 0}, {10, 120}} {
			gapSeconds, delaySeconds := seconds[0], seconds[1]
			b.Run(fmt.Sprintf("%s/gap=%ds/delay=%ds", order, gapSeconds, delaySeconds), func(b *testing.B) {
				for b.Loop() {
					var copyRatio, peerCount float64
					for run := range runCount {
						c := newTimedCluster(b, clusterShape{120 + 3*run, 3, 400, 5})
						c.refillDelaySeconds = delaySeconds
						nodes := slices.Collect(c.view.Nodes())
						if order == "zone by zone" {
							nodes = c.listNodesByZone()
						}
						copyRatio += c.runRebuilds(nodes, 4, gapSeconds)
						peerCount += float64(c.summarizeNodes(c.countPeers).mean)
					}
					b.ReportMetric(copyRatio/runCount, "copied/held")
					b.ReportMetric(peerCount/runCount, "mean-peers")
				}
			})
		}
	}
}

// BenchmarkDrainSpread reports the time of a drain of 125 GB in equal replicas over its limit. Run it with -benchtime 1x.
func BenchmarkDrainSpread(b *testing.B) {
	for _, shape := range []clusterShape{{12, 3, 400, 5}, {30, 3, 3000, 3}, {120, 3, 400, 5}, {120, 3, 4000, 3}} {
		b.Run(shape.String(), func(b *testing.B) {
			for b.Loop() {
				c := &timedCluster{testCluster: shape.buildCluster(b)}
				c.setLoads(GroupLoad{SizeBytes: int64(125e9 * float64(shape.nodeCount) / float64(shape.groupCount*shape.replicaCount))})
				var ratios []float64
				for row := range c.view.Nodes() {
					ratios = append(ratios, c.measureDrain(row, shape.nodeCount/shape.zoneCount))
				}
				slices.Sort(ratios)
				b.ReportMetric(ratios[len(ratios)/2], "median/limit")
				b.ReportMetric(ratios[len(ratios)-1], "max/limit")
			}
		})
	}
}
