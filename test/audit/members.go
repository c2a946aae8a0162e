package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	ownersGroup = "owners"
	// memberSessionTimeout is Kafka's default of group.consumer.session.timeout.ms.
	memberSessionTimeout = 45 * time.Second
	leaveEpoch           = -1
)

// member follows the consumer protocol of KIP-848 on wideTopic, through any node, and abandons some of its heartbeats.
type member struct {
	*prober
	id      string
	epoch   int32
	topicID [16]byte
	// assigned is the last assignment. owned has the time since which the member has used each partition, which it may revoke late.
	assigned []int32
	owned    map[int32]time.Duration
	// renewalTime is the start of the last successful heartbeat.
	renewalTime time.Duration
}

func (r *run) newMember() *member {
	m := &member{prober: r.newProber(r.testbed.endpoint, false), id: fmt.Sprint("member-", r.lastID.Add(1)), owned: map[int32]time.Duration{}}
	m.versions.SetMaxKeyVersion(kmsg.ConsumerGroupHeartbeat.Int16(), 1)
	m.versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), 9)
	m.expectedErrors = []error{kerr.UnknownMemberID, kerr.FencedMemberEpoch, kerr.StaleMemberEpoch}
	return m
}

// startMembers starts members that leave after about 10 s.
func (r *run) startMembers(writers *workers) {
	for range 4 {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, 2*time.Second) {
				m := r.newMember()
				for isMember := true; isMember && rand.IntN(70) != 0 && sleepRandomly(stop, 300*time.Millisecond); {
					isMember = m.continueSession()
				}
				m.leaveGroup()
			}
		})
	}
}

func isFencing(err error) bool {
	return errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, kerr.FencedMemberEpoch) || errors.Is(err, kerr.StaleMemberEpoch)
}

// continueSession reports whether the member still belongs to the group.
func (m *member) continueSession() bool {
	if rand.IntN(3) == 0 {
		m.releasePartitions(m.assigned)
	}
	err := m.sendHeartbeat(m.epoch, chooseTimeout())
	if err == nil && len(m.owned) > 0 {
		if err = m.commitPartition(chooseOne(slices.Collect(maps.Keys(m.owned)))); err == nil {
			m.run.addCount("member commits", 1)
		}
	}
	if isFencing(err) && m.run.getTime() < m.renewalTime+memberSessionTimeout {
		m.run.addViolation("fenced-member", "%s with the epoch %d and %d partitions, last renewed at %v: %v", m.id, m.epoch, len(m.owned), m.renewalTime, err)
	}
	return !isFencing(err)
}

func (m *member) releasePartitions(kept []int32) {
	for index, start := range m.owned {
		if !slices.Contains(kept, index) {
			interval := history.Interval{Start: start, End: min(m.run.getTime(), m.renewalTime+memberSessionTimeout)}
			addEvent(m.run.recorder, "member ownerships", &m.run.history.Ownerships, history.Ownership{Interval: interval, Member: m.id, Partition: history.Partition{Topic: wideTopic, Index: index}})
			delete(m.owned, index)
		}
	}
}

func (m *member) sendHeartbeat(epoch int32, timeout time.Duration) error {
	request := kmsg.NewPtrConsumerGroupHeartbeatRequest()
	if request.Group, request.MemberID, request.MemberEpoch = ownersGroup, m.id, epoch; epoch != leaveEpoch {
		request.RebalanceTimeoutMillis, request.SubscribedTopicNames, request.Topics = 300_000, []string{wideTopic}, []kmsg.ConsumerGroupHeartbeatRequestTopic{}
	}
	if len(m.owned) > 0 {
		request.Topics = []kmsg.ConsumerGroupHeartbeatRequestTopic{{TopicID: m.topicID, Partitions: slices.Sorted(maps.Keys(m.owned))}}
	}
	start := m.run.getTime()
	response, err := sendAttempt(m.prober, request, timeout, func(r *kmsg.ConsumerGroupHeartbeatResponse) int16 { return r.ErrorCode })
	if err != nil || epoch == leaveEpoch {
		return err
	}
	if response.MemberEpoch < m.epoch {
		m.run.addViolation("stale-member-epoch", "%s got the epoch %d after %d", m.id, response.MemberEpoch, m.epoch)
	}
	if m.run.getTime() > m.renewalTime+memberSessionTimeout {
		m.releasePartitions(nil)
	}
	if m.epoch, m.renewalTime = response.MemberEpoch, start; response.Assignment != nil {
		m.assigned = nil
		for _, topic := range response.Assignment.Topics {
			m.topicID, m.assigned = topic.TopicID, topic.Partitions
		}
	}
	for _, index := range m.assigned {
		if _, exists := m.owned[index]; !exists {
			m.owned[index] = m.run.getTime()
		}
	}
	return nil
}

func (m *member) commitPartition(index int32) error {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.MemberID, request.Generation = ownersGroup, m.id, m.epoch
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: wideTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: index, LeaderEpoch: -1}}}}
	_, err := sendAttempt(m.prober, request, attemptTimeout, func(r *kmsg.OffsetCommitResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	return err
}

// leaveGroup requires that the member can then commit nothing.
func (m *member) leaveGroup() {
	defer m.close()
	m.releasePartitions(nil)
	err := repeatWhileRetriable(func() error { return m.sendHeartbeat(leaveEpoch, attemptTimeout) })
	if err == nil && m.epoch > 0 && m.commitPartition(0) == nil {
		m.run.addViolation("fenced-commit", "%s has committed with the epoch %d after it left", m.id, m.epoch)
	}
}

// checkSoleMember requires that a new member gets every partition, once the sessions of all others have ended.
func (r *run) checkSoleMember(ctx context.Context) error {
	m := r.newMember()
	defer m.leaveGroup()
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		m.releasePartitions(m.assigned)
		err := m.sendHeartbeat(m.epoch, attemptTimeout)
		if err == nil && len(m.owned) != widePartitionCount {
			return fmt.Errorf("the only member of %s has %d partitions, expected %d", ownersGroup, len(m.owned), widePartitionCount)
		}
		return err
	})
}
