package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const (
	epochGroupProbability  = 0.3
	epochGroupName         = "reconciled"
	memberStepInterval     = 40 * time.Millisecond
	memberSessionTimeout   = coordinator.MinSessionTimeout
	memberRebalanceTimeout = 2 * time.Second
	maxMemberPause         = 300 * time.Millisecond // between two heartbeats
	memberRequestTimeout   = 5 * time.Second
)

// epochGroupWorkload runs one group of the consumer protocol, in which some members may use the classic one.
// check_epoch_members.go has its checks.
type epochGroupWorkload struct {
	baseWorkload
	random   *rand.Rand
	assignor string
	members  []*epochMember
	// hasConverged silences the members until the next faults, so that the cluster becomes idle.
	hasConverged bool
	epochGroupHistory
}

// ownedPartition is a partition as clients name it.
type ownedPartition struct {
	topicID identity.Token
	index   int32
}

// epochMember behaves as a Kafka consumer. It waits for one heartbeat at a time, which it sends through any node.
type epochMember struct {
	*epochGroupWorkload
	isClassic bool
	// sender has consumergroup.JoinEpoch outside the group.
	sender       coordinator.Sender
	subscription consumergroup.Subscription
	// owned is what the application consumes. It releases those beyond assigned at releaseAt.
	owned, assigned   []ownedPartition
	releaseAt         time.Duration
	mustReportAll     bool
	mustReportOwned   bool
	pendingSync       *coordinator.Sync // of a classic member, between its Join and its Sync
	mustJoinAgain     bool              // a classic member keeps its ID
	nextAt, timeoutAt time.Duration
	server            *process // of the request in flight
	attemptCount      int
	memberHistory
}

func newEpochGroupWorkload(s *simulation) workload {
	random := s.newRandomStream("consumer protocol")
	if !drawBool(random, epochGroupProbability) {
		return inactiveWorkload{}
	}
	return &epochGroupWorkload{baseWorkload: baseWorkload{s}, random: random, assignor: chooseOne(random, "", consumergroup.AssignorRange)}
}

func (w *epochGroupWorkload) start() {
	classicProbability := chooseOne(w.random, 0, 0, 0.5)
	for index := range drawInt(w.random, 2, 4) {
		m := &epochMember{epochGroupWorkload: w, isClassic: index > 0 && drawBool(w.random, classicProbability)}
		if !m.isClassic && drawBool(w.random, 0.3) {
			m.sender.InstanceID = fmt.Sprint("instance-", index)
		}
		if m.restartClient(); index == 0 && classicProbability > 0 { // so that it finds a classic group
			m.nextAt = w.simulation.getTime() + drawDuration(w.random, memberSessionTimeout)
		}
		w.members = append(w.members, m)
		w.simulation.repeatActionWith(w.random, memberStepInterval, m.runStep)
	}
}

func (m *epochMember) drawSubscription() {
	m.subscription = consumergroup.Subscription{Topics: slices.Sorted(slices.Values(topicNames)), Assignor: m.assignor}
	if drawBool(m.random, 0.3) {
		m.subscription.Topics = []string{chooseOne(m.random, topicNames...)}
	}
	if !m.isClassic && drawBool(m.random, 0.3) {
		m.subscription.Topics, m.subscription.Pattern = nil, ".*"
	}
	m.mustReportAll, m.mustJoinAgain, m.pendingSync = true, true, nil
}

// dropMembership abandons the request in flight.
func (m *epochMember) dropMembership() {
	m.sender.Generation, m.owned, m.assigned, m.pendingSync, m.server = consumergroup.JoinEpoch, nil, nil, nil, nil
	m.attemptCount++
	if m.isClassic {
		m.sender.MemberID = fmt.Sprint(m.random.Uint32())
	}
}

func (m *epochMember) restartClient() {
	m.sender.MemberID = fmt.Sprint(m.random.Uint32())
	m.dropMembership()
	m.drawSubscription()
}

