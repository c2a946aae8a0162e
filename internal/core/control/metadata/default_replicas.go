package metadata

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A topic that is created without a replica count on fewer than DefaultReplicaCount nodes follows the
// number of nodes. That ends when it reaches DefaultReplicaCount, or when an operator sets a count.

// FollowsNodeCount reports whether placement sets the replica count of t.
func (t Topic) FollowsNodeCount() bool { return t.InitialReplicaCount != 0 && !t.IsDeleting }

// GetMinReplicaCount returns the number of active nodes that t needs. A second node thus does not
// keep the first from leaving, as in the replacement of the only machine.
func (t Topic) GetMinReplicaCount() int {
	if t.FollowsNodeCount() && t.Settings.MinQuorumSize <= 1 {
		return t.InitialReplicaCount
	}
	return t.Settings.ReplicaCount
}

// ResizeTopic sets the replica count of a topic that follows the number of nodes. It needs version.GrowingTopics.
type ResizeTopic struct {
	ID           identity.Token `cbor:"1,keyasint"`
	ReplicaCount int            `cbor:"2,keyasint"`
}

func (o *ResizeTopic) apply(t *transaction) error {
	topic, _ := t.GetTopicByID(o.ID)
	if !topic.FollowsNodeCount() || o.ReplicaCount < topic.GetMinReplicaCount() || o.ReplicaCount > min(DefaultReplicaCount, t.activeNodeCount) {
		return fmt.Errorf("resize topic ID %x to %d replicas with %d active nodes: %w", o.ID, o.ReplicaCount, t.activeNodeCount, ErrStale)
	}
	if err := t.checkTopicUnchanged(o.ID); err != nil {
		return err
	}
	if topic.Settings.ReplicaCount = o.ReplicaCount; o.ReplicaCount == DefaultReplicaCount {
		topic.InitialReplicaCount = 0
	}
	t.writeTopic(topic)
	return nil
}
