package simulation

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// checkOwnership is the promise of the consumer protocol. Two clients consume one partition only if the group has removed one of
// them, for a timeout or at its request. A commit counts only from an owner or with the current epoch. Only a change of the
// members or topics changes a target, whichever nodes lead the shard. After the faults every partition has its owner.
const checkOwnership = "ownership"

var (
	countAcquisition      = newCounter("checked.partition_acquired")
	countEpochCommit      = newCounter("checked.commit_with_earlier_epoch")
	countMemberEviction   = newCounter("checked.member_evicted")
	countStaleEpoch       = newCounter("path.commit_epoch_stale")
	countGroupConversion  = newCounter("path.classic_group_converted")
	countDelayedHeartbeat = newCounter("fault.consumer_heartbeat_delayed")
)

// epochGroupHistory is what the shard has committed.
type epochGroupHistory struct {
	// group is nil while the group is classic.
	group     *consumergroup.Group
	memberIDs []string
	// grantEpochs has the member epoch from which each owner has had each partition without interruption.
	grantEpochs map[memberPartition]int32
	// revokingSince has the members that have a partition to release.
	revokingSince map[string]time.Duration
	leftIDs       map[string]bool
	// commits has the request for offset i at index i-1.
	commits []*epochCommit
}

type memberPartition struct {
	memberID  string
	partition ownedPartition
}

type epochCommit struct {
	sender           coordinator.Sender
	partition        ownedPartition
	acquisitionCount int
	isApplied        bool
}

// memberHistory starts again when its client joins without partitions.
type memberHistory struct {
	// isRemoved excuses the partitions that the client owns.
	isRemoved bool
	// contactAt is the start of the last successful request, and mayHaveExpired is set by a long gap after one.
	contactAt        time.Duration
	mayHaveExpired   bool
	acquisitionCount int
}

func (m *epochMember) recordJoin() {
	if m.isRemoved = false; !slices.Contains(m.memberIDs, m.sender.MemberID) {
		m.mayHaveExpired, m.contactAt = false, min(m.contactAt, m.simulation.getTime())
	}
}

func (w *epochGroupWorkload) recordLeave(memberID string) {
	if w.leftIDs == nil {
		w.leftIDs = map[string]bool{}
	}
	w.leftIDs[memberID] = true
}

// isSilent allows half of the session for the time in which a deposed leader still answers.
func (m *epochMember) isSilent() bool {
	return m.simulation.getTime()-m.contactAt >= memberSessionTimeout/2
}

func (m *epochMember) checkResponse(request coordinator.Request, sentAt time.Duration, err error) {
	switch isMember := request.Sender.Generation > 0 && request.Leave == nil && !m.isRemoved; {
	case err == nil, errors.Is(err, coordinator.ErrRebalanceInProgress):
		m.mayHaveExpired, m.contactAt = m.mayHaveExpired || isMember && m.isSilent(), sentAt
	case errors.Is(err, coordinator.ErrUnknownMember), errors.Is(err, coordinator.ErrFencedInstance), errors.Is(err, consumergroup.ErrFencedEpoch):
		if isMember {
			reportViolation(checkOwnership, "member %+v was refused, which would end its assignment: %v", request.Sender, err)
		}
	case errors.Is(err, consumergroup.ErrUnreleasedInstance), errors.Is(err, coordinator.ErrIllegalGeneration) && m.isClassic:
	default:
		checkRefusal(err)
	}
}

func (m *epochMember) checkAcquisition(p ownedPartition) {
	m.acquisitionCount++
	m.simulation.addCount(countAcquisition)
	for _, other := range m.members {
		if !m.isRemoved && !other.isRemoved && slices.Contains(other.owned, p) {
			reportViolation(checkOwnership, "%+v acquires partition %d of topic %x, which %+v consumes", m.sender, p.index, p.topicID, other.sender)
		}
	}
}

