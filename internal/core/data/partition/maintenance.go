package partition

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// Retention by bytes may keep 25% or 1 MiB too much. It deletes whole segments, so
	// they get half of that, and the rest is left for appends between two steps.
	minSegmentBytes           = 512 << 10
	segmentsPerRetentionBytes = 8
	// MaxSegmentBytes bounds the active segment's index, which every checkpoint stores.
	MaxSegmentBytes = 64 << 20
	// SegmentsPerRetentionTime makes a record outlive its retention time by at most 25%.
	SegmentsPerRetentionTime = 4
)

// Policy holds the settings of a topic that its partitions enforce.
type Policy struct {
	// RetentionTime is how long a record is kept after its append. Record timestamps
	// have no effect on it. 0 is unlimited.
	RetentionTime time.Duration
	// RetentionBytes is the size of the latest batches beyond which older ones are
	// deleted. 0 is unlimited.
	RetentionBytes int64
	// SegmentMillis, unless it is 0, limits the age at which a segment rolls under a RetentionTime.
	SegmentMillis int64
	// IsDeleting makes the partition seal itself.
	IsDeleting bool
	// ReplicatesLateCommits means that all replicas apply maintenance.LateCommitMillis, as
	// they do from cluster version 3.
	ReplicatesLateCommits bool
}

func (p Policy) getSegmentBytes() int64 {
	if p.RetentionBytes <= 0 {
		return MaxSegmentBytes
	}
	return min(max(p.RetentionBytes/segmentsPerRetentionBytes, minSegmentBytes), MaxSegmentBytes)
}

func (p Policy) getRollAge() time.Duration {
	rollAge := p.RetentionTime / SegmentsPerRetentionTime
	if p.SegmentMillis > 0 && p.SegmentMillis < rollAge.Milliseconds() {
		return time.Duration(p.SegmentMillis) * time.Millisecond
	}
	return rollAge
}

// chooseRollAgeFraction returns a value from 0.75 to 1 that differs between replicas.
// Partitions that were created together would otherwise all roll, sync and unlink in the same second.
func chooseRollAgeFraction(directory string) float64 {
	return 1 - 0.25*float64(xxhash.Sum64String(directory))/math.MaxUint64
}

// maintenance is the body of a planned command. Zero fields change nothing. Each
// field stays safe if appends commit between planning and applying.
type maintenance struct {
	SegmentBytes int64 `cbor:"1,keyasint,omitempty"`
	StartOffset  int64 `cbor:"2,keyasint,omitempty"`
	RollsSegment bool  `cbor:"3,keyasint,omitempty"`
	Seals        bool  `cbor:"4,keyasint,omitempty"`
	// LateCommitMillis raises the append time of the segment that starts at LateCommitOffset.
	LateCommitOffset int64 `cbor:"5,keyasint,omitempty"`
	LateCommitMillis int64 `cbor:"6,keyasint,omitempty"`
}

// PlanCommand implements statemachine.Machine.
func (m *Machine) PlanCommand(now time.Time) []byte {
	if m.attributes.isSealed {
		return nil
	}
	step := m.planMaintenance(m.getPolicy(), now)
	// A leader has applied the command that deleted these files, unless a disaster recovery has lost it.
	if m.HasUnappliedDeletion() {
		step.StartOffset = m.log.GetDiscardedOffset()
	}
	// An empty step still advances replicated time.
	if step == (maintenance{}) && (now.IsZero() || !m.needsTime(now.UnixMilli())) {
		return nil
	}
	return encodeCommand(commandMaintain, now, codec.Marshal(step))
}

// ObserveLeadership implements statemachine.Retainer. Only a disaster recovery can lose a deletion, which thus covers
// no batch of the current generation. The leader that has appended such a batch had all retained ones, and can repair them.
func (m *Machine) ObserveLeadership(term uint64) {
	generation := raft.Term(term).GetGeneration()
	if generation > 0 && m.lastAppendGeneration == generation && m.HasUnappliedDeletion() {
		m.CancelUnappliedDeletion()
	}
	m.log.RetainBatchesFromEpoch(generation.GetFirstTerm().GetLeaderEpoch())
}

// HasUnappliedDeletion implements statemachine.Retainer.
func (m *Machine) HasUnappliedDeletion() bool {
	offset := m.log.GetDiscardedOffset()
	return offset > 0 && offset > m.GetOffsets().Start && !m.attributes.isSealed
}

// CancelUnappliedDeletion implements statemachine.Retainer.
func (m *Machine) CancelUnappliedDeletion() { m.log.CancelDiscard() }

// CancelStoredDeletion implements statemachine.Retainer.
func (m *Machine) CancelStoredDeletion() { m.log.CancelStoredDiscard() }

func (m *Machine) planMaintenance(policy Policy, now time.Time) maintenance {
	if policy.IsDeleting {
		return maintenance{Seals: true}
	}
	var step maintenance
	// The size has no effect on a nearly empty partition, which thus needs no command.
	segmentBytes := policy.getSegmentBytes()
	if segmentBytes < m.attributes.segmentBytes || (segmentBytes > m.attributes.segmentBytes && m.log.GetRetainedBytes() >= minSegmentBytes/2) {
		step.SegmentBytes = segmentBytes
	}
	if policy.RetentionTime > 0 && !now.IsZero() {
		rollAge := time.Duration(m.rollAgeFraction * float64(policy.getRollAge()))
		step.RollsSegment = m.log.HasActiveAppendBefore(now.Add(-rollAge).UnixMilli())
		if late := m.commits.lateCommits; len(late) > 0 && policy.ReplicatesLateCommits {
			step.LateCommitOffset, step.LateCommitMillis = late[0].BaseOffset, late[0].LastAppendMillis
		}
	}
	return step
}

// PlanDeletion implements statemachine.Retainer.
func (m *Machine) PlanDeletion(now time.Time) (command []byte, isPolicyUnchanged func() bool) {
	policy := m.getPolicy()
	if m.attributes.isSealed || policy.IsDeleting {
		return nil, nil
	}
	var step maintenance
	if policy.RetentionBytes > 0 {
		step.StartOffset = m.log.FindOffsetBySize(policy.RetentionBytes, policy.getSegmentBytes())
	}
	if policy.RetentionTime > 0 && !now.IsZero() {
		step.StartOffset = max(step.StartOffset, m.findOffsetByAge(now.Add(-policy.RetentionTime).UnixMilli()))
	}
	if step.StartOffset <= m.GetOffsets().Start {
		return nil, nil
	}
	return encodeCommand(commandMaintain, now, codec.Marshal(step)), func() bool { return m.getPolicy() == policy }
}

func (m *Machine) applyMaintenance(step maintenance) {
	if step.SegmentBytes > 0 {
		m.attributes.segmentBytes = step.SegmentBytes
	}
	m.log.TrimBefore(step.StartOffset)
	if step.LateCommitMillis != 0 {
		m.log.RaiseAppendTime(segment.AppendTime{BaseOffset: step.LateCommitOffset, LastAppendMillis: step.LateCommitMillis})
		m.dropObsoleteLateCommits()
	}
	if step.RollsSegment {
		m.log.Roll()
	}
	m.attributes.isSealed = step.Seals
	m.isSealed.Store(step.Seals)
}
