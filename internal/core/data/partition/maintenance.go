package partition

import (
	"cmp"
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
	// maxSmallSegmentCount is the number of segments from which a partition's size overrides Policy.SegmentBytes.
	maxSmallSegmentCount = 4096
	// maxAgeRolledCount is the number of segments that wait for compaction at which Policy.SegmentMillis rolls no further one.
	maxAgeRolledCount = 256
	// DefaultCompactedRollTime is the age at which a segment of a compacted topic rolls without Policy.SegmentMillis.
	DefaultCompactedRollTime = 7 * 24 * time.Hour
)

// Policy holds the settings of a topic that its partitions enforce.
type Policy struct {
	// RetentionTime is how long a record is kept after its append. Record timestamps
	// have no effect on it. 0 is unlimited.
	RetentionTime time.Duration
	// RetentionBytes is the size of the latest batches beyond which older ones are
	// deleted. 0 is unlimited.
	RetentionBytes int64
	// SegmentMillis, unless it is 0, limits the age at which a segment rolls under a RetentionTime or IsCompacted.
	SegmentMillis int64
	// SegmentBytes, unless it is 0, limits the size at which a segment rolls.
	SegmentBytes int64
	// IsCompacted makes segments roll by age, because compaction skips the active one.
	IsCompacted bool
	// MaxCompactionLagMillis, unless it is 0, limits that age too.
	MaxCompactionLagMillis int64
	// IsDeleting makes the partition seal itself.
	IsDeleting bool
	// ReplicatesLateCommits means that all replicas apply maintenance.LateCommitMillis, as
	// they do from cluster version 3.
	ReplicatesLateCommits bool
	// DemotesProducers means that all replicas support version.IdleProducers.
	DemotesProducers bool
}

// ChooseSegmentBytes returns the size at which a segment should roll under policy.
func (m *Machine) ChooseSegmentBytes(policy Policy) int64 {
	sizeBytes := int64(MaxSegmentBytes)
	if policy.RetentionBytes > 0 {
		sizeBytes = min(sizeBytes, max(policy.RetentionBytes/segmentsPerRetentionBytes, minSegmentBytes))
	}
	if limit := policy.SegmentBytes; limit > 0 {
		for limit < sizeBytes && limit*maxSmallSegmentCount < m.log.GetRetainedBytes() {
			limit *= 2
		}
		sizeBytes = min(sizeBytes, limit)
	}
	return sizeBytes
}

func (p Policy) getRollAge() time.Duration {
	rollAge := p.RetentionTime / SegmentsPerRetentionTime
	if !p.IsCompacted && p.SegmentMillis > 0 && p.SegmentMillis < rollAge.Milliseconds() {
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
	policy := m.getPolicy()
	step := m.planMaintenance(policy, now)
	// A leader has applied the command that deleted these files, unless a disaster recovery has lost it.
	if m.HasUnappliedDeletion() {
		step.StartOffset = m.log.GetDiscardedOffset()
	}
	// An empty step still advances replicated time.
	if step == (maintenance{}) && (now.IsZero() || !m.needsTime(now.UnixMilli())) {
		if policy.DemotesProducers {
			return m.planDemotion(now)
		}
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
	segmentBytes := m.ChooseSegmentBytes(policy)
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
	step.RollsSegment = step.RollsSegment || policy.IsCompacted && !now.IsZero() && m.isDueForCompaction(policy, now)
	return step
}

// isDueForCompaction reports whether the active segment is old enough to roll under policy.IsCompacted.
func (m *Machine) isDueForCompaction(policy Policy, now time.Time) bool {
	hasAge := func(ageMillis int64) bool {
		ageMillis = min(ageMillis, now.UnixMilli())
		return m.log.HasActiveAppendBefore(now.UnixMilli() - int64(m.rollAgeFraction*float64(ageMillis)))
	}
	if policy.MaxCompactionLagMillis > 0 && hasAge(policy.MaxCompactionLagMillis) {
		return true
	}
	if !hasAge(cmp.Or(policy.SegmentMillis, DefaultCompactedRollTime.Milliseconds())) {
		return false
	}
	dirtyCount := 0
	for range m.log.ListSegments(m.cleaning.CleanedOffset) {
		dirtyCount++
	}
	return dirtyCount <= maxAgeRolledCount
}

// PlanDeletion implements statemachine.Retainer.
func (m *Machine) PlanDeletion(now time.Time) (command []byte, isPolicyUnchanged func() bool) {
	policy := m.getPolicy()
	if m.attributes.isSealed || policy.IsDeleting {
		return nil, nil
	}
	var step maintenance
	if policy.RetentionBytes > 0 {
		step.StartOffset = m.log.FindOffsetBySize(policy.RetentionBytes, m.ChooseSegmentBytes(policy))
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
