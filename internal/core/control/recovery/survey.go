package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// The request of surveyMethod is the caller's view, which a node fetches if it is behind.
var surveyMethod = transport.Method[identity.ViewPosition, nodeSurvey]{Name: "recovery.survey"}

var errNoView = fmt.Errorf("this node is empty or retired; set --admin to a node that has kept its data: %w", errcode.ErrUnavailable)

type nodeSurvey struct {
	BootID        identity.BootID       `cbor:"1,keyasint"`
	View          identity.ViewPosition `cbor:"2,keyasint"`
	StoredHistory identity.History      `cbor:"3,keyasint"`
	LinkedNodeIDs []identity.NodeID     `cbor:"4,keyasint"`
	Replicas      []Replica             `cbor:"5,keyasint"`
	// StoredLastGroupID is 0 from a node without a stored view, or that supports no cluster version above 2.
	StoredLastGroupID identity.GroupID `cbor:"20,keyasint,omitempty"`
	// Disk is zero from a node that supports no cluster version above 2.
	Disk controller.DiskUsage `cbor:"21,keyasint,omitzero"`
	// The third release refuses a recovery beside a node whose MaxVersion is below 3.
	MaxVersion version.Number `cbor:"22,keyasint,omitempty"`
	// RemovedNodes is the result of cluster.Agent.ListRemovedNodes.
	RemovedNodes []metadata.Node `cbor:"23,keyasint,omitempty"`
	// CanStoreTails is always true. The third release records no uncommitted tail without it.
	CanStoreTails bool `cbor:"40,keyasint,omitempty"`
}

// Replica is the state of a replica at the time of a survey.
type Replica struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	Member  identity.Member  `cbor:"2,keyasint"`
	// Generation is the one that its node has assigned to it.
	Generation    raft.Generation    `cbor:"3,keyasint,omitempty"`
	IsLeader      bool               `cbor:"4,keyasint,omitempty"`
	CanCampaign   bool               `cbor:"5,keyasint,omitempty"`
	IsRecovering  bool               `cbor:"6,keyasint,omitempty"`
	Log           raft.LogSummary    `cbor:"7,keyasint"`
	Configuration raft.Configuration `cbor:"8,keyasint"`
	// EndOffset follows the last record in a partition's log, applied or not.
	EndOffset int64 `cbor:"9,keyasint,omitempty"`
	// IsFrozen means that the replica has not entered Generation, and so cannot vote.
	IsFrozen bool `cbor:"10,keyasint,omitempty"`
	// SilentPeers is that of cluster.Agent.ListSilentPeers for a replica of the controller group.
	SilentPeers []string `cbor:"30,keyasint,omitempty"`
	SizeBytes   int64    `cbor:"20,keyasint,omitempty"`
	// UncommittedRecordCount is the number of records between the commit index and EndOffset.
	UncommittedRecordCount int64     `cbor:"40,keyasint,omitempty"`
	Term                   raft.Term `cbor:"41,keyasint,omitempty"`

	// HighestOffsets has the highest committed offset of each partition, in a shard of consumer groups.
	// The third release omits it.
	HighestOffsets map[identity.GroupID]int64 `cbor:"42,keyasint,omitempty"`

	// lacksSpace is set by the coordinator.
	lacksSpace bool
}

func isLeader(state Replica) bool { return state.IsLeader }

// compareLogs orders the latest log first.
func compareLogs(left, right Replica) int { return right.Log.Last.Compare(left.Log.Last) }

// survey is what the nodes have answered to one coordinator.
type survey struct {
	// view is at least as new as that of every answer.
	view *metadata.View
	// Each node that was asked is in either answers or failures.
	answers  map[identity.NodeID]nodeSurvey
	failures map[identity.NodeID]error
	// replicas omits retired ones, and is ordered by NodeID within a group.
	replicas map[identity.GroupID][]Replica
	// highestOffsets is the maximum over the HighestOffsets of replicas.
	highestOffsets map[identity.GroupID]int64
	// removedNodes is the union of the RemovedNodes of answers.
	removedNodes map[identity.NodeID]metadata.Node
}

// surveyNodes asks every node that is not lost, and advances the views on both sides.
func (s *Service) surveyNodes(done func(*survey, error)) {
	s.extendSurvey(&survey{
		view: s.config.Agent.GetView(), answers: map[identity.NodeID]nodeSurvey{}, failures: map[identity.NodeID]error{},
		removedNodes: map[identity.NodeID]metadata.Node{},
	}, done)
}

