package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// maxConcurrentResets bounds the consumer groups, and the members of each, that a reset changes at once.
	maxConcurrentResets = 16
	// maxResetSteps bounds the inspections of one group that keeps rebalancing, or committing beyond the end.
	maxResetSteps = 16
	noLeaderEpoch = -1
)

// offsetReset is one call of ResetOffsets. It uses only the requests of clients, so a shard of
// any release can serve it.
type offsetReset struct {
	*Service
	ends       map[identity.GroupID]partitionEnd
	topicNames map[string]bool
}

// partitionEnd is the state of a partition that refuses appends.
type partitionEnd struct {
	group                  metadata.Group
	startOffset, endOffset int64
	leaderEpoch            int32
}

// ResetOffsets lowers each committed offset in partitionIDs to the end of its partition, or the start of its
// metadata.UncommittedTail, and evicts the members that may have read beyond it. It calls done with the partitions
// for which it has finished. Each of partitionIDs, which is not empty, must satisfy metadata.View.NeedsOffsetReset.
func (s *Service) ResetOffsets(partitionIDs []identity.GroupID, done func([]identity.GroupID, error)) {
	reads := make([]forward.Read, len(partitionIDs))
	for index, partitionID := range partitionIDs {
		reads[index].GroupID = partitionID
	}
	s.config.Router.Read(reads, func() {
		view := s.config.Agent.GetView()
		r := &offsetReset{Service: s, ends: map[identity.GroupID]partitionEnd{}, topicNames: map[string]bool{}}
		for _, read := range reads {
			partition, _ := view.GetGroup(read.GroupID)
			if term := read.Leader.Term; read.Err == nil && term.GetGeneration() == partition.Origin.Generation {
				topic, _ := view.GetTopicByID(partition.TopicID)
				r.topicNames[topic.Name] = true
				r.ends[read.GroupID] = partitionEnd{group: partition, startOffset: read.Offsets.Start, endOffset: read.Offsets.End, leaderEpoch: term.GetLeaderEpoch()}
			}
		}
		if len(r.ends) == 0 {
			done(nil, fmt.Errorf("read the end offsets of %d partitions: %w", len(reads), cmp.Or(reads[0].Err, error(errcode.ErrUnavailable))))
			return
		}
		runBounded(ListShards(view), 1, r.resetShard, func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(slices.Sorted(maps.Keys(r.ends)), nil)
		})
	})
}

// checkNegativeOffsets refuses a negative offset in a partition that awaits its reset. kafkajs commits one after
// OFFSET_OUT_OF_RANGE, and would resolve it to a later end offset after its eviction. commit may be nil.
func checkNegativeOffsets(view *metadata.View, commit *CommitOffsets) error {
	if commit == nil {
		return nil
	}
	for _, offset := range commit.Offsets {
		if offset.Offset < 0 && view.NeedsOffsetReset(offset.PartitionID) {
			return fmt.Errorf("commit offset %d before the offset reset of partition group %d: %w", offset.Offset, offset.PartitionID, errcode.ErrUnavailable)
		}
	}
	return nil
}

// runBounded runs task for at most maxCount of elements at once, and starts none after an error.
func runBounded[T any](elements []T, maxCount int, task func(T, func(error)), done func(error)) {
	var firstErr error
	count := min(len(elements), maxCount)
	sched.RunForEach(elements[:count], func(_ int, element T, finish func()) {
		task(element, func(err error) {
			firstErr = cmp.Or(firstErr, err)
			finish()
		})
	}, func() {
		if firstErr != nil || count == len(elements) {
			done(firstErr)
			return
		}
		runBounded(elements[count:], maxCount, task, done)
	})
}

// executeStep calls proceed with the response to request, or else done. A deleted group needs no reset.
func (r *offsetReset) executeStep(request Request, done func(error), proceed func(Response)) {
	r.Execute(request, func(response Response, err error) {
		switch {
		case err == nil:
			proceed(response)
		case errors.Is(err, ErrGroupNotFound), request.Leave != nil && errors.Is(err, ErrUnknownMember):
			done(nil)
		default:
			done(err)
		}
	})
}

// wrapErrors returns a done that prefixes each error with subject.
func wrapErrors(subject string, done func(error)) func(error) {
	return func(err error) {
		if err != nil {
			err = fmt.Errorf("%s: %w", subject, err)
		}
		done(err)
	}
}

func (r *offsetReset) resetShard(shardID identity.GroupID, done func(error)) {
	shard, _ := r.config.Agent.GetView().GetGroup(shardID)
	done = wrapErrors(fmt.Sprintf("%s/%d", metadata.CoordinatorTopicName, shard.Partition), done)
	r.executeStep(Request{List: &List{ShardID: shardID}}, done, func(listed Response) {
		runBounded(listed.Groups, maxConcurrentResets, func(summary Summary, done func(error)) {
			done = wrapErrors(fmt.Sprintf("consumer group %q", summary.Name), done)
			(&groupReset{offsetReset: r, name: summary.Name, done: done}).inspectGroup()
		}, done)
	})
}

