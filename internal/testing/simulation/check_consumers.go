package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// checkConsumers is the guarantee that the committed offset of a consumer group is a durable,
// linearizable register that only the current generation writes, that an abandoned commit undoes
// no later one, and that a generation has one assignment, whichever nodes lead its shard.
const checkConsumers = "consumers"

var (
	countOffsetCommit  = newCounter("checked.offset_commit")
	countOffsetFetch   = newCounter("checked.linearizable_offset_fetch")
	countAssignment    = newCounter("checked.consumer_assignment")
	countFencedCommit  = newCounter("path.offset_commit_fenced")
	countUnknownCommit = newCounter("path.offset_commit_outcome_unknown")
)

// consumerGroup is what the clients of a consumer group have sent, and what its shard has committed.
type consumerGroup struct {
	name string
	// commits has the request for offset i at index i-1.
	commits []*offsetCommit
	// storedOffsets has each version of the committed offset. 0 means none.
	storedOffsets []int64
	description   coordinator.Response
	owners        map[assignedPartition]string
	hasFinalFetch bool
}

type offsetCommit struct {
	sender coordinator.Sender
	index  raft.Index // 0 unless it has taken effect
	// isRefused means that the consumer was told that the commit has no effect.
	isRefused bool
	// successorOffset is the first offset that was sent after the consumer stopped waiting, or 0 until then.
	successorOffset int64
}

func (c *offsetCommit) isAbandoned() bool { return c.successorOffset != 0 }

type assignedPartition struct{ generation, partition int32 }

func newConsumerGroup(name string) *consumerGroup {
	return &consumerGroup{name: name, storedOffsets: []int64{0}, owners: map[assignedPartition]string{}}
}

func getFetchedOffset(response coordinator.Response) int64 {
	if len(response.Offsets) == 0 {
		return 0
	}
	return response.Offsets[0].Offset
}

func (g *consumerGroup) isCurrentMember(sender coordinator.Sender) bool {
	return sender.Generation == g.description.Group.Generation &&
		slices.ContainsFunc(g.description.Members, func(member coordinator.MemberDescription) bool { return member.ID == sender.MemberID })
}

// checkShardCommand runs after the reference of a shard has applied the entry at index.
func (s *simulation) checkShardCommand(h *history, index raft.Index) {
	reference := h.reference.(*coordinator.Machine)
	for _, g := range s.consumerGroups {
		if coordinator.FindShard(s.view, g.name) != h.groupID {
			continue
		}
		// An absent group has the zero response.
		fetched, _ := reference.Read(&coordinator.Request{Group: g.name, FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}})
		if offset := getFetchedOffset(fetched); offset != g.storedOffsets[len(g.storedOffsets)-1] {
			g.checkStoredOffset(offset, index)
		}
		g.description, _ = reference.Read(&coordinator.Request{Group: g.name, Describe: &coordinator.Describe{}})
	}
}

func (g *consumerGroup) checkStoredOffset(offset int64, index raft.Index) {
	if offset == 0 || g.commits[offset-1].index != 0 || g.commits[offset-1].isRefused {
		reportViolation(checkConsumers, "index %d gives %s offset %d, which it had before or whose commit was refused", index, g.name, offset)
	}
	commit := g.commits[offset-1]
	if isSimple := commit.sender.Generation == coordinator.NoGeneration && len(g.description.Members) == 0; !isSimple && !g.isCurrentMember(commit.sender) {
		reportViolation(checkConsumers, "index %d accepts a commit of %+v in %+v", index, commit.sender, g.description.Group)
	}
	if newestOffset := slices.Max(g.storedOffsets); commit.isAbandoned() && newestOffset >= commit.successorOffset {
		reportViolation(checkConsumers, "index %d gives %s offset %d, whose commit was abandoned before that of offset %d", index, g.name, offset, newestOffset)
	}
	commit.index, g.storedOffsets = index, append(g.storedOffsets, offset)
}

func (s *simulation) checkCommitOutcome(g *consumerGroup, commit *offsetCommit, err error) {
	switch {
	case errors.Is(err, errcode.ErrUnknownOutcome):
		s.addCount(countUnknownCommit)
	case (err == nil) != (commit.index != 0):
		reportViolation(checkConsumers, "a commit of %s took effect at index %d, and was answered with error %v", g.name, commit.index, err)
	case err == nil:
		s.addCount(countOffsetCommit)
		s.checkEntryIsDurable(s.histories[coordinator.FindShard(s.view, g.name)], commit.index)
	default:
		commit.isRefused = true
		if !errcode.IsRetryable(err) {
			s.addCount(countFencedCommit)
		}
	}
}

// checkOffsetFetch requires a version of the offset from minVersion on, the current one when the fetch began.
func (s *simulation) checkOffsetFetch(g *consumerGroup, response coordinator.Response, err error, minVersion int) {
	if err != nil {
		checkRefusal(err)
		return
	}
	s.addCount(countOffsetFetch)
	if expected, actual := g.storedOffsets[minVersion:], getFetchedOffset(response); !slices.Contains(expected, actual) {
		reportViolation(checkConsumers, "stale offset of %s: expected one of %v, actual %d", g.name, expected, actual)
	}
}

// checkMemberRefusal requires that no member of the current generation is told otherwise, which would cause a rebalance.
func (g *consumerGroup) checkMemberRefusal(sender coordinator.Sender, err error) {
	switch {
	case err == nil, errors.Is(err, coordinator.ErrRebalanceInProgress):
	case !errors.Is(err, coordinator.ErrUnknownMember) && !errors.Is(err, coordinator.ErrIllegalGeneration):
		checkRefusal(err)
	case g.isCurrentMember(sender):
		reportViolation(checkConsumers, "member %+v of %+v was refused: %v", sender, g.description.Group, err)
	}
}

func (s *simulation) checkAssignment(g *consumerGroup, sender coordinator.Sender, assignment []byte) {
	s.addCount(countAssignment)
	partitions, _ := coordinator.ParseAssignment(assignment) // the consumers send only valid ones
	for _, partition := range partitions {
		key := assignedPartition{sender.Generation, partition.Partition}
		if owner, isOwned := g.owners[key]; isOwned && owner != sender.MemberID {
			reportViolation(checkConsumers, "%s has assigned %+v to members %s and %s", g.name, key, owner, sender.MemberID)
		}
		g.owners[key] = sender.MemberID
	}
}

// findActiveConsumerGroup returns an error until all sessions have expired and all offsets were fetched.
func (s *simulation) findActiveConsumerGroup() error {
	for _, g := range s.consumerGroups {
		if coordinator.ListShards(s.view) != nil && (len(g.description.Members) > 0 || !g.hasFinalFetch) {
			return fmt.Errorf("%s still has members or has served no fetch: %+v", g.name, g.description.Group)
		}
	}
	return nil
}