// extendSurvey repeats until the answers reveal no further node and no newer view.
func (s *Service) extendSurvey(result *survey, done func(*survey, error)) {
	agent, previousView := s.config.Agent, result.view
	if result.view = agent.GetView(); result.view == nil || agent.IsRetired() || result.view.IsNodeRetired(agent.GetNodeID()) {
		done(nil, errNoView)
		return
	}
	unaskedIDs, sourceID := result.listUnaskedNodes(), result.findNewestView()
	switch newestVersion := result.answers[sourceID].View.Version; {
	case result.view != previousView && result.view.IsForking():
		s.surveyNodes(done) // RemovedNodes depends on the view of the request
	case len(unaskedIDs) > 0:
		s.askNodes(unaskedIDs, result, func() { s.extendSurvey(result, done) })
	case !result.hasAnswered(agent.GetNodeID()):
		done(nil, fmt.Errorf("this node is joining or stopping: %w", errcode.ErrUnavailable))
	case newestVersion > result.view.Version:
		agent.FetchView(sourceID, func(view *metadata.View, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case view.Version < newestVersion:
				done(nil, fmt.Errorf("node %d has restarted during the survey: %w", sourceID, errcode.ErrUnavailable))
			default:
				s.extendSurvey(result, done)
			}
		})
	default:
		result.markReplicasWithoutSpace()
		result.indexReplicas()
		done(result, nil)
	}
}

func (s *Service) askNodes(nodeIDs []identity.NodeID, result *survey, done func()) {
	sched.RunForEach(nodeIDs, func(_ int, nodeID identity.NodeID, finish func()) {
		timeout := deadNodeTimeout
		if s.config.Agent.IsLive(nodeID) {
			timeout = liveNodeTimeout
		}
		surveyMethod.Call(s.config.Transport, nodeID, result.view.GetPosition(), timeout, func(answer nodeSurvey, err error) {
			if err != nil {
				result.failures[nodeID] = err
				s.config.Agent.ReportFailedCall(nodeID) // the next survey waits less
			} else {
				result.answers[nodeID] = answer
				for _, node := range answer.RemovedNodes {
					result.removedNodes[node.ID] = node
				}
			}
			finish()
		})
	}, done)
}

func (s *survey) listUnaskedNodes() []identity.NodeID {
	isKnown := s.collectLinkedNodes()
	for node := range s.view.Nodes() {
		isKnown[node.ID] = true
	}
	for nodeID := range s.removedNodes {
		isKnown[nodeID] = true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isKnown)), func(nodeID identity.NodeID) bool {
		return s.hasAnswered(nodeID) || s.failures[nodeID] != nil || s.view.IsNodeExcluded(nodeID)
	})
}

func (s *survey) collectLinkedNodes() map[identity.NodeID]bool {
	isLinked := map[identity.NodeID]bool{}
	for _, answer := range s.answers {
		for _, nodeID := range answer.LinkedNodeIDs {
			isLinked[nodeID] = true
		}
	}
	return isLinked
}

func (s *survey) findNewestView() (newestID identity.NodeID) {
	for _, nodeID := range s.listAnsweringNodes() {
		if s.answers[nodeID].View.Version > s.answers[newestID].View.Version {
			newestID = nodeID
		}
	}
	return newestID
}

func (s *survey) indexReplicas() {
	s.replicas, s.highestOffsets = map[identity.GroupID][]Replica{}, map[identity.GroupID]int64{}
	for _, nodeID := range s.listAnsweringNodes() {
		for _, state := range s.answers[nodeID].Replicas {
			if !s.view.IsReplicaRetired(state.Member.ReplicaID) {
				s.replicas[state.GroupID] = append(s.replicas[state.GroupID], state)
				for partitionID, offset := range state.HighestOffsets {
					s.highestOffsets[partitionID] = max(s.highestOffsets[partitionID], offset)
				}
			}
		}
	}
}

func (s *survey) listAnsweringNodes() []identity.NodeID { return slices.Sorted(maps.Keys(s.answers)) }

// listAnsweringMembers omits the copies of removed nodes, which answer until a fork has a controller.
func (s *survey) listAnsweringMembers() []identity.NodeID {
	return slices.DeleteFunc(s.listAnsweringNodes(), s.view.IsNodeRetired)
}

