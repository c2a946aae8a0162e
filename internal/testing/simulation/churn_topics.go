package simulation

import (
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	maxAddedPartitionCount = 2
	// maxTrimExcess is how far beyond the end offset a trim may ask.
	maxTrimExcess = 3
)

// trim is one proposal to delete the records before offset.
type trim struct {
	offset   int64
	proposal replica.Proposal
	// expected comes from the record model, and is nil unless the trim is committed.
	expected  *statemachine.Result
	isRefused bool
}

func (o *operator) addPartitions() bool {
	topic := chooseOne(o.random, o.listTopics()...)
	if count := len(topic.Groups); count > 0 && count <= maxPartitionCount && o.copyPair == nil {
		count += drawInt(o.random, 1, maxAddedPartitionCount)
		o.request = &controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, PartitionCount: &count}}
	}
	return o.request != nil
}

func createsGroups(request controller.Request) bool {
	return request.CreateTopic != nil || request.AlterTopic != nil && request.AlterTopic.PartitionCount != nil
}

func hasRetentionLimit(topic metadata.Topic) bool {
	_, retentionBytes := topic.Settings.GetRetention()
	return retentionBytes > 0 || hasShortRetentionTime(topic)
}

// toggleRetention gives the topic of a producer a short retention time, or removes its limits.
func (o *operator) toggleRetention() bool {
	group, _ := o.view.GetGroup(chooseOne(o.random, o.producers...).groupID)
	topic, _ := o.view.GetTopicByID(group.TopicID)
	if !o.topicLimits[topic.ID].allowsRetention || topic.IsDeleting {
		return false
	}
	retentionTime := time.Second
	if hasRetentionLimit(topic) {
		retentionTime = 0
	}
	o.request = &controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionTime: &retentionTime, RetentionBytes: new(int64(0))}}
	return true
}

// recordRetentionLimits follows each commit of metadata. A limit ends with the commit of its
// removal, whichever view a leader has.
func (s *simulation) recordRetentionLimits() {
	for topic := range s.view.Topics() {
		for _, groupID := range topic.Groups {
			switch h := s.histories[groupID]; {
			case h == nil:
			case hasRetentionLimit(topic):
				h.deletions.SetRetentionLimit()
			default:
				h.deletions.RemoveRetentionLimit(h.records.getEndOffset())
			}
		}
	}
}

// trimPartition makes one attempt, on any topic: a trim needs no retention setting.
func (o *operator) trimPartition() bool {
	groupID := o.choosePartition()
	p := o.chooseServer(groupID)
	if groupID == 0 || p == nil {
		return false
	}
	endOffset := o.histories[groupID].records.getEndOffset()
	t := &trim{offset: chooseOne(o.random, partition.TrimToEnd, o.random.Int64N(endOffset+1), endOffset+o.random.Int64N(maxTrimExcess))}
	t.proposal = replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(t.offset, o.simulator.Now()), IgnoresDiskLimit: true}
	o.trims[xxhash.Sum64(t.proposal.Command)] = t
	p.postTask(func() {
		p.Host.Propose([]*replica.Proposal{&t.proposal}, chooseOne(o.random, requestTimeouts...), t.checkOutcome)
	})
	return true
}

// checkCommittedTrim advances the record model if entry is a trim, and compares the reference with it.
func (o *operator) checkCommittedTrim(h *history, entry raft.Entry, wasSealed bool) {
	t, model := o.trims[xxhash.Sum64(entry.Data)], &h.records
	if t == nil {
		return
	}
	if t.expected != nil || t.isRefused {
		reportViolation(checkOrder, "entry %d of group %d is a trim that was refused or already committed", entry.Index, h.groupID)
	}
	switch t.expected = new(statemachine.Result); {
	case wasSealed:
		t.expected.Err = partition.ErrSealed
	case t.offset > model.getEndOffset():
		t.expected.Err = partition.ErrOffsetOutOfRange
	case t.offset == partition.TrimToEnd:
		model.startOffset = model.getEndOffset()
	default:
		model.startOffset = max(model.startOffset, t.offset)
	}
	if t.expected.Err == nil {
		t.expected.Value = uint64(model.startOffset)
	}
	if actual := h.reference.(*partition.Machine).GetOffsets().Start; actual != model.startOffset {
		reportViolation(checkDurability, "group %d after a trim at offset %d: expected start offset %d, actual %d", h.groupID, t.offset, model.startOffset, actual)
	}
}

// checkOutcome compares what the operator is told with what happened.
func (t *trim) checkOutcome() {
	switch groupID, actual := t.proposal.GroupID, t.proposal.Result; {
	case errors.Is(t.proposal.Err, errcode.ErrUnknownOutcome):
	case t.proposal.Err != nil:
		checkRefusal(t.proposal.Err)
		if t.isRefused = true; t.expected != nil {
			reportViolation(checkOrder, "a committed trim of group %d was reported as refused: %v", groupID, t.proposal.Err)
		}
	case t.expected == nil || actual.Value != t.expected.Value || !errors.Is(actual.Err, t.expected.Err):
		reportViolation(checkOrder, "trim of group %d at offset %d: expected %+v, actual %+v", groupID, t.offset, t.expected, actual)
	}
}
