package main

import (
	"context"
	"fmt"
	"net/rpc"
	"time"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// maxConcurrentMoveCount is low because Dragonboat does not pace a catch-up: 32 at once cause elections.
const maxConcurrentMoveCount = 4

// dragonboatDriver is the placement that Dragonboat leaves to its user. Group g has its
// leader on node g mod 6, and its followers on the next four nodes.
type dragonboatDriver struct {
	cluster *devcluster.Cluster
	options *options
	clients [nodeCount]*rpc.Client
}

// getMemberIndex returns the index of a group's node. Rank 0 leads, and rank replicaCount has no replica.
func getMemberIndex(group, rank int) int { return (group + rank) % nodeCount }

func getShardID(group int) uint64 { return uint64(group + 1) }

func getNodeIndex(replicaID uint64) int { return int(replicaID-1) % nodeCount }

// describeReplica derives a replica ID from the node's incarnation, because Dragonboat never accepts one twice.
func (d *dragonboatDriver) describeReplica(group, nodeIndex, incarnation int) Replica {
	return Replica{
		ShardID: getShardID(group), ReplicaID: uint64(incarnation*nodeCount + nodeIndex + 1), Address: d.cluster.Nodes[nodeIndex].PeerAddress,
	}
}

func newDragonboatDriver(cluster *devcluster.Cluster, o *options) driver {
	return &dragonboatDriver{cluster: cluster, options: o}
}

func (d *dragonboatDriver) connectToNode(ctx context.Context, nodeIndex int) error {
	return poll.WaitUntil(ctx, func() (err error) {
		d.clients[nodeIndex], err = rpc.Dial("tcp", d.cluster.Nodes[nodeIndex].AdminAddress)
		return err
	})
}

// membershipCall invokes a Membership method on the node of receiver.
type membershipCall struct {
	receiver Replica
	method   string
	argument Replica
}

func (d *dragonboatDriver) runCalls(ctx context.Context, calls []membershipCall) error {
	for _, call := range calls {
		client := d.clients[getNodeIndex(call.receiver.ReplicaID)]
		err := poll.WaitUntil(ctx, func() error { return client.Call("Membership."+call.method, call.argument, &struct{}{}) })
		if err != nil {
			return fmt.Errorf("%s of replica %d of shard %d: %w", call.method, call.argument.ReplicaID, call.argument.ShardID, err)
		}
	}
	return nil
}

func (d *dragonboatDriver) createGroups(ctx context.Context) error {
	for nodeIndex := range nodeCount {
		if err := d.connectToNode(ctx, nodeIndex); err != nil {
			return err
		}
	}
	if err := forEachGroup(ctx, d.options, d.startGroup); err != nil {
		return err
	}
	return forEachGroup(ctx, d.options, func(ctx context.Context, group int) error {
		leader := d.describeReplica(group, getMemberIndex(group, 0), 0)
		return d.runCalls(ctx, []membershipCall{{leader, "TransferLeadership", leader}, {leader, "AwaitCatchUp", leader}})
	})
}

func (d *dragonboatDriver) startGroup(ctx context.Context, group int) error {
	members := map[uint64]string{}
	var calls []membershipCall
	for rank := range replicaCount {
		replica := d.describeReplica(group, getMemberIndex(group, rank), 0)
		replica.InitialMembers, members[replica.ReplicaID] = members, replica.Address
		calls = append(calls, membershipCall{replica, "StartReplica", replica})
	}
	return d.runCalls(ctx, calls)
}

func (d *dragonboatDriver) runLoad(ctx context.Context, load bench.Config, requestTimeout time.Duration) (bench.Report, error) {
	tlsConfig, err := loadTLSConfig(d.options.secretFile)
	if err != nil {
		return bench.Report{}, err
	}
	return runAppends(ctx, load, newDragonboatClient(d.cluster.ListKafkaAddresses(), load.PartitionCount, tlsConfig, requestTimeout))
}

// replaceNode moves each replica of the node to the one node that its group does not use, and back.
func (d *dragonboatDriver) replaceNode(ctx context.Context, nodeIndex int) error {
	moveSlots := make(chan struct{}, maxConcurrentMoveCount)
	moveReplicas := func(incarnation int) error {
		return forEachGroup(ctx, d.options, func(ctx context.Context, group int) error {
			spareIndex := getMemberIndex(group, replicaCount)
			if spareIndex == nodeIndex {
				return nil
			}
			moveSlots <- struct{}{}
			defer func() { <-moveSlots }()
			source, target := d.describeReplica(group, nodeIndex, incarnation), d.describeReplica(group, spareIndex, 0)
			if incarnation > 0 {
				source, target = target, source
			}
			if leaderIndex := getMemberIndex(group, 0); leaderIndex != nodeIndex {
				leader := d.describeReplica(group, leaderIndex, 0)
				return d.runCalls(ctx, listMoveCalls(source, target, leader, leader))
			}
			return d.runCalls(ctx, listMoveCalls(source, target, source, target))
		})
	}
	if err := moveReplicas(0); err != nil {
		return err
	}
	d.clients[nodeIndex].Close()
	if err := restartEmpty(d.cluster.Nodes[nodeIndex]); err != nil {
		return err
	}
	if err := d.connectToNode(ctx, nodeIndex); err != nil {
		return err
	}
	return moveReplicas(1)
}

// listMoveCalls follows Dragonboat's docs/devops.md, and never removes a leader.
func listMoveCalls(source, target, oldLeader, newLeader Replica) []membershipCall {
	return []membershipCall{
		{target, "StartReplica", target},
		{oldLeader, "AddNonVoting", target},
		{target, "AwaitCatchUp", target},
		{oldLeader, "AddVoter", target},
		{target, "AwaitCatchUp", target},
		{newLeader, "TransferLeadership", newLeader},
		{newLeader, "RemoveVoter", source},
	}
}

func (d *dragonboatDriver) close() {
	for _, client := range d.clients {
		if client != nil {
			client.Close()
		}
	}
}
