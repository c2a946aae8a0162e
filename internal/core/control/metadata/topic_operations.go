package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// CreateTopic adds a topic and one creating group per partition.
type CreateTopic struct {
	// ID is the requester's random token. A retry with the same ID succeeds.
	ID   identity.Token `cbor:"1,keyasint"`
	Name string         `cbor:"2,keyasint"`
	// Settings are complete: see View.ApplyDefaults.
	Settings TopicSettings `cbor:"3,keyasint"`
	// Placements lists the nodes of each partition, preferred leader first.
	Placements [][]identity.NodeID `cbor:"4,keyasint"`
	// HasDefaultReplicaCount means that the requester chose none. It has no effect without version.GrowingTopics.
	HasDefaultReplicaCount bool `cbor:"100,keyasint,omitempty"`
	// Assignments is empty, or repeats Placements.
	Assignments []Assignment `cbor:"101,keyasint,omitempty"`
}

func (o *CreateTopic) apply(t *transaction) error {
	existing, exists := t.GetTopicByID(o.ID)
	if exists && existing.Name == o.Name {
		return nil
	}
	if exists || o.ID == (identity.Token{}) {
		return fmt.Errorf("%w: topic ID %x is zero or in use", errcode.ErrInvalidArgument, o.ID)
	}
	if err := t.ValidateNewTopic(o.Name, len(o.Placements), o.Settings); err != nil {
		return err
	}
	if err := t.ValidateAssignments(Topic{}, o.Assignments, len(o.Placements), o.Settings.ReplicaCount); err != nil {
		return err
	}
	if err := t.checkUnchanged("table", "topics", t.previous.TopicDeletionVersion); err != nil {
		return err
	}
	topic := Topic{Name: o.Name, ID: o.ID, Settings: o.Settings}
	if o.HasDefaultReplicaCount && o.Settings.ReplicaCount < DefaultReplicaCount && t.Supports(version.GrowingTopics) {
		topic.InitialReplicaCount = o.Settings.ReplicaCount
	}
	return t.writeTopicWithPartitions(topic, o.Placements, o.Assignments)
}

// writeTopicWithPartitions writes topic with a further creating group for each placement.
func (t *transaction) writeTopicWithPartitions(topic Topic, placements [][]identity.NodeID, assignments []Assignment) error {
	for index, nodeIDs := range placements {
		if err := t.checkPlacement(nodeIDs, topic.Settings.ReplicaCount); err != nil {
			return fmt.Errorf("create partition %d of topic %q: %w", len(topic.Groups)+index, topic.Name, err)
		}
	}
	if len(topic.Groups) == 0 {
		topic.Epoch, topic.InitialTerm = t.advanceTopicEpoch(1), t.getInitialTerm()
	}
	topic.Groups = slices.Grow(slices.Clip(topic.Groups), len(placements)) // a published slice is immutable
	for _, nodeIDs := range placements {
		topic.Groups = append(topic.Groups, t.createGroup(statemachine.KindPartition, topic.ID, int32(len(topic.Groups)), nodeIDs))
	}
	t.writeTopic(topic)
	t.writeAssignments(topic.ID, assignments)
	return nil
}

const (
	// sealedTermMargin covers the elections between the report of a seal and the retirement of its group.
	sealedTermMargin = 4
	// maxSealedTerm leaves half of the leader epochs of generation 0 for the elections of a new group.
	maxSealedTerm = 1 << 21
)

func (v *View) getInitialTerm() raft.Term {
	if v.LastSealedTerm == 0 {
		return 0
	}
	return v.LastSealedTerm + sealedTermMargin
}

// AlterTopic changes the properties whose fields are not nil, all or none.
type AlterTopic struct {
	ID             identity.Token `cbor:"1,keyasint"`
	ReplicaCount   *int           `cbor:"2,keyasint"`
	RetentionTime  *time.Duration `cbor:"3,keyasint"`
	RetentionBytes *int64         `cbor:"4,keyasint"`
	MaxBatchBytes  *int           `cbor:"5,keyasint"`
	// PartitionCount is the new total, so a retry adds nothing. It cannot decrease.
	PartitionCount *int `cbor:"6,keyasint,omitempty"`
	// Placements lists the nodes of each added partition. The controller sets it.
	Placements    [][]identity.NodeID `cbor:"7,keyasint,omitempty"`
	MinQuorumSize *int                `cbor:"20,keyasint,omitempty"`
	SegmentMillis *int64              `cbor:"21,keyasint,omitempty"`
	Remote        RemoteChange        `cbor:"60,keyasint,omitzero"`
	Compaction    CompactionChange    `cbor:"70,keyasint,omitzero"`
	SegmentBytes  *int64              `cbor:"71,keyasint,omitempty"`
	Assignments   []Assignment        `cbor:"101,keyasint,omitempty"`
	LeaderZone    *string             `cbor:"108,keyasint,omitempty"`
	Records       RecordChange        `cbor:"120,keyasint,omitzero"`
}

