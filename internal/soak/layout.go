package soak

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/churnlog/churnlog/internal/admin"
	"github.com/churnlog/churnlog/internal/identity"
)

// minoritySearchSteps bounds the local search of chooseMinority.
const minoritySearchSteps = 200_000

// layout is the placement of all replicas, as the controller leader sees it.
type layout struct {
	status admin.Cluster
	// groups has the members of each group, the targets of open moves included.
	groups [][]admin.Member
}

func (t *testbed) readLayout(ctx context.Context) (current layout, err error) {
	err = waitUntil(ctx, func(ctx context.Context) error {
		status, err := t.admin.GetCluster(ctx)
		leader, exists := status.FindNode(admin.NodeSelector{Name: status.ControllerLeader})
		if !exists {
			return errors.Join(err, errors.New("the controller has no leader"))
		}
		var topic admin.Topic
		if err := t.admin.CallNode(ctx, leader.AdminAddress, admin.Request{Method: http.MethodGet, Path: "/v1/topics/" + topicName}, &topic); err != nil {
			return err
		}
		local, err := t.admin.GetLocalReplicas(ctx, leader.AdminAddress)
		if len(local.Replicas) == 0 || local.Replicas[0].GroupID != identity.ControllerGroupID {
			return errors.Join(err, fmt.Errorf("%s reports no replica of the controller group", leader.Name))
		}
		current = layout{status: status, groups: [][]admin.Member{local.Replicas[0].Members}}
		for _, partition := range topic.Partitions {
			current.groups = append(current.groups, partition.Members)
		}
		return nil
	})
	return current, err
}

func (l layout) countOpenMoves() (moveCount int) {
	for _, member := range slices.Concat(l.groups...) {
		if !member.IsVoter {
			moveCount++
		}
	}
	return moveCount
}

func (l layout) indexGroupsByNode() map[identity.NodeID][]int {
	groupIndexes := map[identity.NodeID][]int{}
	for index, members := range l.groups {
		for _, member := range members {
			groupIndexes[member.NodeID] = append(groupIndexes[member.NodeID], index)
		}
	}
	return groupIndexes
}

// chooseMinority searches for at most maxNodeCount nodes that hold a majority of no
// group, and a replica of as many groups as possible. It returns the number of those.
func (l layout) chooseMinority(maxNodeCount int) (best map[identity.NodeID]bool, bestGroupCount int) {
	random, groupIndexes := rand.New(rand.NewPCG(1, 1)), l.indexGroupsByNode()
	isChosen, chosenCounts, groupCount := map[identity.NodeID]bool{}, make([]int, len(l.groups)), 0
	toggleNode := func(nodeID identity.NodeID) (isValid bool) {
		delta := 1
		if isChosen[nodeID] = !isChosen[nodeID]; !isChosen[nodeID] {
			delete(isChosen, nodeID)
			delta = -1
		}
		isValid = len(isChosen) <= maxNodeCount
		for _, index := range groupIndexes[nodeID] {
			groupCount += min(chosenCounts[index]+delta, 1) - min(chosenCounts[index], 1)
			chosenCounts[index] += delta
			isValid = isValid && 2*chosenCounts[index] < len(l.groups[index])
		}
		return isValid
	}
	for range minoritySearchSteps {
		nodeID, previousCount := l.status.Nodes[random.IntN(len(l.status.Nodes))].NodeID, groupCount
		// Accepting some losses lets the search leave a local optimum.
		if !toggleNode(nodeID) || float64(previousCount-groupCount) > 2*random.ExpFloat64() {
			toggleNode(nodeID)
		} else if groupCount > bestGroupCount {
			best, bestGroupCount = maps.Clone(isChosen), groupCount
		}
	}
	return best, bestGroupCount
}

// countNewMoves counts the replicas that were created between two layouts. The preparation
// of a storm leaves nodes below the mean replica count, and placement may fill each up to
// the mean. Any further replica is unexplained.
func countNewMoves(before, after layout) (rebalanceCount, unexplainedCount int) {
	existed, replicaCounts := map[identity.ReplicaID]bool{}, map[identity.NodeID]int{}
	for _, member := range slices.Concat(before.groups...) {
		existed[member.ReplicaID] = true
		replicaCounts[member.NodeID]++
	}
	members := slices.Concat(after.groups...)
	for _, member := range members {
		switch {
		case existed[member.ReplicaID]:
		case replicaCounts[member.NodeID] < len(members)/len(after.status.Nodes):
			replicaCounts[member.NodeID]++
			rebalanceCount++
		default:
			unexplainedCount++
		}
	}
	return rebalanceCount, unexplainedCount
}

// checkPeers adds a failure for each trace of a node that was no member before the storm.
func (r *stormRun) checkPeers(ctx context.Context, before, after layout) error {
	checkMember := func(nodeID identity.NodeID, location string) {
		if _, wasMember := before.status.FindNode(admin.NodeSelector{NodeID: nodeID}); !wasMember {
			r.report.addFailure("%s lists node %d, which was not a member before the restart", location, nodeID)
		}
	}
	for _, member := range after.status.Nodes {
		checkMember(member.NodeID, "the cluster status")
	}
	for _, node := range r.cluster.Nodes {
		local, err := r.waitForLocalState(ctx, node, isMember)
		if err != nil {
			return err
		}
		if local.PeerCount >= len(r.cluster.Nodes) {
			r.report.addFailure("%s has %d peers in a cluster of %d nodes", node.Name, local.PeerCount, len(r.cluster.Nodes))
		}
		for _, replica := range local.Replicas {
			for _, member := range replica.Members {
				checkMember(member.NodeID, fmt.Sprintf("group %d on %s", replica.GroupID, node.Name))
			}
		}
	}
	return nil
}