// groupReset ends when no offset is beyond its end after an eviction. A member that joins later
// can therefore fetch no such offset, and an earlier one can commit none.
type groupReset struct {
	*offsetReset
	name         string
	stepCount    int
	hasCommitted bool
	// hasCommittedWhileEmpty means that every later member starts before the uncommitted tails, and so may commit
	// an offset within them. A client without membership keeps its position in any case.
	hasCommittedWhileEmpty bool
	// hasEvicted is false from the start, and from each commit, until the next eviction.
	hasEvicted bool
	done       func(error)
}

func (g *groupReset) inspectGroup() {
	if g.stepCount++; g.stepCount > maxResetSteps {
		g.done(fmt.Errorf("its consumers rebalanced or committed beyond the end during %d steps, so stop them: %w", maxResetSteps, errcode.ErrUnavailable))
		return
	}
	// In this order, the offsets include the last commit of a member that leaves in between.
	g.executeStep(Request{Group: g.name, Describe: &Describe{}}, g.done, func(described Response) {
		g.executeStep(Request{Group: g.name, FetchOffsets: &FetchOffsets{IncludesAll: true}}, g.done, func(fetched Response) {
			switch lowered := g.lowerOffsets(fetched.Offsets); {
			case len(lowered) > 0 && (!g.hasCommitted || g.hasEvicted):
				g.confirmReset(func() { g.commitOffsets(described, lowered) })
			case !g.hasEvicted && (g.hasCommitted || g.hasSubscriber(described)):
				g.confirmReset(func() { g.evictMembers(described.Members) })
			default:
				g.done(nil)
			}
		})
	})
}

// lowerOffsets returns the replacements of the offsets that refer to a discarded part of a log. They
// have no leader epoch, because a client rejects a leader whose epoch is below the committed one.
func (g *groupReset) lowerOffsets(offsets []Offset) (lowered []Offset) {
	for _, offset := range offsets {
		end, exists := g.ends[offset.PartitionID]
		maxOffset := end.endOffset
		if !g.hasCommittedWhileEmpty || offset.Offset > end.endOffset {
			maxOffset = max(end.startOffset, end.group.LimitCommittedOffset(end.endOffset, offset.LeaderEpoch))
		}
		if exists && offset.Offset >= 0 && (offset.Offset > maxOffset || offset.LeaderEpoch > end.leaderEpoch) {
			offset.Offset, offset.LeaderEpoch = min(offset.Offset, maxOffset), noLeaderEpoch
			lowered = append(lowered, offset)
		}
	}
	return lowered
}

func (r *offsetReset) hasSubscriber(described Response) bool {
	return described.Group.ProtocolType == ConsumerProtocolType && slices.ContainsFunc(described.Members, func(member MemberDescription) bool {
		topicNames, isValid := ParseSubscription(member.Metadata)
		return !isValid || slices.ContainsFunc(topicNames, func(name string) bool { return r.topicNames[name] })
	})
}

// confirmReset calls proceed only if the partitions still refuse appends. A later controller leader may
// have finished the reset, after which an offset beyond g.ends is valid.
func (g *groupReset) confirmReset(proceed func()) {
	g.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			g.done(err)
			return
		}
		for partitionID := range g.ends {
			if !view.NeedsOffsetReset(partitionID) {
				g.done(fmt.Errorf("a partition needs no offset reset in view version %d: %w", view.Version, metadata.ErrStale))
				return
			}
		}
		proceed()
	})
}

// commitOffsets sends the commit as a member if there is one, because the group accepts no other.
func (g *groupReset) commitOffsets(described Response, offsets []Offset) {
	sender := Sender{Generation: NoGeneration}
	if len(described.Members) > 0 {
		sender = Sender{MemberID: described.Members[0].ID, Generation: cmp.Or(described.Members[0].Epoch, described.Group.Generation)}
	}
	g.Execute(Request{Group: g.name, Sender: sender, CommitOffsets: &CommitOffsets{Offsets: offsets}}, func(_ Response, err error) {
		switch {
		case err == nil:
			g.hasCommitted, g.hasEvicted = true, false
			g.hasCommittedWhileEmpty = len(described.Members) == 0
			g.config.Logger.Warn("lowered committed offsets to the ends of restored or recovered partitions", "group", g.name, "offset_count", len(offsets))
			g.inspectGroup()
		case errors.Is(err, ErrRebalanceInProgress), errors.Is(err, ErrIllegalGeneration), errors.Is(err, ErrUnknownMember), errors.Is(err, consumergroup.ErrStaleEpoch):
			g.evictMembers(described.Members)
		default:
			g.done(err)
		}
	})
}

func (g *groupReset) evictMembers(members []MemberDescription) {
	runBounded(members, maxConcurrentResets, func(member MemberDescription, done func(error)) {
		g.executeStep(Request{Group: g.name, Sender: Sender{MemberID: member.ID}, Leave: &Leave{}}, done, func(Response) { done(nil) })
	}, func(err error) {
		if err != nil {
			g.done(err)
			return
		}
		g.hasEvicted = true
		g.inspectGroup()
	})
}
