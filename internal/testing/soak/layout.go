package soak

import (
	"cmp"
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
	// moveSourceID is the node whose replica the open move removes, or 0.
	moveSourceID identity.NodeID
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
		var moves admin.MoveList
		if err := t.admin.CallNode(ctx, leader.AdminAddress, admin.Request{Method: http.MethodGet, Path: "/v1/moves"}, &moves); err != nil {
			return err
		}
		sourceIDs := map[identity.GroupID]identity.NodeID{}
		for _, move := range slices.Backward(moves.Moves) { // the open move of a group is its first
			sourceIDs[move.GroupID] = move.SourceNodeID
		}
		current = layout{status: status, groups: []group{{controllerPartition, local.Replicas[0].Members, sourceIDs[identity.ControllerGroupID]}}}
		for index, partition := range topic.Partitions {
			current.groups = append(current.groups, group{int32(index), partition.Members, sourceIDs[partition.GroupID]})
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

// replicaCounts has the number of all replicas, and of those of partitions, on each node.
type replicaCounts map[identity.NodeID]struct{ totalCount, partitionCount int }

func (c replicaCounts) addMembers(g group, increment int, members ...admin.Member) {
	for _, member := range members {
		counts := c[member.NodeID]
		if counts.totalCount += increment; g.partition != controllerPartition {
			counts.partitionCount += increment
		}
		c[member.NodeID] = counts
	}
}

// improvesBalance reports whether a move of g makes the totals, or the partitions of the topic, more even.
// It cannot make the other less even, because the two counts of a node differ by at most its controller replica.
func (c replicaCounts) improvesBalance(g group, sourceID, targetID identity.NodeID) bool {
	source, target := c[sourceID], c[targetID]
	return source.totalCount-target.totalCount >= 2 || g.partition != controllerPartition && source.partitionCount-target.partitionCount >= 2
}

// listMembersNotIn returns the members of g whose replicas other lacks.
func (g group) listMembersNotIn(other group) []admin.Member {
	return slices.DeleteFunc(slices.Clone(g.members), func(member admin.Member) bool {
		return slices.ContainsFunc(other.members, func(m admin.Member) bool { return m.ReplicaID == member.ReplicaID })
	})
}

// countNewMoves replays the moves that were opened between two layouts, in the order of their replica IDs.
// The preparation of a storm leaves an imbalance. A move that does not reduce it is unexplained.
func countNewMoves(before, after layout) (rebalanceCount, unexplainedCount int) {
	counts, sources := replicaCounts{}, make([][]admin.Member, len(before.groups))
	targets, groupIndexes := make([][]admin.Member, len(before.groups)), map[identity.ReplicaID]int{}
	for index, g := range before.groups {
		counts.addMembers(g, 1, g.members...)
		for _, member := range g.listMembersNotIn(after.groups[index]) {
			if member.IsVoter && member.NodeID != g.moveSourceID {
				sources[index] = append(sources[index], member)
			} else {
				counts.addMembers(g, -1, member) // the open move has closed, or was aborted
			}
		}
		targets[index] = after.groups[index].listMembersNotIn(g)
		slices.SortFunc(targets[index], func(a, b admin.Member) int { return cmp.Compare(a.ReplicaID, b.ReplicaID) })
		for _, target := range targets[index] {
			groupIndexes[target.ReplicaID] = index
		}
	}
	// The layouts do not show in which order a group lost several replicas, so each move has candidate sources.
	candidates := make([][][]admin.Member, len(before.groups))
	for _, replicaID := range slices.Sorted(maps.Keys(groupIndexes)) {
		index := groupIndexes[replicaID]
		g, target := before.groups[index], targets[index][0]
		targets[index] = targets[index][1:]
		improving := slices.DeleteFunc(slices.Clone(sources[index]), func(source admin.Member) bool {
			return !counts.improvesBalance(g, source.NodeID, target.NodeID)
		})
		if len(improving) == 0 {
			continue
		}
		candidates[index] = append(candidates[index], improving)
		if counts.addMembers(g, 1, target); len(targets[index]) == 0 {
			counts.addMembers(g, -1, sources[index]...)
		}
	}
	for _, groupCandidates := range candidates {
		rebalanceCount += countMatchedMoves(groupCandidates, nil)
	}
	return rebalanceCount, len(groupIndexes) - rebalanceCount
}

// countMatchedMoves returns the size of a maximum matching of the moves of one group with
// their candidate sources, without those on usedNodeIDs.
func countMatchedMoves(candidates [][]admin.Member, usedNodeIDs []identity.NodeID) int {
	if len(candidates) == 0 {
		return 0
	}
	maxCount := countMatchedMoves(candidates[1:], usedNodeIDs)
	for _, source := range candidates[0] {
		if !slices.Contains(usedNodeIDs, source.NodeID) {
			maxCount = max(maxCount, 1+countMatchedMoves(candidates[1:], append(usedNodeIDs, source.NodeID)))
		}
	}
	return maxCount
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
