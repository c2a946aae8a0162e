//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	metadataMinAge = 20 * time.Millisecond
	// The first elections of more than maxPromptPartitionCount partitions can have other winners than the
	// preferred leaders, which take over within leaderSettlingTime.
	maxPromptPartitionCount = 1000
	leaderSettlingTime      = 3 * time.Second
)

// topic exists for one run on one cluster.
type topic struct {
	name        string
	client      *kgo.Client
	credentials *auth.Credentials
	// partitionsByLeader is keyed by the leader's address.
	partitionsByLeader map[string][]int32
}

// createTopic returns once every partition answers reads. The caller must call delete.
func createTopic(ctx context.Context, cluster *devcluster.Cluster, partitionCount int) (*topic, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client, err := kgo.NewClient(append(cluster.Credentials.ListKafkaOptions(),
		kgo.SeedBrokers(cluster.ListKafkaAddresses()...), kgo.MetadataMinAge(metadataMinAge), kgo.DisableClientMetrics())...)
	if err != nil {
		return nil, err
	}
	t := &topic{name: "node-" + rand.Text()[:6], client: client, credentials: cluster.Credentials}
	if _, err = kadm.NewClient(client).CreateTopic(ctx, int32(partitionCount), int16(len(cluster.Nodes)), nil, t.name); err == nil {
		err = poll.WaitUntil(ctx, func() error { return t.findLeaders(ctx) })
	}
	if err == nil && partitionCount > maxPromptPartitionCount && wakeup.Sleep(ctx, leaderSettlingTime) {
		err = poll.WaitUntil(ctx, func() error { return t.findLeaders(ctx) })
	}
	if err != nil {
		client.Close()
		return nil, fmt.Errorf("create topic %q: %w", t.name, err)
	}
	return t, nil
}

func (t *topic) findLeaders(ctx context.Context) error {
	offsets, err := kadm.NewClient(t.client).ListEndOffsets(ctx, t.name)
	if err = cmp.Or(err, offsets.Error()); err != nil {
		return err
	}
	response, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &t.name}}}).RequestWith(ctx, t.client)
	if err != nil {
		return err
	}
	addresses := map[int32]string{}
	for _, broker := range response.Brokers {
		addresses[broker.NodeID] = net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))
	}
	t.partitionsByLeader = map[string][]int32{}
	for _, partition := range response.Topics[0].Partitions {
		address, exists := addresses[partition.Leader]
		if !exists {
			return fmt.Errorf("partition %d has no leader", partition.Partition)
		}
		t.partitionsByLeader[address] = append(t.partitionsByLeader[address], partition.Partition)
	}
	return kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

func (t *topic) createProducerID(ctx context.Context) (producerID int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = poll.WaitUntil(ctx, func() error {
		response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(ctx, t.client)
		if err != nil {
			return err
		}
		producerID = response.ProducerID
		return kerr.ErrorForCode(response.ErrorCode)
	})
	return producerID, err
}

func (t *topic) delete(ctx context.Context) error {
	defer t.client.Close()
	_, err := kadm.NewClient(t.client).DeleteTopic(ctx, t.name)
	return err
}
