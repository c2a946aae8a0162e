package metadata

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// ErrTooFewNodes marks a node whose replicas would have no other node to move to.
var ErrTooFewNodes = errcode.New("too_few_nodes", "too few nodes")

// CheckNodeCountWithout returns an error that wraps ErrTooFewNodes if node is needed to
// give each replica of some partition an active node of its own. downCount other active nodes do not count.
func (v *View) CheckNodeCountWithout(node Node, downCount int) error {
	otherCount := v.activeNodeCount - downCount
	if node.State == NodeActive {
		otherCount--
	} else if v.CountReplicas(node.ID) == 0 {
		return nil
	}
	var largest Topic
	for topic := range v.Topics() {
		if !topic.IsInternal() && !topic.IsDeleting && topic.GetMinReplicaCount() > largest.GetMinReplicaCount() {
			largest = topic
		}
	}
	if missingCount := largest.GetMinReplicaCount() - otherCount; missingCount > 0 {
		err := fmt.Errorf("%w: topic %q has %d replicas, so the cluster needs %s", ErrTooFewNodes,
			largest.Name, largest.Settings.ReplicaCount, english.Plural(missingCount, "more active node", ""))
		if downCount > 0 {
			return fmt.Errorf("%w while %s down", err, english.Plural(downCount, "node is", "nodes are"))
		}
		return err
	}
	return nil
}
