package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const (
	shardCount = 2
	// assignedPartitionCount is the number of partitions that the leader of a group distributes.
	assignedPartitionCount = 4
	// committedPartitionID is the partition of all commits. It is never retired, so its offsets stay.
	committedPartitionID = 1 << 40
)

// consumer behaves as a Kafka client in one consumer group. It waits for one request at a time,
// which it sends through any node.
type consumer struct {
	simulation *simulation
	group      *consumerGroup
	server     *process      // of the request in flight
	lastCommit *offsetCommit // nil unless the last request was a commit

	// sender has no member ID outside the group, and coordinator.NoGeneration until it has joined.
	sender coordinator.Sender
	// sync is set between the responses to a Join and to a Sync.
	sync *coordinator.Sync
}

// consumerWorkload runs consumer groups.
type consumerWorkload struct{ baseWorkload }

func newConsumerWorkload(s *simulation) workload { return consumerWorkload{baseWorkload{s}} }

func (w consumerWorkload) observeCommand(h *history, entry raft.Entry, _ bool) {
	if _, isShard := h.reference.(*coordinator.Machine); isShard {
		w.simulation.checkShardCommand(h, entry.Index)
	}
}

func (w consumerWorkload) findUnfinishedWork() error { return w.simulation.findActiveConsumerGroup() }

// start leaves some runs without shards, so that their few groups get all faults.
func (w consumerWorkload) start() {
	s := w.simulation
	for groupIndex := range chooseOne(s.random, 0, 0, 1, 2) {
		group := newConsumerGroup(fmt.Sprint("consumers-", groupIndex))
		s.consumerGroups = append(s.consumerGroups, group)
		for range drawInt(s.random, 1, 3) {
			c := &consumer{simulation: s, group: group}
			c.forgetMembership()
			s.repeatAction(s.scenario.appendInterval, c.runStep)
		}
		s.repeatAction(s.scenario.appendInterval, func() { s.fetchOffset(group) })
	}
}

func (c *consumer) forgetMembership() {
	c.sender, c.sync = coordinator.Sender{Generation: coordinator.NoGeneration}, nil
}

func (c *consumer) runStep() {
	s := c.simulation
	if s.isConverging || c.server.isAlive() && (c.lastCommit == nil || drawBool(s.random, 0.5)) {
		return
	}
	if c.lastCommit != nil { // it may still be in flight, as after a timeout of the client
		c.lastCommit.successorOffset, c.lastCommit = int64(len(c.group.commits))+1, nil
	}
	if c.server = chooseOne(s.random, s.listProcesses()...); c.server == nil {
		return
	}
	switch isMember := c.sender.MemberID != ""; {
	case coordinator.ListShards(s.view) == nil:
		c.createShards()
	case !isMember && drawBool(s.random, 0.7):
		c.commitOffset()
	case c.sender.Generation == coordinator.NoGeneration || drawBool(s.random, 0.02):
		c.joinGroup()
	case c.sync != nil:
		c.syncGroup()
	case drawBool(s.random, 0.02):
		c.leaveGroup()
	case drawBool(s.random, 0.03):
		c.sender.Generation-- // as in an asynchronous commit from before a rebalance
		c.commitOffset()
	case drawBool(s.random, 0.5):
		c.commitOffset()
	default:
		c.sendRequest(coordinator.Request{Heartbeat: &coordinator.Heartbeat{}}, func(coordinator.Response, error) {})
	}
}

func (c *consumer) createShards() {
	p, request := c.server, controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: shardCount}}
	p.postTask(func() { p.Agent.Submit(request, func(*metadata.View, error) { c.server = nil }) })
}