func (m *epochMember) runStep() {
	s := m.simulation
	if m.hasConverged = m.hasConverged && s.isConverging; m.hasConverged {
		return
	}
	now := s.getTime()
	if kept := slices.DeleteFunc(slices.Clone(m.owned), func(p ownedPartition) bool { return !slices.Contains(m.assigned, p) }); now >= m.releaseAt && len(kept) < len(m.owned) {
		m.owned, m.mustReportOwned, m.nextAt = kept, true, min(m.nextAt, now)
	}
	isWaiting := m.server.isAlive() && now < m.timeoutAt
	if !s.isConverging && m.sender.Generation > 0 && m.changeClient(isWaiting) || isWaiting || now < m.nextAt {
		return
	}
	m.mustReportAll = m.mustReportAll || m.server != nil
	switch {
	case coordinator.ListShards(s.view) == nil:
		if p := chooseOne(m.random, s.listProcesses()...); p != nil {
			request := controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: shardCount}}
			p.postTask(func() { p.Agent.Submit(request, func(*metadata.View, error) {}) })
		}
		m.nextAt = now + time.Second
	case m.isClassic:
		m.runClassicStep()
	default:
		m.sendHeartbeat()
	}
}

// changeClient reports whether the step ends.
func (m *epochMember) changeClient(isWaiting bool) bool {
	now := m.simulation.getTime()
	switch draw := m.random.Float64(); {
	case draw < 0.001: // a crash
		m.restartClient()
	case draw < 0.002: // a pause, perhaps beyond the session
		m.nextAt = now + drawDuration(m.random, 2*memberSessionTimeout)
	case draw < 0.01 && !isWaiting:
		m.leaveGroup()
	case draw < 0.03 && !isWaiting:
		m.drawSubscription()
	case draw < 0.2 && len(m.owned) > 0:
		m.commitOffset(chooseOne(m.random, m.owned...))
		return false
	default:
		return false
	}
	return true
}

// sendRequest calls handleResponse unless the member has abandoned the request.
func (m *epochMember) sendRequest(request coordinator.Request, handleResponse func(coordinator.Response, error)) {
	s := m.simulation
	p := chooseOne(m.random, s.listProcesses()...)
	if m.attemptCount++; p == nil {
		m.mustReportAll = true
		return
	}
	attempt, sentAt := m.attemptCount, s.getTime()
	if m.server, m.timeoutAt = p, sentAt+memberRequestTimeout; !s.isConverging && drawBool(m.random, 0.1) {
		m.timeoutAt = sentAt + drawDuration(m.random, memberStepInterval)
	}
	losesResponse := !s.isConverging && drawBool(m.random, 0.1)
	request.Group, request.IsAbandoned = epochGroupName, func() bool { return m.attemptCount != attempt }
	m.executeRequest(p, request, func(response coordinator.Response, err error) {
		if m.attemptCount != attempt {
			return
		}
		if losesResponse {
			m.timeoutAt = 0
			return
		}
		m.server = nil
		m.checkResponse(request, sentAt, err)
		handleResponse(response, err)
	})
}

// executeRequest does what the Kafka server does.
func (m *epochMember) executeRequest(p *process, request coordinator.Request, done func(coordinator.Response, error)) {
	p.postTask(func() {
		p.Groups.Execute(request, func(response coordinator.Response, err error) {
			if errors.Is(err, coordinator.ErrChangeRequired) {
				request.ConsumerHeartbeat = &coordinator.ConsumerHeartbeat{Heartbeat: request.ConsumerHeartbeat.Heartbeat, MayChange: true}
				m.executeRequest(p, request, done)
				return
			}
			done(response, err)
		})
	})
}

