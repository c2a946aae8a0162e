package coordinator

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// As in Kafka, a group with members loses the offsets of the topics to which none subscribes. They expire
// offsetRetention after the first scan that finds them so, unless a commit or a subscription intervenes.

// unsubscribedOffset is an element of group.Unsubscribed.
type unsubscribedOffset struct {
	PartitionID identity.GroupID `cbor:"1,keyasint"`
	SinceMillis int64            `cbor:"2,keyasint"`
}

// subscriptionScan lists all offsets of a generation that no member subscribes to. It needs version.UnsubscribedOffsets.
type subscriptionScan struct {
	Group        string             `cbor:"1,keyasint"`
	Generation   int32              `cbor:"2,keyasint"`
	PartitionIDs []identity.GroupID `cbor:"3,keyasint,omitempty"`
}

// hasSettledSubscriptions reports whether the subscriptions stay for the rest of the generation.
func (g *group) hasSettledSubscriptions() bool {
	return g.State == StateStable || g.hasConsumers() && g.Consumers.Epoch == g.Consumers.TargetEpoch
}

// scanSubscriptions returns false if the scan would change nothing, or the subscriptions are unknown.
func (g *group) scanSubscriptions(view *metadata.View, unixMillis int64) (scan subscriptionScan, hasEffect bool) {
	if !g.hasSettledSubscriptions() || g.ProtocolType != ConsumerProtocolType || len(g.Offsets) == 0 {
		return scan, false
	}
	isSubscribed := map[string]bool{}
	for index := range g.Consumers.CountMembers() {
		for _, name := range g.Consumers.ListTopicNames(&g.Consumers.Members[index]) {
			isSubscribed[name] = true
		}
	}
	for index := range g.Members {
		var reader protocolReader
		if !reader.visitTopics(g.Members[index].getMetadata(g.Protocol), func(topic []byte) { isSubscribed[string(topic)] = true }) {
			return scan, false
		}
	}
	scan = subscriptionScan{Group: g.Name, Generation: g.Generation}
	for _, offset := range g.Offsets {
		partition, _ := view.GetGroup(offset.PartitionID)
		if topic, exists := view.GetTopicByID(partition.TopicID); exists && !isSubscribed[topic.Name] {
			scan.PartitionIDs = append(scan.PartitionIDs, offset.PartitionID)
		}
	}
	return scan, !slices.EqualFunc(scan.PartitionIDs, g.Unsubscribed, func(partitionID identity.GroupID, marked unsubscribedOffset) bool {
		return partitionID == marked.PartitionID && !marked.isExpired(unixMillis)
	})
}

func (o unsubscribedOffset) isExpired(unixMillis int64) bool {
	return unixMillis-o.SinceMillis >= offsetRetention.Milliseconds()
}

func (g *group) applyScan(scan *subscriptionScan, unixMillis int64) {
	var marks []unsubscribedOffset
	var expiredIDs []identity.GroupID
	for _, partitionID := range scan.PartitionIDs {
		mark := unsubscribedOffset{PartitionID: partitionID, SinceMillis: unixMillis}
		if index, isMarked := slices.BinarySearchFunc(g.Unsubscribed, mark, compareMarks); isMarked {
			mark = g.Unsubscribed[index]
		}
		isPending := slices.ContainsFunc(g.Pending, func(pending pendingOffset) bool { return pending.Offset.PartitionID == partitionID })
		if _, exists := SearchOffsets(g.Offsets, partitionID); exists && mark.isExpired(unixMillis) && !isPending {
			expiredIDs = append(expiredIDs, partitionID)
		} else if exists {
			marks = append(marks, mark)
		}
	}
	g.Unsubscribed = marks
	g.removeOffsets(newPartitionFilter(expiredIDs))
}

func compareMarks(a, b unsubscribedOffset) int { return cmp.Compare(a.PartitionID, b.PartitionID) }

// dropMarks follows a commit or the removal of offsets.
func (g *group) dropMarks(isDropped func(Offset) bool) {
	isMarkDropped := func(mark unsubscribedOffset) bool { return isDropped(Offset{PartitionID: mark.PartitionID}) }
	if slices.ContainsFunc(g.Unsubscribed, isMarkDropped) {
		g.Unsubscribed = slices.DeleteFunc(slices.Clone(g.Unsubscribed), isMarkDropped)
	}
}