func (s *survey) hasAnswered(nodeID identity.NodeID) bool { return s.answers[nodeID].BootID != 0 }

// checkAbsentNodesAreDown fails if a node that did not answer is known to run.
func (s *survey) checkAbsentNodesAreDown() error {
	isLinked := s.collectLinkedNodes()
	for _, nodeID := range slices.Sorted(maps.Keys(s.failures)) {
		failure := s.failures[nodeID]
		isRunning := isLinked[nodeID] || errors.Is(failure, transport.ErrHistoryMismatch) || errors.Is(failure, transport.ErrRetired)
		if isRunning && !s.view.IsNodeExcluded(nodeID) {
			return fmt.Errorf("%w: node %s is running, but did not answer; repair its connection or stop it: %s",
				ErrNodeRunning, describeNode(s.view, nodeID), failure.Error())
		}
	}
	return nil
}

func describeNode(view *metadata.View, nodeID identity.NodeID) string {
	node, _ := view.GetNode(nodeID)
	return fmt.Sprintf("%q (ID %d)", node.Name, nodeID)
}

func (s *Service) handleSurvey(from identity.NodeID, remote identity.ViewPosition, respond func(nodeSurvey, error)) {
	agent := s.config.Agent
	switch local := agent.GetView().GetPosition(); {
	case agent.IsRetired():
		respond(nodeSurvey{}, errNoView)
	case local.DivergesFrom(remote):
		respond(nodeSurvey{}, transport.ErrHistoryMismatch)
	case local.Version < remote.Version:
		agent.FetchView(from, func(_ *metadata.View, err error) { respond(s.describeLocalNode(), err) })
	default:
		respond(s.describeLocalNode(), nil)
	}
}

func (s *Service) describeLocalNode() nodeSurvey {
	agent := s.config.Agent
	answer := nodeSurvey{
		BootID: s.config.BootID, View: agent.GetView().GetPosition(), StoredHistory: agent.GetStoredHistory(), LinkedNodeIDs: agent.ListLinkedNodes(),
		StoredLastGroupID: agent.GetStoredLastGroupID(),
		Disk:              agent.GetDiskUsage(),
		MaxVersion:        agent.GetMaxVersion(),
		RemovedNodes:      agent.ListRemovedNodes(),
		CanStoreTails:     true,
	}
	for _, status := range s.config.Host.ListStatuses() {
		status.CanCampaign = status.CanCampaign && !s.config.Host.IsLogTruncated(status.GroupID)
		state := s.describeReplicaWithOffsets(&status)
		if status.GroupID == identity.ControllerGroupID {
			state.SilentPeers = agent.ListSilentPeers()
		}
		answer.Replicas = append(answer.Replicas, state)
	}
	return answer
}

func (s *Service) describeReplicaWithOffsets(status *replica.Status) Replica {
	state := describeReplica(s.config.Agent.GetNodeID(), status)
	if machine, isPartition := status.Machine.(*partition.Machine); isPartition {
		entries := s.config.Host.ListUnappliedEntries(status.GroupID)
		state.EndOffset = machine.PredictEndOffset(entries)
		if count := slices.IndexFunc(entries, func(entry raft.Entry) bool { return entry.Index > state.Log.Committed.Index }); count >= 0 {
			state.UncommittedRecordCount = state.EndOffset - machine.PredictEndOffset(entries[:count])
		}
	}
	if shard, isShard := status.Machine.(offsetStore); isShard {
		state.HighestOffsets = shard.CollectHighestOffsets()
	}
	return state
}

func describeReplica(nodeID identity.NodeID, status *replica.Status) Replica {
	return Replica{
		GroupID:       status.GroupID,
		Member:        identity.Member{ReplicaID: status.ReplicaID, NodeID: nodeID},
		Generation:    status.AssignedGeneration,
		Term:          status.Term,
		IsLeader:      status.Leader.NodeID == nodeID,
		CanCampaign:   status.CanCampaign,
		IsRecovering:  status.IsRecovering,
		Log:           raft.LogSummary{Last: status.LastPosition, Committed: status.CommittedPosition},
		Configuration: status.Configuration,
		SizeBytes:     status.SizeBytes,
		IsFrozen:      status.AssignedGeneration != status.Term.GetGeneration(),
	}
}
