package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

const maxReassignedCount = 10

func (r *run) newReassigner() *prober {
	p := r.newProber(r.testbed.endpoint, false)
	p.expectedErrors = []error{kerr.InvalidReplicaAssignment, kerr.InvalidReplicationFactor, kerr.NoReassignmentInProgress}
	return p
}

// disturbAssignments reassigns, cancels and elects without regard to the outcomes, beside the round's churn.
func (i *injection) disturbAssignments() error {
	p := i.newReassigner()
	defer p.close()
	ctx, cancel := context.WithTimeout(i.ctx, i.chooseDuration())
	defer cancel()
	for i.isFinalized.Load() && sleepRandomly(ctx, 300*time.Millisecond) {
		partition := choosePartition(chooseOne(topics).name)
		replicas, err := i.chooseReplicas(p, partition.Topic, partition.Index)
		if err == nil && p.reassignPartition(partition.Topic, partition.Index, replicas, chooseTimeout()) == nil && i.random.IntN(3) == 0 {
			_ = p.reassignPartition(partition.Topic, partition.Index, nil, chooseTimeout())
		}
		_, _ = sendAttempt(p, &kmsg.ElectLeadersRequest{TimeoutMillis: 100, Topics: []kmsg.ElectLeadersRequestTopic{{Topic: partition.Topic, Partitions: []int32{partition.Index}}}},
			chooseTimeout(), func(r *kmsg.ElectLeadersResponse) int16 { return r.ErrorCode })
	}
	return nil
}

// reassignTopic precedes each reassignment with an abandoned one. Unless a fault may have ended them, the later ones must hold.
func (i *injection) reassignTopic() error {
	if !i.isFinalized.Load() {
		return nil
	}
	p, topicName, expected := i.newReassigner(), topics[i.random.IntN(len(topics))].name, map[int32][]int32{}
	defer p.close()
	ctx, cancel := context.WithTimeout(i.ctx, operationTimeout)
	defer cancel()
	for index := range min(getPartitionCount(topicName), maxReassignedCount) {
		for _, timeout := range []time.Duration{time.Duration(i.random.Int64N(int64(3 * time.Millisecond))), attemptTimeout} {
			err := poll.WaitUntil(ctx, func() (err error) {
				if expected[index], err = i.chooseReplicas(p, topicName, index); err != nil {
					return err
				}
				if err := p.reassignPartition(topicName, index, expected[index], timeout); timeout == attemptTimeout {
					return err
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return poll.WaitUntil(ctx, func() error {
		listed, listErr := sendAttempt(p, &kmsg.ListPartitionReassignmentsRequest{TimeoutMillis: 1000}, attemptTimeout, func(r *kmsg.ListPartitionReassignmentsResponse) int16 { return r.ErrorCode })
		metadata, err := p.getMetadata(topicName)
		if err := errors.Join(listErr, err); err != nil {
			return err
		}
		if len(listed.Topics) > 0 {
			return fmt.Errorf("the reassignments %+v have not ended", listed.Topics)
		}
		for _, actual := range metadata.Topics[0].Partitions {
			if replicas := expected[actual.Partition]; i.isPlanned && replicas != nil && (!slices.Equal(actual.Replicas, replicas) || actual.Leader != replicas[0]) {
				return fmt.Errorf("%s/%d has the replicas %v and the leader %d, expected %v", topicName, actual.Partition, actual.Replicas, actual.Leader, replicas)
			}
		}
		return nil
	})
}

func (p *prober) getMetadata(topicName string) (*kmsg.MetadataResponse, error) {
	request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topicName}}}
	return sendAttempt(p, request, attemptTimeout, func(r *kmsg.MetadataResponse) int16 { return r.Topics[0].ErrorCode })
}

// chooseReplicas returns as many random brokers as the partition has. The node may refuse them, as for their zones.
func (i *injection) chooseReplicas(p *prober, topicName string, partitionIndex int32) (brokerIDs []int32, err error) {
	metadata, err := p.getMetadata(topicName)
	if err != nil {
		return nil, err
	}
	for _, index := range i.random.Perm(len(metadata.Brokers)) {
		brokerIDs = append(brokerIDs, metadata.Brokers[index].NodeID)
	}
	return brokerIDs[:min(len(brokerIDs), len(metadata.Topics[0].Partitions[partitionIndex].Replicas))], nil
}

// reassignPartition cancels with nil replicas.
func (p *prober) reassignPartition(topicName string, partitionIndex int32, replicas []int32, timeout time.Duration) error {
	request := &kmsg.AlterPartitionAssignmentsRequest{TimeoutMillis: 5000, Topics: []kmsg.AlterPartitionAssignmentsRequestTopic{{
		Topic: topicName, Partitions: []kmsg.AlterPartitionAssignmentsRequestTopicPartition{{Partition: partitionIndex, Replicas: replicas}},
	}}}
	_, err := sendAttempt(p, request, timeout, func(r *kmsg.AlterPartitionAssignmentsResponse) int16 {
		if r.ErrorCode != 0 {
			return r.ErrorCode
		}
		return r.Topics[0].Partitions[0].ErrorCode
	})
	p.run.addCount(fmt.Sprintf("reassignment %s (cancel=%t)", getOutcome(err, p.expectedErrors...), replicas == nil), 1)
	return err
}