func (c *consumer) sendRequest(request coordinator.Request, handleResponse func(coordinator.Response, error)) {
	p := c.server
	request.Group, request.Sender = c.group.name, c.sender
	p.postTask(func() {
		p.Groups.Execute(request, func(response coordinator.Response, err error) {
			c.group.checkMemberRefusal(request.Sender, err)
			handleResponse(response, err)
			if request.IsAbandoned != nil && request.IsAbandoned() {
				return
			}
			c.server = nil
			if errors.Is(err, coordinator.ErrUnknownMember) {
				c.forgetMembership()
			} else if errors.Is(err, coordinator.ErrIllegalGeneration) || errors.Is(err, coordinator.ErrRebalanceInProgress) {
				c.sender.Generation, c.sync = coordinator.NoGeneration, nil
			}
		})
	})
}

func (c *consumer) joinGroup() {
	random := c.simulation.random
	join := &coordinator.Join{IsNew: c.sender.MemberID == "", ProtocolType: coordinator.ConsumerProtocolType, Member: coordinator.MemberSettings{
		SessionTimeout: coordinator.MinSessionTimeout, RebalanceTimeout: 3 * time.Second, Protocols: []coordinator.Protocol{{Name: "random"}},
	}}
	if join.IsNew {
		c.sender.MemberID = fmt.Sprint(random.Uint32())
	}
	c.sendRequest(coordinator.Request{Join: join}, func(response coordinator.Response, err error) {
		if err == nil {
			c.sender.Generation, c.sync = response.Group.Generation, c.assignPartitions(response.Members)
		}
	})
}

// assignPartitions gives another result each time, so only the first of a generation may count.
func (c *consumer) assignPartitions(members []coordinator.MemberDescription) *coordinator.Sync {
	sync, order := &coordinator.Sync{}, c.simulation.random.Perm(assignedPartitionCount)
	for memberIndex, member := range members {
		var topic kmsg.ConsumerMemberAssignmentTopic
		for index := memberIndex; index < len(order); index += len(members) {
			topic.Partitions = append(topic.Partitions, int32(order[index]))
		}
		assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{topic}}
		sync.Assignments = append(sync.Assignments, coordinator.Assignment{MemberID: member.ID, Data: assignment.AppendTo(nil)})
	}
	return sync
}

func (c *consumer) syncGroup() {
	c.sendRequest(coordinator.Request{Sync: c.sync}, func(response coordinator.Response, err error) {
		if err == nil {
			c.sync = nil
			c.simulation.checkAssignment(c.group, c.sender, response.Assignment)
		}
	})
}

// leaveGroup often sends no request, as a consumer that crashes does.
func (c *consumer) leaveGroup() {
	if drawBool(c.simulation.random, 0.5) {
		c.sendRequest(coordinator.Request{Leave: &coordinator.Leave{}}, func(coordinator.Response, error) {})
	} else {
		c.server = nil
	}
	c.forgetMembership()
}

func (c *consumer) commitOffset() {
	commit := &offsetCommit{sender: c.sender}
	c.group.commits, c.lastCommit = append(c.group.commits, commit), commit
	offsets := []coordinator.Offset{{PartitionID: committedPartitionID, Offset: int64(len(c.group.commits))}}
	request := coordinator.Request{CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets}, IsAbandoned: commit.isAbandoned}
	c.sendRequest(request, func(_ coordinator.Response, err error) {
		c.simulation.checkCommitOutcome(c.group, commit, err)
	})
}

// fetchOffset prefers deposed leaders. After the faults it stops at its first success.
func (s *simulation) fetchOffset(group *consumerGroup) {
	shardID := coordinator.FindShard(s.view, group.name)
	p := s.chooseServer(shardID)
	if shardID == 0 || p == nil || group.hasFinalFetch {
		return
	}
	p.postTask(func() {
		request := coordinator.Request{Group: group.name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}}
		minVersion, isFinal := len(group.storedOffsets)-1, s.isConverging
		p.Groups.Execute(request, func(response coordinator.Response, err error) {
			group.hasFinalFetch = group.hasFinalFetch || isFinal && err == nil
			s.checkOffsetFetch(group, response, err, minVersion)
		})
	})
}
