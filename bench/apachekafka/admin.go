package apachekafka

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// clientRetryInterval is also the longest time for which the client caches metadata.
const clientRetryInterval = 50 * time.Millisecond

// AdminConfig describes an Admin.
type AdminConfig struct {
	// Brokers has the client address of every broker.
	Brokers []string
	// Credentials is nil for a cluster that uses plaintext.
	Credentials *auth.Credentials
	// ThrottleBytesPerSecond limits what each broker sends and receives for reassignments. 0 is unlimited.
	ThrottleBytesPerSecond uint64
	// MaxMoveCount limits the partitions that are reassigned together. 0 is unlimited.
	MaxMoveCount uint16
}

// Admin does the work of Kafka's command-line tools without starting a JVM. Its methods
// retry every error until their context ends.
type Admin struct {
	config AdminConfig
	client *kadm.Client
}

// NewAdmin does not connect yet. The caller must call Close.
func NewAdmin(config AdminConfig) (*Admin, error) {
	client, err := kadm.NewOptClient(append(config.Credentials.ListKafkaOptions(),
		kgo.SeedBrokers(config.Brokers...), kgo.MetadataMinAge(clientRetryInterval),
		kgo.RetryBackoffFn(func(int) time.Duration { return clientRetryInterval }))...)
	if err != nil {
		return nil, fmt.Errorf("create a client for brokers %q: %w", config.Brokers, err)
	}
	return &Admin{config: config, client: client}, nil
}

// Close closes the connections.
func (a *Admin) Close() { a.client.Close() }

// WaitForBrokers waits until every broker is live.
func (a *Admin) WaitForBrokers(ctx context.Context) error {
	return a.waitForMetadata(ctx, func(kadm.Metadata) error { return nil })
}

// DrainBrokers reassigns every replica of brokerIDs.
func (a *Admin) DrainBrokers(ctx context.Context, brokerIDs ...int32) error {
	current, err := a.readPlacement(ctx)
	if err != nil {
		return err
	}
	moves, err := current.planDrain(brokerIDs...)
	if err != nil {
		return err
	}
	return a.applyMoves(ctx, moves)
}

// BalanceCluster refills the empty brokers, waits until every replica is in sync, and elects the preferred leaders.
func (a *Admin) BalanceCluster(ctx context.Context) error {
	current, err := a.readPlacement(ctx)
	if err != nil {
		return err
	}
	if err := a.applyMoves(ctx, current.planRefill()); err != nil {
		return err
	}
	return a.waitForMetadata(ctx, func(metadata kadm.Metadata) (err error) {
		var elections kadm.TopicsSet
		metadata.Topics.EachPartition(func(partition kadm.PartitionDetail) {
			if len(partition.ISR) < len(partition.Replicas) {
				err = fmt.Errorf("in-sync replicas of partition %d of topic %q: expected %v, actual %v", partition.Partition, partition.Topic, partition.Replicas, partition.ISR)
			} else if slices.Index(partition.Replicas, partition.Leader) != 0 {
				elections.Add(partition.Topic, partition.Partition)
			}
		})
		if err != nil || len(elections) == 0 {
			return err
		}
		_, err = a.client.ElectLeaders(ctx, kadm.ElectPreferredReplica, elections)
		return cmp.Or(err, fmt.Errorf("partitions %v lack their preferred leader", elections.Sorted()))
	})
}

// readPlacement first waits until every broker is live.
func (a *Admin) readPlacement(ctx context.Context) (current *placement, err error) {
	err = a.waitForMetadata(ctx, func(metadata kadm.Metadata) error {
		var assignments []assignment
		for _, topic := range metadata.Topics.Sorted() {
			for _, partition := range topic.Partitions.Sorted() {
				assignments = append(assignments, assignment{partition.Topic, partition.Partition, partition.Replicas})
			}
		}
		current = newPlacement(assignments, metadata.Brokers.NodeIDs())
		return nil
	})
	return current, err
}

// waitForMetadata polls until the metadata lists every broker and check accepts it.
func (a *Admin) waitForMetadata(ctx context.Context, check func(kadm.Metadata) error) error {
	return poll.WaitUntil(ctx, func() error {
		metadata, err := a.client.Metadata(ctx)
		if err = cmp.Or(err, metadata.Topics.Error()); err != nil {
			return err
		}
		if expected, actual := len(a.config.Brokers), len(metadata.Brokers); actual != expected {
			return fmt.Errorf("live brokers: expected %d, actual %d", expected, actual)
		}
		return check(metadata)
	})
}

func (a *Admin) applyMoves(ctx context.Context, moves []reassignment) error {
	for batch := range slices.Chunk(moves, cmp.Or(int(a.config.MaxMoveCount), math.MaxInt32)) {
		if err := poll.WaitUntil(ctx, func() error { return a.startMoves(ctx, batch) }); err != nil {
			return fmt.Errorf("start %d reassignments: %w", len(batch), err)
		}
		if err := a.waitForMetadata(ctx, func(metadata kadm.Metadata) error { return checkMoves(metadata, batch) }); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) startMoves(ctx context.Context, moves []reassignment) error {
	if err := a.throttleMoves(ctx, moves); err != nil {
		return err
	}
	var request kadm.AlterPartitionAssignmentsReq
	for _, move := range moves {
		request.Assign(move.topic, move.partition, move.targetReplicas)
	}
	responses, err := a.client.AlterPartitionAssignments(ctx, request)
	return cmp.Or(err, responses.Error())
}

// checkMoves returns nil if all moves are complete. Until then a partition lists its old and its new replicas.
func checkMoves(metadata kadm.Metadata, moves []reassignment) error {
	for _, move := range moves {
		if actual := metadata.Topics[move.topic].Partitions[move.partition].Replicas; !slices.Equal(actual, move.targetReplicas) {
			return fmt.Errorf("replicas of partition %d of topic %q: expected %v, actual %v", move.partition, move.topic, move.targetReplicas, actual)
		}
	}
	return nil
}
