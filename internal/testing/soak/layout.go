package soak

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// minoritySearchSteps bounds the local search of chooseMinority.
const minoritySearchSteps = 200_000

// layout is the placement of all replicas, as the controller leader sees it.
type layout struct {
	status admin.Cluster
	// groups begins with the controller group, unless that was removed.
	groups []group
}

// controllerPartition is the partition of the controller group in a layout.
const controllerPartition = -1

type group struct {
	partition int32
	// members includes the target of an open move.
	members []admin.Member
}

func (g group) listVoters() []admin.Member {
	return slices.DeleteFunc(slices.Clone(g.members), func(member admin.Member) bool { return !member.IsVoter })
}

func (g group) hasVoterOn(nodeIDs map[identity.NodeID]bool) bool {
	return slices.ContainsFunc(g.listVoters(), func(voter admin.Member) bool { return nodeIDs[voter.NodeID] })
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
		current = layout{status: status, groups: []group{{controllerPartition, local.Replicas[0].Members}}}
		for index, partition := range topic.Partitions {
			current.groups = append(current.groups, group{int32(index), partition.Members})
		}
		return nil
	})
	return current, err
}

func (l layout) listMembers() (members []admin.Member) {
	for _, g := range l.groups {
		members = append(members, g.members...)
	}
	return members
}

// removeGroupsOn returns l without the groups that have a voter on one of nodeIDs.
func (l layout) removeGroupsOn(nodeIDs map[identity.NodeID]bool) layout {
	l.groups = slices.DeleteFunc(slices.Clone(l.groups), func(g group) bool { return g.hasVoterOn(nodeIDs) })
	return l
}

func (l layout) countOpenMoves() (moveCount int) {
	for _, member := range l.listMembers() {
		if !member.IsVoter {
			moveCount++
		}
	}
	return moveCount
}

// chooseMinority searches for at most maxNodeCount nodes that hold a majority of no
// group, a voter of the first group, and a voter of as many others as possible.
func (l layout) chooseMinority(maxNodeCount int) (best map[identity.NodeID]bool) {
	groupIndexes, voterCounts := map[identity.NodeID][]int{}, make([]int, len(l.groups))
	for index, g := range l.groups {
		for _, voter := range g.listVoters() {
			groupIndexes[voter.NodeID] = append(groupIndexes[voter.NodeID], index)
			voterCounts[index]++
		}
	}
	random, nodeIDs, bestGroupCount := rand.New(rand.NewPCG(1, 1)), slices.Sorted(maps.Keys(groupIndexes)), 0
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
			isValid = isValid && 2*chosenCounts[index] < voterCounts[index]
		}
		return isValid
	}
	for range minoritySearchSteps {
		nodeID, previousCount := nodeIDs[random.IntN(len(nodeIDs))], groupCount
		// Accepting some losses lets the search leave a local optimum.
		if !toggleNode(nodeID) || float64(previousCount-groupCount) > 2*random.ExpFloat64() {
			toggleNode(nodeID)
		} else if groupCount > bestGroupCount && chosenCounts[0] > 0 {
			best, bestGroupCount = maps.Clone(isChosen), groupCount
		}
	}
	return best
}

// countNewMoves counts the replicas that were created between two layouts. The preparation
// of a storm leaves nodes below the mean replica count, and placement may fill each up to
// the mean. Any further replica is unexplained.
func countNewMoves(before, after layout) (rebalanceCount, unexplainedCount int) {
	existed, replicaCounts := map[identity.ReplicaID]bool{}, map[identity.NodeID]int{}
	for _, member := range before.listMembers() {
		existed[member.ReplicaID] = true
		replicaCounts[member.NodeID]++
	}
	members := after.listMembers()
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
