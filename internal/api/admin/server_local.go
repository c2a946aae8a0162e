package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// localState is what GET /v1/local/replicas copies from the event loop. Names are
// looked up and the view is encoded afterwards, off the loop.
type localState struct {
	view              *metadata.View // nil until the node is a member
	peerCount         int
	staleMessageCount uint64
	replicas          []replicaState
}

type replicaState struct {
	replica.Status
	offsets       partition.Offsets
	metadataBytes int
	followers     []raft.FollowerStatus
}

func (s *clusterService) getLocalReplicas(request *http.Request) (LocalReplicas, error) {
	state, err := sched.Await(request.Context(), s.Loop, func(done func(localState, error)) { done(s.captureLocalState(), nil) })
	if err != nil {
		return LocalReplicas{}, err
	}
	response := LocalReplicas{
		Name:              s.Name,
		NodeID:            s.Core.Agent.GetNodeID(),
		PeerCount:         state.peerCount,
		StaleMessageCount: state.staleMessageCount,
		Replicas:          make([]Replica, 0, len(state.replicas)),
	}
	if state.view == nil {
		return response, nil
	}
	response.ClusterMetadataBytes = len(state.view.Encode())
	for _, local := range state.replicas {
		// A replica outlives its group until the view without the group is durable.
		if group, exists := state.view.GetGroup(local.GroupID); exists {
			response.Replicas = append(response.Replicas, local.describe(state.view, group))
		}
	}
	return response, nil
}

func (s *clusterService) captureLocalState() localState {
	host := s.Core.Host
	statuses := host.ListStatuses()
	replicas := make([]replicaState, len(statuses))
	for index, status := range statuses {
		replicas[index] = replicaState{Status: status, metadataBytes: host.GetMetadataBytes(status.GroupID), followers: host.ListFollowers(status.GroupID)}
		if machine, isPartition := status.Machine.(*partition.Machine); isPartition {
			replicas[index].offsets = machine.GetOffsets()
			replicas[index].metadataBytes += machine.GetMetadataBytes()
		}
	}
	return localState{
		view:              s.Core.Agent.GetView(),
		peerCount:         s.Core.Transport.CountPeers(),
		staleMessageCount: host.GetStats().StaleMessageCount,
		replicas:          replicas,
	}
}

func (r replicaState) describe(view *metadata.View, group metadata.Group) Replica {
	topic, _ := view.GetTopicByID(group.TopicID)
	members := []Member{}
	for _, member := range r.Configuration.ListMembers() {
		members = append(members, describeMember(view, member, r.Configuration.IsVoter(member.ReplicaID)))
	}
	var followers []Follower
	for _, follower := range r.followers {
		followers = append(followers, Follower{Member: describeMember(view, follower.Member, follower.IsVoter), MatchIndex: uint64(follower.MatchIndex)})
	}
	return Replica{
		Topic:          topic.Name,
		Partition:      group.Partition,
		GroupID:        r.GroupID,
		ReplicaID:      r.ReplicaID,
		Role:           r.describeRole(group),
		Term:           uint64(r.Term),
		LastIndex:      uint64(r.LastPosition.Index),
		LogStartOffset: r.offsets.Start,
		HighWatermark:  r.offsets.End,
		LogBytes:       r.SizeBytes,
		MetadataBytes:  r.metadataBytes,
		Members:        members,
		Followers:      followers,
	}
}

// describeRole reports a replica that a move is adding as a learner, although it is
// also recovering at first.
func (r replicaState) describeRole(group metadata.Group) string {
	isVoter := r.Configuration.IsVoter(r.ReplicaID)
	switch {
	case r.IsRecovering && (isVoter || r.ReplicaID != group.Move.Add.ReplicaID):
		return "recovering"
	case r.Role == raft.RoleLeader:
		return "leader"
	case !isVoter:
		return "learner"
	case r.Role == raft.RoleFollower:
		return "follower"
	default:
		return "candidate"
	}
}
