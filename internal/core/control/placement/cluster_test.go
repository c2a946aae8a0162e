package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const testDeadNodeTimeout = 5 * time.Minute

var testVersions = version.Range{Min: version.V3, Max: version.V3}

// testCluster executes plans against real metadata and simulates the groups' reports.
type testCluster struct {
	t        testing.TB
	random   *rand.Rand
	view     *metadata.View
	limits   Limits
	statuses map[identity.NodeID]NodeStatus
	loads    map[identity.GroupID]GroupLoad
	// updateStatuses, if set, is called before each plan.
	updateStatuses func()

	// These count from the start of settle. copyCount counts the completed moves that added a replica.
	moveCount, copyCount, leaderChangeCount int
}

// newTestCluster returns a settled cluster whose nodes are assigned in turn to zoneCount zones.
func newTestCluster(t testing.TB, seed uint64, nodeCount, zoneCount int) *testCluster {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1", Zone: "zone-0", Versions: testVersions})
	require.NoError(t, err)
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), view: view, limits: DefaultLimits(testDeadNodeTimeout),
		statuses: map[identity.NodeID]NodeStatus{1: {IsLive: true}}, loads: map[identity.GroupID]GroupLoad{},
	}
	for i := 1; i < nodeCount; i++ {
		c.addNode(fmt.Sprint("zone-", i%zoneCount))
	}
	c.settle()
	return c
}

func (c *testCluster) getInput() Input {
	return Input{
		View:          c.view,
		GetNodeStatus: func(id identity.NodeID) NodeStatus { return c.statuses[id] },
		GetGroupLoad:  func(id identity.GroupID) GroupLoad { return c.loads[id] },
		Limits:        c.limits,
	}
}

func (c *testCluster) applyOperations(operations ...metadata.Operation) {
	c.t.Helper()
	view, _, err := c.view.ApplyCommand(c.view.NewCommand(operations...))
	require.NoError(c.t, err)
	c.view = view
}

func (c *testCluster) addNode(zone string) identity.NodeID {
	return c.joinNode(metadata.Join{Name: fmt.Sprint("host-", c.view.LastNodeID+1), Zone: zone})
}

func (c *testCluster) joinNode(join metadata.Join) identity.NodeID {
	join.Token, join.Versions = identity.NewToken(c.random), testVersions
	c.applyOperations(metadata.Operation{Join: &join})
	c.restoreNode(c.view.LastNodeID)
	return c.view.LastNodeID
}

func (c *testCluster) replaceNode(id identity.NodeID) identity.NodeID {
	c.stopNode(id, time.Second)
	row, _ := c.view.GetNode(id)
	return c.joinNode(metadata.Join{Name: row.Name, Zone: row.Zone, Replaces: id})
}

func (c *testCluster) stopNode(id identity.NodeID, downtime time.Duration) {
	c.statuses[id] = NodeStatus{Downtime: downtime}
}

func (c *testCluster) restoreNode(id identity.NodeID) { c.statuses[id] = NodeStatus{IsLive: true} }

func (c *testCluster) setState(id identity.NodeID, state metadata.NodeState) {
	c.applyOperations(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: id, State: state}})
}

func (c *testCluster) pickNode() metadata.Node {
	return slices.Collect(c.view.Nodes())[c.random.IntN(c.view.CountNodes())]
}

func (c *testCluster) startTopic(partitionCount, replicaCount int) identity.Token {
	placements, err := PlaceGroups(c.getInput(), identity.Token{}, partitionCount, replicaCount)
	require.NoError(c.t, err)
	id := identity.NewToken(c.random)
	c.applyOperations(metadata.Operation{CreateTopic: &metadata.CreateTopic{
		ID: id, Name: fmt.Sprint("topic-", c.view.Version), Placements: placements,
		Settings: c.view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: replicaCount}),
	}})
	return id
}

func (c *testCluster) createTopic(partitionCount, replicaCount int) identity.Token {
	id := c.startTopic(partitionCount, replicaCount)
	c.reportGroups(1)
	return id
}

func (c *testCluster) setReplicaCount(topicID identity.Token, count int) {
	c.applyOperations(metadata.Operation{AlterTopic: &metadata.AlterTopic{ID: topicID, ReplicaCount: &count}})
}

// executePlan also checks that metadata accepts every planned operation.
func (c *testCluster) executePlan() Plan {
	c.t.Helper()
	if c.updateStatuses != nil {
		c.updateStatuses()
	}
	plan := PlanChanges(c.getInput())
	for _, operation := range plan.Operations {
		if operation.OpenMove != nil {
			c.moveCount++
		} else if operation.SetPreferredLeader != nil {
			c.leaderChangeCount++
		}
	}
	c.applyOperations(plan.Operations...)
	return plan
}

