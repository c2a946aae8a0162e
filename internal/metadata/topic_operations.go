package metadata

import (
	"cmp"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/errcode"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/statemachine"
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
	if err := t.checkUnchanged("table", "topics", t.previous.TopicDeletionVersion); err != nil {
		return err
	}
	for partition, nodeIDs := range o.Placements {
		if err := t.checkPlacement(nodeIDs, o.Settings.ReplicaCount); err != nil {
			return fmt.Errorf("create partition %d of topic %q: %w", partition, o.Name, err)
		}
	}
	topic := Topic{Name: o.Name, ID: o.ID, Settings: o.Settings, Groups: make([]identity.GroupID, len(o.Placements))}
	for partition, nodeIDs := range o.Placements {
		topic.Groups[partition] = t.createGroup(statemachine.KindPartition, o.ID, int32(partition), nodeIDs)
	}
	t.writeTopic(topic)
	return nil
}

// AlterTopic changes the settings whose fields are not nil.
type AlterTopic struct {
	ID             identity.Token `cbor:"1,keyasint"`
	ReplicaCount   *int           `cbor:"2,keyasint"`
	RetentionTime  *time.Duration `cbor:"3,keyasint"`
	RetentionBytes *int64         `cbor:"4,keyasint"`
	MaxBatchBytes  *int           `cbor:"5,keyasint"`
}

func (o *AlterTopic) apply(t *transaction) error {
	topic, exists := t.GetTopicByID(o.ID)
	if !exists || topic.IsDeleting {
		return fmt.Errorf("alter topic ID %x: %w", o.ID, ErrTopicNotFound)
	}
	if err := ValidateTopicName(topic.Name); err != nil {
		return err
	}
	settings := TopicSettings{
		ReplicaCount:   dereferenceOr(o.ReplicaCount, topic.Settings.ReplicaCount),
		RetentionTime:  dereferenceOr(o.RetentionTime, topic.Settings.RetentionTime),
		RetentionBytes: dereferenceOr(o.RetentionBytes, topic.Settings.RetentionBytes),
		MaxBatchBytes:  dereferenceOr(o.MaxBatchBytes, topic.Settings.MaxBatchBytes),
	}
	if settings == topic.Settings {
		return nil
	}
	if err := cmp.Or(t.validateSettings(settings, topic.Settings.ReplicaCount), t.checkTopicUnchanged(o.ID)); err != nil {
		return err
	}
	topic.Settings = settings
	t.writeTopic(topic)
	return nil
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
	t.writeTopic(topic)
	for _, groupID := range topic.Groups {
		if group, _ := t.GetGroup(groupID); group.IsCreating {
			t.deleteGroup(group)
		}
	}
	return nil
}
