package faulttest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const copySampleInterval = 20 * time.Millisecond

// copyCounter requires that each partition keeps its number of full copies. A replica is a full
// copy if it has the records that all replicas of the partition had when the counter started.
type copyCounter struct {
	client *admin.Client
	nodes  []*node
	// expected is indexed by partition.
	expected map[int32]fullCopies
	// failedNodeIDs has the nodes whose voters count as full copies, because no planned change lost them.
	failedNodeIDs sync.Map
	// stop ends the sampling and returns the first violation.
	stop func() error
}

type fullCopies struct {
	highWatermark int64
	replicaCount  int
}

// startCopyCounter requires a cluster without open moves.
func startCopyCounter(ctx context.Context, client *admin.Client, nodes []*node) (*copyCounter, error) {
	c := &copyCounter{client: client, nodes: nodes}
	replicas, err := c.fetchReplicas(ctx)
	if err != nil {
		return nil, err
	}
	c.setExpectation(replicas)
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() { result <- c.checkSamples(ctx) }()
	c.stop = func() error {
		cancel()
		return <-result
	}
	return c, nil
}

func (c *copyCounter) setExpectation(replicas []admin.Replica) {
	c.expected = map[int32]fullCopies{}
	for _, replica := range replicas {
		expected, exists := c.expected[replica.Partition]
		if !exists || replica.HighWatermark < expected.highWatermark {
			expected.highWatermark = replica.HighWatermark
		}
		expected.replicaCount++
		c.expected[replica.Partition] = expected
	}
}

// exemptNode must precede a fault of target.
func (c *copyCounter) exemptNode(ctx context.Context, target *node) error {
	local, err := c.client.GetLocalReplicas(ctx, target.AdminAddress)
	c.failedNodeIDs.Store(local.NodeID, true)
	return err
}

func (c *copyCounter) checkSamples(ctx context.Context) error {
	err := errors.New("no sample of the replicas was complete")
	for wakeup.Sleep(ctx, copySampleInterval) {
		// One pass can visit the target of a move before the copy, and its source after the deletion.
		first, firstErr := c.fetchReplicas(ctx)
		second, secondErr := c.fetchReplicas(ctx)
		if firstErr != nil || secondErr != nil {
			continue // a process is starting or exiting
		}
		if err = c.checkReplicas(append(first, second...)); err != nil {
			break
		}
	}
	return err
}

// fetchReplicas returns the replicas of topicName on the running nodes.
func (c *copyCounter) fetchReplicas(ctx context.Context) (replicas []admin.Replica, err error) {
	for _, node := range c.nodes {
		if !node.IsRunning() {
			continue
		}
		local, err := c.client.GetLocalReplicas(ctx, node.AdminAddress)
		if err != nil {
			return nil, err
		}
		replicas = append(replicas, local.Replicas...)
	}
	return slices.DeleteFunc(replicas, func(replica admin.Replica) bool { return replica.Topic != topicName }), nil
}

func (c *copyCounter) checkReplicas(replicas []admin.Replica) error {
	for partition, expected := range c.expected {
		isCopy := map[identity.ReplicaID]bool{}
		for _, replica := range replicas {
			if replica.Partition != partition || replica.HighWatermark < expected.highWatermark {
				continue
			}
			isCopy[replica.ReplicaID] = true
			for _, member := range replica.Members {
				if _, hasFailed := c.failedNodeIDs.Load(member.NodeID); hasFailed && member.IsVoter {
					isCopy[member.ReplicaID] = true
				}
			}
		}
		if len(isCopy) < expected.replicaCount {
			return fmt.Errorf("%s/%d up to offset %d: expected %d full copies, actual the replicas %v",
				topicName, partition, expected.highWatermark, expected.replicaCount, slices.Sorted(maps.Keys(isCopy)))
		}
	}
	return nil
}
