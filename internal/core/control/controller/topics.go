package controller

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// placerLifetime bounds the age of the loads by which a topic is placed, and the time for which their model takes memory.
const placerLifetime = 3 * time.Second

// NewCreateTopic returns the creation of a topic with the properties of overrides, and otherwise with the cluster's defaults.
func NewCreateTopic(id identity.Token, name string, overrides *metadata.AlterTopic) *CreateTopic {
	creation := &CreateTopic{ID: id, Name: name, Overrides: overrides, IgnoresRemoteDefault: overrides.Remote.IsEnabled != nil}
	creation.PartitionCount, creation.Settings = creation.ResolveProperties(&metadata.View{})
	return creation
}

// ResolveProperties returns what the topic would have in view, before View.ApplyDefaults.
func (r *CreateTopic) ResolveProperties(view *metadata.View) (partitionCount int, settings metadata.TopicSettings) {
	if r.Overrides == nil {
		return r.PartitionCount, r.Settings
	}
	defaults := view.Settings.TopicDefaults
	defaults.PartitionCount = defaults.GetPartitionCount()
	resolved := defaults.ApplyChanges(r.Overrides)
	return resolved.PartitionCount, resolved.Settings
}

func (c *Controller) createTopic(request *CreateTopic, propose proposer, done func(error)) {
	view := c.view
	if topic, exists := view.GetTopicByID(request.ID); exists && topic.Name == request.Name {
		done(nil)
		return
	}
	if err := view.CheckAutoCreation(request.Name, c.config.Clock.Now()); err != nil && request.IsAutomatic {
		done(err)
		return
	}
	partitionCount, chosen := request.ResolveProperties(view)
	settings := view.ApplyDefaults(chosen)
	if view.Settings.RemoteStore.IsDefault && !request.IgnoresRemoteDefault && !settings.Compaction.Policy.Compacts() {
		settings.Remote.IsEnabled = true
	}
	if err := view.ValidateNewTopic(request.Name, partitionCount, settings); err != nil {
		done(err)
		return
	}
	var assignments []metadata.Assignment
	if request.Overrides != nil {
		assignments = request.Overrides.Assignments
	}
	if err := view.ValidateAssignments(metadata.Topic{}, assignments, partitionCount, settings.ReplicaCount); err != nil {
		done(err)
		return
	}
	place := selectPlaceFunc(assignments, 0)
	if !request.ValidateOnly && len(assignments) == 0 {
		place = c.getPlacer().PlaceGroups
	}
	c.placeGroups(place, request.ID, partitionCount, settings.ReplicaCount, func(placements [][]identity.NodeID, err error) {
		if err != nil || request.ValidateOnly {
			done(err)
			return
		}
		creation := &metadata.CreateTopic{
			ID: request.ID, Name: request.Name, Settings: settings, Placements: placements, HasDefaultReplicaCount: chosen.ReplicaCount == 0,
			Assignments: assignments,
		}
		propose(view.NewCommand(metadata.Operation{CreateTopic: creation}), done)
	})
}

func (c *Controller) alterTopic(alteration AlterTopic, propose proposer, done func(error)) {
	view := c.view
	proposeAlteration := func(placements [][]identity.NodeID, err error) {
		if err != nil {
			done(err)
			return
		}
		alteration.Placements = placements
		propose(view.NewCommand(metadata.Operation{AlterTopic: &alteration}), done)
	}
	settings, addedCount, err := view.ValidateAlteration(&alteration)
	if err != nil || addedCount == 0 {
		proposeAlteration(nil, err)
		return
	}
	topic, _ := view.GetTopicByID(alteration.ID)
	c.placeGroups(selectPlaceFunc(alteration.Assignments, len(topic.Groups)), alteration.ID, addedCount, settings.ReplicaCount, proposeAlteration)
}

func (c *Controller) getPlacer() *placement.Placer {
	if c.placer == nil {
		c.placer = &placement.Placer{}
		c.placerExpiry.ScheduleAfter(placerLifetime)
	}
	return c.placer
}

type placeFunc func(input placement.Input, topicID identity.Token, groupCount, replicaCount int) ([][]identity.NodeID, error)

// selectPlaceFunc follows the valid assignments of the partitions from firstNewPartition, if they have any.
func selectPlaceFunc(assignments []metadata.Assignment, firstNewPartition int) placeFunc {
	var placements [][]identity.NodeID
	for _, assignment := range assignments {
		if int(assignment.Partition) >= firstNewPartition {
			placements = append(placements, assignment.Nodes)
		}
	}
	if placements == nil {
		return placement.PlaceGroups
	}
	return func(input placement.Input, _ identity.Token, _, _ int) ([][]identity.NodeID, error) {
		return placements, placement.CheckNewGroups(input, placements)
	}
}

// placeGroups chooses the nodes of new groups off the loop, and calls done on the loop.
func (c *Controller) placeGroups(place placeFunc, topicID identity.Token, groupCount, replicaCount int, done func([][]identity.NodeID, error)) {
	input := c.capturePlacementInput()
	c.config.WorkQueue.Post(func() {
		placements, err := place(input, topicID, groupCount, replicaCount)
		c.config.Loop.Post(func() { done(placements, err) })
	})
}