func (m *epochMember) checkCommitOutcome(commit *epochCommit, err error) {
	if !errors.Is(err, consumergroup.ErrStaleEpoch) {
		return
	}
	m.simulation.addCount(countStaleEpoch)
	hasKeptPartition := commit.sender.MemberID == m.sender.MemberID && commit.acquisitionCount == m.acquisitionCount && slices.Contains(m.owned, commit.partition)
	if commit.isApplied || hasKeptPartition && !m.isRemoved {
		reportViolation(checkOwnership, "the commit %+v of a continuous owner, or one that took effect, was refused: %v", commit, err)
	}
}

func (w *epochGroupWorkload) observeCommand(h *history, _ raft.Entry, _ bool) {
	reference, isShard := h.reference.(*coordinator.Machine)
	if !isShard || coordinator.FindShard(w.simulation.view, epochGroupName) != h.groupID {
		return
	}
	read := func(request coordinator.Request) coordinator.Response {
		request.Group = epochGroupName
		response, _ := reference.Read(&request) // an absent group has the zero response
		return response
	}
	for _, offset := range read(coordinator.Request{FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}}).Offsets {
		w.checkCommit(w.commits[offset.Offset-1])
	}
	group := read(coordinator.Request{Describe: &coordinator.Describe{SelectsConsumers: true}}).Consumers.Clone()
	var memberIDs []string
	for _, member := range read(coordinator.Request{Describe: &coordinator.Describe{}}).Members {
		memberIDs = append(memberIDs, member.ID)
	}
	for _, m := range w.members {
		if slices.Contains(w.memberIDs, m.sender.MemberID) && !slices.Contains(memberIDs, m.sender.MemberID) {
			m.checkRemoval()
		}
	}
	if w.group.CountMembers() > 0 && group.CountMembers() > 0 {
		w.checkTargets(group)
	} else if len(w.memberIDs) > 0 && group.CountMembers() > 0 {
		w.simulation.addCount(countGroupConversion)
	}
	w.group, w.memberIDs = group, memberIDs
	w.recordOwners()
}

func (w *epochGroupWorkload) checkCommit(commit *epochCommit) {
	wasApplied, member := commit.isApplied, w.group.FindMember(commit.sender.MemberID)
	if commit.isApplied = true; wasApplied || w.group == nil || member != nil && member.Epoch == commit.sender.Generation {
		return
	}
	w.simulation.addCount(countEpochCommit)
	if grantEpoch, isOwner := w.grantEpochs[memberPartition{commit.sender.MemberID, commit.partition}]; !isOwner || commit.sender.Generation < grantEpoch {
		reportViolation(checkOwnership, "the commit %+v took effect, although its sender has not owned the partition since its epoch", commit)
	}
}

func (m *epochMember) checkRemoval() {
	m.isRemoved = true
	if m.group == nil || m.leftIDs[m.sender.MemberID] && m.sender.Generation == consumergroup.JoinEpoch {
		return
	}
	m.simulation.addCount(countMemberEviction)
	if since, isRevoking := m.revokingSince[m.sender.MemberID]; !m.mayHaveExpired && !m.isSilent() && (!isRevoking || m.simulation.getTime()-since < memberRebalanceTimeout) {
		reportViolation(checkOwnership, "member %+v was removed without a timeout", m.sender)
	}
}

func (w *epochGroupWorkload) recordOwners() {
	grantEpochs, revokingSince := map[memberPartition]int32{}, map[string]time.Duration{}
	for index := range w.group.CountMembers() {
		member := &w.group.Members[index]
		for _, p := range slices.Concat(member.Assigned, member.Revoking) {
			key := memberPartition{member.ID, ownedPartition{p.TopicID, p.Index}}
			if grantEpochs[key] = w.grantEpochs[key]; grantEpochs[key] == 0 {
				grantEpochs[key] = member.Epoch
			}
		}
		if since, exists := w.revokingSince[member.ID]; exists && !member.IsReconciled() {
			revokingSince[member.ID] = since
		} else if len(member.Revoking) > 0 || member.IsClassic() && !member.IsReconciled() {
			revokingSince[member.ID] = w.simulation.getTime()
		}
	}
	w.grantEpochs, w.revokingSince = grantEpochs, revokingSince
}