// MergeSettings returns current with the changes of o.
func (o *AlterTopic) MergeSettings(current TopicSettings) TopicSettings {
	return TopicSettings{
		ReplicaCount:   dereferenceOr(o.ReplicaCount, current.ReplicaCount),
		RetentionTime:  dereferenceOr(o.RetentionTime, current.RetentionTime),
		RetentionBytes: dereferenceOr(o.RetentionBytes, current.RetentionBytes),
		MaxBatchBytes:  dereferenceOr(o.MaxBatchBytes, current.MaxBatchBytes),
		MinQuorumSize:  dereferenceOr(o.MinQuorumSize, current.MinQuorumSize),
		SegmentMillis:  dereferenceOr(o.SegmentMillis, current.SegmentMillis),
		Remote:         o.Remote.MergeInto(current.Remote),
		Compaction:     o.Compaction.MergeInto(current.Compaction),
		SegmentBytes:   dereferenceOr(o.SegmentBytes, current.SegmentBytes),
		LeaderZone:     dereferenceOr(o.LeaderZone, current.LeaderZone),
		Records:        o.Records.MergeInto(current.Records),
	}
}

// ValidateAlteration returns the settings that result from alteration in v and the number
// of partitions that it adds, or the reason to refuse it. It ignores Placements.
func (v *View) ValidateAlteration(alteration *AlterTopic) (settings TopicSettings, addedCount int, err error) {
	topic, exists := v.GetTopicByID(alteration.ID)
	if !exists || topic.IsDeleting {
		return TopicSettings{}, 0, fmt.Errorf("alter topic ID %x: %w", alteration.ID, ErrTopicNotFound)
	}
	settings = alteration.MergeSettings(topic.Settings)
	partitionCount := dereferenceOr(alteration.PartitionCount, len(topic.Groups))
	return settings, partitionCount - len(topic.Groups), cmp.Or(
		ValidateTopicName(topic.Name),
		v.validatePartitionCount(partitionCount, len(topic.Groups)),
		v.validateSettings(settings, topic.Settings.ReplicaCount),
		v.validateRemoteSettings(settings, topic.Settings.Remote),
		v.ValidateLeaderZone(settings.LeaderZone, topic.Settings.LeaderZone),
		v.validateMinQuorumSize(topic, settings.MinQuorumSize),
		v.ValidateAssignments(topic, alteration.Assignments, partitionCount, settings.ReplicaCount))
}

func (o *AlterTopic) apply(t *transaction) error {
	settings, addedCount, err := t.ValidateAlteration(o)
	topic, _ := t.GetTopicByID(o.ID)
	fixesReplicaCount := o.ReplicaCount != nil && topic.FollowsNodeCount()
	if err != nil || settings == topic.Settings && addedCount == 0 && !fixesReplicaCount && t.HasAssignments(topic, o.Assignments) {
		return err
	}
	if err := t.checkTopicUnchanged(o.ID); err != nil {
		return err
	}
	if len(o.Placements) != addedCount {
		return fmt.Errorf("alter topic %q: expected %d placements, actual %d: %w", topic.Name, addedCount, len(o.Placements), ErrStale)
	}
	if topic.Settings = settings; fixesReplicaCount {
		topic.InitialReplicaCount = 0
	}
	return t.writeTopicWithPartitions(topic, o.Placements, o.Assignments)
}

func dereferenceOr[T any](pointer *T, fallback T) T {
	if pointer == nil {
		return fallback
	}
	return *pointer
}

// DeleteTopic marks a topic as deleting. Its creating groups have served no client
// and are retired at once. Each other group is retired when it reports that it is
// sealed, and the topic and its name go with the last group. An absent topic counts
// as deleted.
type DeleteTopic struct {
	ID identity.Token `cbor:"1,keyasint"`
	// TimeMillis is the cluster time, or 0. The controller sets it.
	TimeMillis int64 `cbor:"120,keyasint,omitempty"`
}

func (o *DeleteTopic) apply(t *transaction) error {
	topic, exists := t.GetTopicByID(o.ID)
	if !exists || topic.IsDeleting {
		return nil
	}
	if err := ValidateTopicName(topic.Name); err != nil {
		return err
	}
	topic.IsDeleting = true
	t.recordDeletedName(topic.Name, o.TimeMillis)
	t.writeTopic(topic)
	for _, groupID := range topic.Groups {
		if group, _ := t.GetGroup(groupID); group.IsCreating {
			t.deleteGroup(group)
		}
	}
	return nil
}
