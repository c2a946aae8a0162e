package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// target is one partition that a request names.
type target struct {
	topic          topicKey
	partitionIndex int32
	batch          []byte // to append, or nil
	// needsMinQuorum marks a batch with acks=all, to which min.insync.replicas applies.
	needsMinQuorum bool

	// resolveTargets sets the remaining fields. groupID is 0 for an unknown partition.
	groupID    identity.GroupID
	topicEpoch metadata.TopicEpoch
	// initialLeaderEpoch is below the epochs of the topic, and above those of its deleted predecessors.
	initialLeaderEpoch int32
	skippedTermCount   uint32 // of the view's identity.History
	maxBatchBytes      int
	cleanupPolicy      metadata.CleanupPolicy
	records            metadata.RecordSettings
	errorCode          int16
	// denial is the message of TOPIC_AUTHORIZATION_FAILED, and otherwise nil.
	denial *string
}

// resolveTargets finds the group of each target that current may access, or the reason to refuse it. Another
// refusal that follows from the view is final only if the view is current.
// Otherwise it becomes NOT_LEADER_OR_FOLLOWER, which every client retries. It returns the view that it used.
func (c *connection) resolveTargets(caller *eventloop.Coroutine, current *call, targets []target) *metadata.View {
	view := c.server.config.Cluster.GetView()
	areAccepted, hasDenial := lookUpTargets(view, &current.authorizer, targets)
	if hasDenial {
		c.confirmRules(caller, current)
		view = c.server.config.Cluster.GetView()
		areAccepted, _ = lookUpTargets(view, &current.authorizer, targets)
	}
	if !areAccepted {
		var synced *metadata.View
		var isCurrent bool
		caller.Offload(func() { synced, isCurrent = c.server.views.syncView(c.closeContext) })
		view = synced
		lookUpTargets(view, &current.authorizer, targets)
		for index := range targets {
			if t := &targets[index]; t.errorCode != 0 && t.denial == nil && !isCurrent {
				t.errorCode = kerr.NotLeaderForPartition.Code
			}
		}
	}
	refuseDuplicateTargets(targets)
	return view
}

// lookUpTargets resolves targets in view and reports whether it accepts all that are not denied.
func lookUpTargets(view *metadata.View, authorizer *authorizer, targets []target) (areAllAccepted, hasDenial bool) {
	var topic metadata.Topic
	var denied refusal
	isTopicServed, areAllAccepted := false, true
	for index := range targets {
		t := &targets[index]
		if index == 0 || t.topic != targets[index-1].topic {
			if topic, isTopicServed = t.topic.findServedTopic(view); isTopicServed {
				denied = authorizer.authorize(topic.Name)
			} else {
				denied = authorizer.authorizeTopic(view, t.topic)
			}
		}
		if t.denial = denied.message; denied.code != 0 {
			t.groupID, t.errorCode, hasDenial = 0, denied.code, true
			continue
		}
		if isTopicServed {
			t.groupID, t.errorCode = t.lookUpPartition(view, &topic)
			t.topicEpoch, t.maxBatchBytes, t.records = topic.Epoch, topic.Settings.MaxBatchBytes, topic.Settings.Records
			t.skippedTermCount = view.History.SkippedTermCount
			t.initialLeaderEpoch, t.cleanupPolicy = topic.InitialTerm.GetLeaderEpoch(), topic.Settings.Compaction.Policy
		} else {
			t.groupID, t.errorCode = 0, t.topic.getUnknownCode()
		}
		areAllAccepted = areAllAccepted && t.errorCode == 0
	}
	return areAllAccepted, hasDenial
}

func (t *target) lookUpPartition(view *metadata.View, topic *metadata.Topic) (groupID identity.GroupID, errorCode int16) {
	if t.partitionIndex < 0 || int(t.partitionIndex) >= len(topic.Groups) {
		return 0, kerr.UnknownTopicOrPartition.Code
	}
	groupID = topic.Groups[t.partitionIndex]
	switch {
	case view.HasCreatingGroups() && !isGroupUsable(view, groupID):
		return groupID, kerr.NotLeaderForPartition.Code
	case len(t.batch) > topic.Settings.MaxBatchBytes:
		return groupID, kerr.MessageTooLarge.Code
	case t.needsMinQuorum && !hasQuorumSize(view, groupID, topic.Settings.MinQuorumSize):
		return groupID, kerr.NotEnoughReplicas.Code
	default:
		return groupID, 0
	}
}

func isGroupUsable(view *metadata.View, groupID identity.GroupID) bool {
	group, ok := view.GetGroup(groupID)
	return ok && !group.IsCreating
}

// hasQuorumSize is false for the topic's own minimum only after a disaster recovery, until the replicas are restored.
func hasQuorumSize(view *metadata.View, groupID identity.GroupID, minSize int) bool {
	if minSize <= 1 {
		return true
	}
	group, _ := view.GetGroup(groupID)
	return group.GetQuorumSize() >= minSize
}

// refuseDuplicateTargets refuses every occurrence of a repeated partition, because a
// client could not tell their results apart.
func refuseDuplicateTargets(targets []target) {
	groupIDs := make([]identity.GroupID, 0, 64) // on the stack for most requests
	for index := range targets {
		groupIDs = append(groupIDs, targets[index].groupID)
	}
	slices.Sort(groupIDs)
	hasDuplicate := false
	for index := 1; index < len(groupIDs) && !hasDuplicate; index++ {
		hasDuplicate = groupIDs[index] == groupIDs[index-1]
	}
	if !hasDuplicate {
		return
	}
	for index := range targets {
		t := &targets[index]
		firstIndex, _ := slices.BinarySearch(groupIDs, t.groupID)
		if t.groupID != 0 && firstIndex+1 < len(groupIDs) && groupIDs[firstIndex+1] == t.groupID {
			t.errorCode = kerr.InvalidRequest.Code
		}
	}
}
