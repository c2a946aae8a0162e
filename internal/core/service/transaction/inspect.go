package transaction

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

// The methods of this file are linearizable reads, on any node.

// ErrNotFound marks an unknown transactional ID.
var ErrNotFound = errcode.New("transactional_id_not_found", "transactional ID not found")

var producersMethod = forward.LeaderMethod[producersRequest, []partition.ProducerDescription]{
	Name: "transaction.producers", IsRepeatable: func(*producersRequest) bool { return true },
}

type producersRequest struct {
	IsOpenOnly bool `cbor:"1,keyasint,omitempty"`
}

func hasNoIDs(err error) bool {
	return errors.Is(err, ErrUnsupported) || errors.Is(err, registry.ErrUnknownProducer)
}

// DescribeID returns the row of a transactional ID, or an error that wraps ErrNotFound.
func (s *Service) DescribeID(id string, done func(*registry.Row, error)) {
	s.findShard(id, func(shardID identity.GroupID, err error) {
		switch {
		case hasNoIDs(err):
			done(nil, fmt.Errorf("%w: %q", ErrNotFound, id))
		case err != nil:
			done(nil, err)
		default:
			s.callShard(shardID, request{ID: id, Describe: &struct{}{}}, func(result response, err error) {
				done(cmp.Or(result.Rows...), err)
			})
		}
	})
}

// ListIDs returns the rows that match filter, by ascending ID and without their participants.
func (s *Service) ListIDs(filter Filter, done func([]*registry.Row, error)) {
	s.awaitShards(func(view *metadata.View, err error) {
		if hasNoIDs(err) {
			done(nil, nil)
			return
		}
		if err != nil {
			done(nil, err)
			return
		}
		s.callShards(coordinator.ListShards(view), request{List: &filter}, func(results []response, err error) {
			var rows []*registry.Row
			for _, result := range results {
				rows = append(rows, result.Rows...)
			}
			slices.SortFunc(rows, func(a, b *registry.Row) int { return cmp.Compare(a.ID, b.ID) })
			done(rows, err)
		})
	})
}

// DescribeProducers returns the idempotent producers of a partition, or only those with an open transaction.
func (s *Service) DescribeProducers(partitionID identity.GroupID, isOpenOnly bool, done func([]partition.ProducerDescription, error)) {
	producersMethod.Call(s.config.Router, partitionID, producersRequest{IsOpenOnly: isOpenOnly}, callTimeout, done)
}

func (s *Service) serveProducers(partitionID identity.GroupID, received *producersRequest, respond func([]partition.ProducerDescription, error)) {
	reads := []replica.Read{{GroupID: partitionID}}
	s.config.Host.ConfirmReads(reads, quorumTimeout, func() {
		if machine, isPartition := reads[0].Machine.(*partition.Machine); isPartition && reads[0].Err == nil {
			respond(machine.DescribeProducers(received.IsOpenOnly), nil)
			return
		}
		respond(nil, cmp.Or(reads[0].Err, fmt.Errorf("%w: group %d is no partition", errcode.ErrInvalidArgument, partitionID)))
	})
}

// NamePartitions returns the sorted partitions of row that view has. It is safe for concurrent use.
func NamePartitions(view *metadata.View, row *registry.Row) (named []coordinator.TopicPartition) {
	for _, partitionID := range row.PartitionIDs {
		group, _ := view.GetGroup(partitionID)
		if topic, exists := view.GetTopicByID(group.TopicID); exists && !topic.IsDeleting {
			named = append(named, coordinator.TopicPartition{Topic: topic.Name, Partition: group.Partition})
		}
	}
	slices.SortFunc(named, coordinator.TopicPartition.Compare)
	return named
}