// reportGroups finishes each creation and move with the given probability, and
// returns how many were pending.
func (c *testCluster) reportGroups(probability float64) (pendingCount int) {
	var operations []metadata.Operation
	for g := range c.view.Groups() {
		if !g.IsCreating && !g.IsMoving() {
			continue
		}
		pendingCount++
		report := metadata.ReportGroup{GroupID: g.ID, MoveVersion: g.Move.Version, MoveOutcome: raft.MoveCompleted}
		if g.Move.IsAborting {
			report.MoveOutcome = raft.MoveAborted
		}
		if c.random.Float64() < probability {
			operations = append(operations, metadata.Operation{ReportGroup: &report})
			if !g.Move.IsAborting && !g.Move.Add.IsZero() {
				c.copyCount++
			}
		}
	}
	c.applyOperations(operations...)
	return pendingCount
}

// settle plans until nothing changes, closing moves in random order, and returns the
// number of moves that it opened.
func (c *testCluster) settle() int {
	c.t.Helper()
	c.moveCount, c.copyCount, c.leaderChangeCount = 0, 0, 0
	return c.finishChanges()
}

// finishChanges is settle without the reset of the counters.
func (c *testCluster) finishChanges() int {
	c.t.Helper()
	for range 500 {
		if isEmpty := c.executePlan().IsEmpty(); c.reportGroups(0.7) == 0 && isEmpty {
			return c.moveCount
		}
	}
	c.t.Fatalf("placement did not converge after %d moves", c.moveCount)
	return 0
}

// rebuildNode removes a node and adds an empty one, and returns the number of moves
// and the minimum for the same result.
func (c *testCluster) rebuildNode(row metadata.Node) (moveCount, minMoveCount int) {
	minMoveCount = c.view.CountReplicas(row.ID)
	c.setState(row.ID, metadata.NodeRemoving)
	moveCount = c.settle()
	require.True(c.t, c.view.IsNodeRetired(row.ID))
	id := c.joinNode(metadata.Join{Name: row.Name, Zone: row.Zone})
	moveCount += c.settle()
	return moveCount, minMoveCount + c.view.CountReplicas(id)
}

func (c *testCluster) countGroups(matches func(metadata.Group) bool) int {
	count := 0
	for g := range c.view.Groups() {
		if matches(g) {
			count++
		}
	}
	return count
}

func (c *testCluster) countOpenMoves() int { return c.countGroups(metadata.Group.IsMoving) }

func (c *testCluster) countLeaders(id identity.NodeID) int {
	return c.countGroups(func(g metadata.Group) bool { return g.PreferredLeader == id && g.ID != identity.ControllerGroupID })
}

func (c *testCluster) countPeers(id identity.NodeID) int {
	peers := map[identity.NodeID]bool{id: true}
	for g := range c.view.GroupsOnNode(id) {
		for member := range g.Members() {
			peers[member.NodeID] = true
		}
	}
	return len(peers) - 1
}

func (c *testCluster) countControllerVoters() int {
	g, _ := c.view.GetGroup(identity.ControllerGroupID)
	return len(g.Voters)
}

type summary struct{ min, mean, max int }

func (c *testCluster) summarizeNodes(measureNode func(identity.NodeID) int) summary {
	result, total := summary{min: math.MaxInt}, 0
	for row := range c.view.Nodes() {
		value := measureNode(row.ID)
		result.min, result.max, total = min(result.min, value), max(result.max, value), total+value
	}
	result.mean = total / c.view.CountNodes()
	return result
}

func (c *testCluster) requireEven(measureNode func(identity.NodeID) int, tolerance int) {
	c.t.Helper()
	actual := c.summarizeNodes(measureNode)
	require.LessOrEqual(c.t, actual.max-actual.min, tolerance, "%+v", actual)
}

// requireOptimalGroups checks that each group has its target count of voters, all
// active, and that no active node could improve its zone spread.
func (c *testCluster) requireOptimalGroups() {
	c.t.Helper()
	zoneNames := map[string]bool{}
	for row := range c.view.Nodes() {
		if row.State == metadata.NodeActive {
			zoneNames[row.Zone] = true
		}
	}
	for g := range c.view.Groups() {
		expectedCount := c.view.GetTargetReplicaCount(g)
		if topic, _ := c.view.GetTopicByID(g.TopicID); topic.IsInternal() && expectedCount == 4 && len(zoneNames) == 3 {
			expectedCount = 3 // a fourth voter would make the one large zone necessary
		}
		require.Len(c.t, g.Voters, expectedCount)
		zoneCounts := map[string]int{}
		for _, voter := range g.Voters {
			row, _ := c.view.GetNode(voter.NodeID)
			require.Equal(c.t, metadata.NodeActive, row.State)
			zoneCounts[row.Zone]++
		}
		maxCount := slices.Max(slices.Collect(maps.Values(zoneCounts)))
		for row := range c.view.Nodes() {
			if _, isMember := g.FindMember(row.ID); !isMember && row.State == metadata.NodeActive && zoneCounts[row.Zone] < maxCount-1 {
				c.t.Fatalf("group %d has zones %v, but node %d in %s is free", g.ID, zoneCounts, row.ID, row.Zone)
			}
		}
	}
}

func requireBlocked(t *testing.T, plan Plan, expected Cause) {
	t.Helper()
	require.NotEmpty(t, plan.Blockers)
	for _, blocker := range plan.Blockers {
		require.Equal(t, expected, blocker.Cause)
	}
}
