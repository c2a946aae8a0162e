package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/statemachine"
)

// membershipTimeout limits one attempt of a Membership method.
const membershipTimeout = time.Second

// Membership is the net/rpc service of a Dragonboat node. A caller repeats a method until it
// succeeds. Except for StartReplica and AwaitCatchUp, it runs on a voter of the group.
type Membership struct{ host *dragonboat.NodeHost }

// Replica is the argument of every Membership method.
type Replica struct {
	ShardID, ReplicaID uint64
	Address            string
	// InitialMembers is empty for a replica that joins a group as a non-voting member.
	InitialMembers map[uint64]string
}

// StartReplica starts replica on this node.
func (m *Membership) StartReplica(replica Replica, _ *struct{}) error {
	isJoining := len(replica.InitialMembers) == 0
	newStateMachine := func(_, _ uint64) statemachine.IStateMachine { return emptyStateMachine{} }
	return m.host.StartReplica(replica.InitialMembers, isJoining, newStateMachine, config.Config{
		ShardID: replica.ShardID, ReplicaID: replica.ReplicaID, IsNonVoting: isJoining,
		ElectionRTT: dragonboatElectionTicks, HeartbeatRTT: dragonboatHeartbeatTicks, CheckQuorum: true,
	})
}

// AwaitCatchUp succeeds once this node has applied what the group had committed before the call.
func (m *Membership) AwaitCatchUp(replica Replica, _ *struct{}) error {
	return m.useMembers(replica, func(context.Context, *dragonboat.Membership) error { return nil })
}

// AddNonVoting makes replica a non-voting member.
func (m *Membership) AddNonVoting(replica Replica, _ *struct{}) error {
	return m.useMembers(replica, func(ctx context.Context, members *dragonboat.Membership) error {
		if members.NonVotings[replica.ReplicaID] != "" {
			return nil
		}
		return m.host.SyncRequestAddNonVoting(ctx, replica.ShardID, replica.ReplicaID, replica.Address, members.ConfigChangeID)
	})
}

// AddVoter promotes replica.
func (m *Membership) AddVoter(replica Replica, _ *struct{}) error {
	return m.useMembers(replica, func(ctx context.Context, members *dragonboat.Membership) error {
		if members.Nodes[replica.ReplicaID] != "" {
			return nil
		}
		return m.host.SyncRequestAddReplica(ctx, replica.ShardID, replica.ReplicaID, replica.Address, members.ConfigChangeID)
	})
}

// RemoveVoter removes replica for good.
func (m *Membership) RemoveVoter(replica Replica, _ *struct{}) error {
	return m.useMembers(replica, func(ctx context.Context, members *dragonboat.Membership) error {
		if members.Nodes[replica.ReplicaID] == "" {
			return nil
		}
		return m.host.SyncRequestDeleteReplica(ctx, replica.ShardID, replica.ReplicaID, members.ConfigChangeID)
	})
}

// TransferLeadership succeeds if replica leads, and otherwise requests a transfer to it.
func (m *Membership) TransferLeadership(replica Replica, _ *struct{}) error {
	leaderID, _, _, err := m.host.GetLeaderID(replica.ShardID)
	if err != nil || leaderID == replica.ReplicaID {
		return err
	}
	return errors.Join(fmt.Errorf("shard %d: expected leader %d, actual %d", replica.ShardID, replica.ReplicaID, leaderID),
		m.host.RequestLeaderTransfer(replica.ShardID, replica.ReplicaID))
}

// useMembers calls operation with the result of a linearizable read.
func (m *Membership) useMembers(replica Replica, operation func(context.Context, *dragonboat.Membership) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), membershipTimeout)
	defer cancel()
	members, err := m.host.SyncGetShardMembership(ctx, replica.ShardID)
	if err != nil {
		return err
	}
	return operation(ctx, members)
}
