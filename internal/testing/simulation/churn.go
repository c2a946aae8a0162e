package simulation

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	maxSurplusMachines = 2
	maxPartitionCount  = 4
	maxReplicaCount    = 5
)

// topicNames is short, so that deleted names return.
var topicNames = []string{"orders", "shipments", "scans"}

var (
	countRebuild          = newCounter("churn.rebuild_under_same_name")
	countRebuildFromImage = newCounter("churn.rebuild_from_unjoined_image")
)

// churnOperations report whether they applied to the current state.
var churnOperations = []struct {
	counter counter
	start   func(*operator) bool
}{
	{newCounter("churn.drain"), (*operator).drainNode},
	{newCounter("churn.undrain"), (*operator).undrainNode},
	{newCounter("churn.remove"), (*operator).removeNode},
	{newCounter("churn.replace_by_name"), (*operator).replaceNode},
	{newCounter("churn.add_new_name"), (*operator).addNode},
	{newCounter("churn.create_topic"), (*operator).createTopic},
	{newCounter("churn.alter_topic"), (*operator).alterTopic},
	{newCounter("churn.toggle_retention"), (*operator).toggleRetention},
	{newCounter("churn.delete_topic"), (*operator).deleteTopic},
	{newCounter("churn.add_partitions"), (*operator).addPartitions},
	{newCounter("churn.trim_partition"), (*operator).trimPartition},
	{newCounter("churn.request_maintenance"), (*operator).toggleMaintenance},
	{newCounter("churn.change_settings"), (*operator).changeSettings},
}

func (o *operator) causeChurn() {
	if o.request != nil || !o.isInjectingFaults {
		return
	}
	if operation := churnOperations[o.scenario.churnWeights.drawIndex(o.random)]; operation.start(o) {
		o.logger.Info(counterNames[operation.counter])
		o.addCount(operation.counter)
	}
}

func (o *operator) chooseNode(states ...metadata.NodeState) (metadata.Node, bool) {
	nodes := slices.DeleteFunc(slices.Collect(o.view.Nodes()), func(node metadata.Node) bool { return !slices.Contains(states, node.State) })
	return chooseOne(o.random, nodes...), len(nodes) > 0
}

func (o *operator) drainNode() bool {
	if node, exists := o.chooseNode(metadata.NodeActive); exists && o.canDeactivate(node) {
		o.request = &controller.Request{DrainNode: &controller.DrainNode{NodeID: node.ID}}
	}
	return o.request != nil
}

func (o *operator) undrainNode() bool {
	if node, exists := o.chooseNode(metadata.NodeDraining); exists {
		o.request = &controller.Request{UndrainNode: &controller.UndrainNode{NodeID: node.ID}}
	}
	return o.request != nil
}

func (o *operator) removeNode() bool {
	if node, exists := o.chooseNode(metadata.NodeActive, metadata.NodeDraining); exists && o.canDeactivate(node) {
		o.request = &controller.Request{RemoveNode: &controller.RemoveNode{NodeID: node.ID}}
	}
	return o.request != nil
}

// replaceNode stops a machine and starts an empty one under its name. The old one
// returns later with its disk intact.
func (o *operator) replaceNode() bool {
	m := chooseOne(o.random, o.machines...)
	if o.isNameShared(m) || !o.canAddMachine() {
		return false
	}
	injectOutage(m, func() {})
	o.addMachine(m.name)
	return true
}

func (o *operator) addNode() bool {
	if !o.canAddMachine() {
		return false
	}
	o.addMachine("")
	return true
}

func (o *operator) canAddMachine() bool {
	return len(o.machines) < o.scenario.nodeCount+maxSurplusMachines
}

func (o *operator) listTopics() []metadata.Topic {
	return slices.DeleteFunc(slices.Collect(o.view.Topics()), func(topic metadata.Topic) bool { return topic.IsInternal() || topic.IsDeleting })
}

func (o *operator) createTopic() bool {
	name := chooseOne(o.random, topicNames...)
	limits := topicLimits{
		minReplicaCount: min(o.scenario.minActiveCount, chooseOne(o.random, 3, maxReplicaCount)),
		allowsRetention: drawBool(o.random, 0.5),
	}
	if topic, exists := o.view.GetTopic(name); exists && !topic.IsDeleting || o.copyPair != nil {
		return false
	}
	topicID := identity.NewToken(o.random)
	o.topicLimits[topicID] = limits
	settings := o.drawSettings(limits)
	if drawBool(o.random, 0.2) { // alterTopic makes it grow
		settings.ReplicaCount = min(settings.ReplicaCount, drawInt(o.random, 1, maxSmallVoterCount))
	}
	o.request = &controller.Request{CreateTopic: &controller.CreateTopic{
		ID: topicID, Name: name, PartitionCount: drawInt(o.random, 1, maxPartitionCount), Settings: settings,
	}}
	return true
}

func (o *operator) drawSettings(limits topicLimits) metadata.TopicSettings {
	settings := metadata.TopicSettings{ReplicaCount: drawInt(o.random, limits.minReplicaCount, min(o.scenario.nodeCount, maxReplicaCount))}
	if limits.allowsRetention {
		settings.RetentionTime = chooseOne(o.random, 0, time.Second, 8*time.Second)
		settings.RetentionBytes = chooseOne[int64](o.random, 0, 16<<10)
	} else {
		settings.RetentionTime = chooseOne(o.random, 0, longRetentionTime)
	}
	return settings
}

func (o *operator) alterTopic() bool {
	if topics := o.listTopics(); len(topics) > 0 {
		topicID := chooseOne(o.random, topics...).ID
		settings := o.drawSettings(o.topicLimits[topicID])
		o.request = &controller.Request{AlterTopic: &controller.AlterTopic{
			ID: topicID, ReplicaCount: &settings.ReplicaCount, RetentionTime: &settings.RetentionTime, RetentionBytes: &settings.RetentionBytes,
		}}
	}
	return o.request != nil
}

// deleteTopic keeps the last topic, so that producers always have a partition.
func (o *operator) deleteTopic() bool {
	if topics := o.listTopics(); len(topics) > 1 {
		o.request = &controller.Request{DeleteTopic: &controller.DeleteTopic{ID: chooseOne(o.random, topics...).ID}}
	}
	return o.request != nil
}