// summarizeTargets names a static member by its instance ID.
func summarizeTargets(group *consumergroup.Group) (subscriptions map[string]consumergroup.Subscription, targets map[ownedPartition]string) {
	subscriptions, targets = map[string]consumergroup.Subscription{}, map[ownedPartition]string{}
	for _, member := range group.Members {
		name := member.InstanceID
		if name == "" {
			name = member.ID
		}
		subscriptions[name] = member.Subscription
		for _, p := range member.Target {
			targets[ownedPartition{p.TopicID, p.Index}] = name
		}
	}
	return subscriptions, targets
}

// checkTargets compares group with its predecessor.
func (w *epochGroupWorkload) checkTargets(group *consumergroup.Group) {
	previousSubscriptions, previousTargets := summarizeTargets(w.group)
	subscriptions, targets := summarizeTargets(group)
	if w.group.Epoch != w.group.TargetEpoch || !reflect.DeepEqual(previousSubscriptions, subscriptions) {
		return
	}
	if maps.EqualFunc(previousTargets, targets, func(_, _ string) bool { return true }) && (group.Epoch != w.group.Epoch || !maps.Equal(previousTargets, targets)) {
		reportViolation(checkOwnership, "epoch %d has the members and partitions of epoch %d, with the targets %v instead of %v", group.Epoch, w.group.Epoch, targets, previousTargets)
	}
	for _, topic := range w.simulation.operator.listTopics() {
		for index := range topic.Groups {
			if p := (ownedPartition{topic.ID, int32(index)}); previousTargets[p] != "" && targets[p] == "" {
				reportViolation(checkOwnership, "partition %d of topic %s has left the targets", index, topic.Name)
			}
		}
	}
}

// findUnfinishedWork waits for the owners of all partitions, and then for the end of their sessions.
func (w *epochGroupWorkload) findUnfinishedWork() error {
	if !w.hasConverged {
		if err := w.findMissingOwner(); err != nil {
			return err
		}
		w.hasConverged = true
	}
	if len(w.memberIDs) > 0 {
		return fmt.Errorf("the silent members %v remain", w.memberIDs)
	}
	return nil
}

func (w *epochGroupWorkload) findMissingOwner() error {
	if w.group == nil || len(w.group.Members) != len(w.members) || w.group.Epoch != w.group.TargetEpoch || !w.group.IsReconciled() {
		return fmt.Errorf("the group has not converged: %+v", w.group)
	}
	for _, topic := range w.simulation.operator.listTopics() {
		subscribers := slices.DeleteFunc(slices.Clone(w.members), func(m *epochMember) bool {
			return m.subscription.Pattern == "" && !slices.Contains(m.subscription.Topics, topic.Name)
		})
		for index := range topic.Groups {
			if err := w.checkOwner(ownedPartition{topic.ID, int32(index)}, subscribers); err != nil {
				return fmt.Errorf("partition %d of topic %s %w", index, topic.Name, err)
			}
		}
	}
	return nil
}

func (w *epochGroupWorkload) checkOwner(p ownedPartition, subscribers []*epochMember) error {
	owners := slices.DeleteFunc(slices.Clone(w.members), func(m *epochMember) bool { return !slices.Contains(m.owned, p) })
	if len(owners) != min(len(subscribers), 1) || len(owners) == 1 && !slices.Contains(subscribers, owners[0]) {
		return fmt.Errorf("has %d owners and %d subscribers", len(owners), len(subscribers))
	}
	for _, m := range subscribers {
		if w.assignor == "" && len(m.owned) < len(owners[0].owned)-1 {
			return fmt.Errorf("has an owner with %d partitions, and a subscriber with %d", len(owners[0].owned), len(m.owned))
		}
	}
	return nil
}