func (m *epochMember) sendHeartbeat() {
	s := m.simulation
	var h consumergroup.Heartbeat
	if m.sender.Generation == consumergroup.JoinEpoch {
		h.Client, m.mustReportAll = consumergroup.Client{SessionTimeout: memberSessionTimeout, RebalanceTimeout: memberRebalanceTimeout}, true
		m.recordJoin()
	}
	if h.HasOwned = m.mustReportOwned || m.mustReportAll; h.HasOwned {
		for _, p := range m.owned {
			h.Owned = append(h.Owned, consumergroup.OwnedTopic{TopicID: p.topicID, Indexes: []int32{p.index}})
		}
	}
	if h.HasOwned && m.sender.Generation > 0 && !s.isConverging && drawBool(m.random, 0.3) { // a copy that the network delays, with its close
		delayed := coordinator.NewConsumerHeartbeat(epochGroupName, m.sender, h)
		m.executeLater(delayed, func(error) { s.addCount(countDelayedHeartbeat) })
	}
	if m.mustReportAll {
		h.Subscription, h.HasTopics, h.HasPattern = m.subscription, true, true
	}
	m.mustReportAll, m.mustReportOwned = false, false
	m.sendRequest(coordinator.NewConsumerHeartbeat(epochGroupName, m.sender, h), func(response coordinator.Response, err error) {
		if m.mustReportAll = m.mustReportAll || err != nil; errors.Is(err, coordinator.ErrUnknownMember) || errors.Is(err, coordinator.ErrFencedInstance) {
			m.dropMembership()
		}
		if err != nil {
			return
		}
		m.sender.Generation, m.nextAt = response.Heartbeat.Epoch, max(m.nextAt, s.getTime()+min(response.HeartbeatInterval, maxMemberPause))
		if response.Heartbeat.HasAssignment {
			var assigned []ownedPartition
			for _, p := range response.Heartbeat.Assigned {
				assigned = append(assigned, ownedPartition{p.TopicID, p.Index})
			}
			m.acceptAssignment(assigned)
		}
	})
}

func (m *epochMember) executeLater(request coordinator.Request, done func(error)) {
	s := m.simulation
	s.simulator.Schedule(drawDuration(m.random, chooseOne(m.random, memberStepInterval, maxRequestDelay)), func() {
		if p := chooseOne(m.random, s.listProcesses()...); p != nil {
			m.executeRequest(p, request, func(_ coordinator.Response, err error) { done(err) })
		}
	})
}

func (m *epochMember) acceptAssignment(assigned []ownedPartition) {
	if slices.Equal(assigned, m.assigned) {
		return
	}
	m.assigned, m.releaseAt = assigned, m.simulation.getTime()
	if !m.simulation.isConverging {
		m.releaseAt += drawDuration(m.random, chooseOne(m.random, time.Millisecond, maxMemberPause, maxMemberPause, time.Second, 2*memberRebalanceTimeout))
	}
	for _, p := range assigned {
		if !slices.Contains(m.owned, p) {
			m.checkAcquisition(p)
			m.owned, m.mustReportOwned = append(m.owned, p), true
		}
	}
}

// leaveGroup joins again whatever the outcome, as a consumer does that subscribes again or restarts.
func (m *epochMember) leaveGroup() {
	sender := m.sender
	if sender.Generation = consumergroup.LeaveEpoch; sender.InstanceID != "" && drawBool(m.random, 0.7) {
		sender.Generation = consumergroup.StaticLeaveEpoch
	}
	request := coordinator.NewConsumerHeartbeat(epochGroupName, sender, consumergroup.Heartbeat{})
	if m.isClassic {
		request = coordinator.Request{Sender: sender, Leave: &coordinator.Leave{}}
	}
	if m.dropMembership(); sender.InstanceID != "" || drawBool(m.random, 0.3) {
		m.restartClient()
	}
	m.recordLeave(sender.MemberID)
	m.sendRequest(request, func(coordinator.Response, error) {})
}

func (m *epochMember) commitOffset(p ownedPartition) {
	topic, _ := m.simulation.view.GetTopicByID(p.topicID)
	if int(p.index) >= len(topic.Groups) {
		return
	}
	commit := &epochCommit{sender: m.sender, partition: p, acquisitionCount: m.acquisitionCount}
	m.commits = append(m.commits, commit)
	offsets := []coordinator.Offset{{PartitionID: topic.Groups[p.index], Offset: int64(len(m.commits))}}
	m.executeLater(coordinator.Request{Group: epochGroupName, Sender: m.sender, CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets}},
		func(err error) { m.checkCommitOutcome(commit, err) })
}

// runClassicStep uses the eager protocol.
func (m *epochMember) runClassicStep() {
	request := coordinator.Request{Sender: m.sender, Sync: m.pendingSync}
	if m.pendingSync == nil && (m.mustJoinAgain || m.sender.Generation == consumergroup.JoinEpoch) {
		subscription := (&kmsg.ConsumerMemberMetadata{Topics: m.subscription.Topics}).AppendTo(nil)
		request.Join = &coordinator.Join{IsNew: m.sender.Generation == consumergroup.JoinEpoch, ProtocolType: coordinator.ConsumerProtocolType, Member: coordinator.MemberSettings{
			SessionTimeout: memberSessionTimeout, RebalanceTimeout: memberRebalanceTimeout, Protocols: []coordinator.Protocol{{Name: "roundrobin", Metadata: subscription}},
		}}
		if m.owned, m.assigned = nil, nil; request.Join.IsNew {
			m.recordJoin()
		}
	} else if m.pendingSync == nil {
		request.Heartbeat = &coordinator.Heartbeat{}
	}
	m.sendRequest(request, func(response coordinator.Response, err error) {
		switch {
		case errors.Is(err, coordinator.ErrUnknownMember):
			m.dropMembership()
		case errors.Is(err, coordinator.ErrIllegalGeneration), errors.Is(err, coordinator.ErrRebalanceInProgress):
			m.mustJoinAgain, m.pendingSync = true, nil
		case err != nil:
		case request.Join != nil:
			m.sender.Generation, m.mustJoinAgain, m.pendingSync = response.Group.Generation, false, m.assignClassically(response.Members)
		case request.Sync != nil:
			m.pendingSync = nil
			m.acceptAssignment(m.resolveAssignment(response.Assignment))
		default:
			m.nextAt = max(m.nextAt, m.simulation.getTime()+maxMemberPause)
		}
	})
}

func (m *epochMember) assignClassically(members []coordinator.MemberDescription) *coordinator.Sync {
	assignments := make([]kmsg.ConsumerMemberAssignment, len(members))
	for _, topic := range m.simulation.operator.listTopics() {
		for index := 0; index < len(topic.Groups) && len(members) > 0; index++ {
			rank := index % len(members)
			if names, _ := coordinator.ParseSubscription(members[rank].Metadata); slices.Contains(names, topic.Name) {
				assignments[rank].Topics = append(assignments[rank].Topics, kmsg.ConsumerMemberAssignmentTopic{Topic: topic.Name, Partitions: []int32{int32(index)}})
			}
		}
	}
	sync := &coordinator.Sync{}
	for rank, member := range members {
		sync.Assignments = append(sync.Assignments, coordinator.Assignment{MemberID: member.ID, Data: assignments[rank].AppendTo(nil)})
	}
	return sync
}

// resolveAssignment yields the partitions of a deleted topic's successor only by an error of the classic protocol, which has no topic IDs.
// So it takes the IDs from the group where that has them.
func (m *epochMember) resolveAssignment(assignment []byte) (assigned []ownedPartition) {
	partitions, _ := coordinator.ParseAssignment(assignment)
	for _, named := range partitions {
		topic, _ := m.simulation.view.GetTopic(named.Topic)
		p := ownedPartition{topic.ID, named.Partition}
		if stored := m.group.FindMember(m.sender.MemberID); stored != nil {
			index := slices.IndexFunc(stored.Assigned, func(a consumergroup.Partition) bool {
				return a.Index == named.Partition && m.group.FindTopicName(a.TopicID) == named.Topic
			})
			if index < 0 {
				continue
			}
			p.topicID = stored.Assigned[index].TopicID
		} else if m.group != nil || int(named.Partition) >= len(topic.Groups) {
			continue
		}
		assigned = append(assigned, p)
	}
	return assigned
}
