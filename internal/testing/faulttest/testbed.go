package faulttest

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// clientEndpoint stands for all Kafka clients in the proxy network. A node's endpoint is its index.
	clientEndpoint = -1
	// anonymousEndpoint stands for a node that probes for another process of its own. No fault affects it.
	anonymousEndpoint = -2
	// deadNodeTimeout is below maxFaultDuration, so that some faults start a repair.
	deadNodeTimeout = 3 * time.Second
	// removalGrace always runs out, because the raw clients never leave a node.
	removalGrace = 500 * time.Millisecond
)

// testbed is a cluster whose nodes advertise only proxies for Kafka and peer traffic.
type testbed struct {
	cluster             *devcluster.Cluster
	nodes               []*node
	network             *proxy.Network
	admin               *admin.Client
	kafkaProxyAddresses []string
	// copies has a second machine for each node, behind the same endpoint.
	copies *devcluster.Cluster
	// minoritySize is the number of voters that every group can lose.
	minoritySize int
}

// newTestbed starts the proxies and no node. The caller must call close.
func newTestbed(config Config, directory string) (*testbed, error) {
	cluster, err := devcluster.New(devcluster.Config{
		BinaryPath: config.BinaryPath, Directory: directory, NodeCount: config.NodeCount,
		ServeArguments: []string{"--dead-node-timeout", deadNodeTimeout.String(), "--removal-grace", removalGrace.String()},
	})
	if err != nil {
		return nil, err
	}
	copies, err := cluster.NewCopies(filepath.Join(directory, "copies"), cluster.Nodes...)
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	t := &testbed{
		cluster: cluster, copies: copies, network: proxy.NewNetwork(), minoritySize: (config.ReplicaCount - 1) / 2,
		admin: admin.NewClient(admin.ClientConfig{Addresses: cluster.ListAdminAddresses()}),
	}
	for _, member := range cluster.Nodes {
		if err := t.addNode(member); err != nil {
			t.close()
			return nil, fmt.Errorf("start the proxies of %s: %w", member.Name, err)
		}
	}
	return t, nil
}

func (t *testbed) addNode(member *devcluster.Node) error {
	endpoint := len(t.nodes)
	copied := t.copies.Nodes[endpoint]
	t.nodes = append(t.nodes, &node{Node: member, copy: copied, endpoint: endpoint, backupDirectory: member.DataDirectory + ".backup"})
	kafkaAddress, err := t.network.AddProxy(endpoint, member.KafkaAddress, func(io.Reader) (int, error) { return clientEndpoint, nil })
	if err != nil {
		return err
	}
	t.kafkaProxyAddresses = append(t.kafkaProxyAddresses, kafkaAddress)
	member.ServeArguments = []string{"--kafka-advertise", kafkaAddress}
	for _, machine := range []*devcluster.Node{member, copied} {
		if machine.PeerProxyAddress, err = t.network.AddProxy(endpoint, machine.PeerAddress, t.identifyPeer); err != nil {
			return err
		}
	}
	return nil
}

// identifyPeer finds the dialer by the admin address in its hello.
func (t *testbed) identifyPeer(input io.Reader) (int, error) {
	adminAddress, err := proxy.ReadAdminAddress(input)
	if err != nil {
		return 0, err
	}
	if adminAddress == "" {
		return anonymousEndpoint, nil
	}
	for endpoint, member := range t.cluster.Nodes {
		if member.AdminAddress == adminAddress || t.copies.Nodes[endpoint].AdminAddress == adminAddress {
			return endpoint, nil
		}
	}
	return 0, fmt.Errorf("no node has the admin address %q", adminAddress)
}

// startCluster starts all nodes and creates the topics.
func (t *testbed) startCluster(ctx context.Context, config Config) (topicID [16]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	if err := t.cluster.Start(ctx); err != nil {
		return topicID, err
	}
	_, err = t.admin.CreateTopic(ctx, admin.CreateTopicRequest{
		Name: expiringTopicName, PartitionCount: expiringPartitionCount,
		TopicSettings: admin.TopicSettings{ReplicaCount: &config.ReplicaCount, RetentionMillis: new(expiringRetentionTime.Milliseconds())},
	})
	if err != nil {
		return topicID, err
	}
	topic, err := t.admin.CreateTopic(ctx, admin.CreateTopicRequest{
		Name: topicName, PartitionCount: config.PartitionCount, TopicSettings: admin.TopicSettings{ReplicaCount: &config.ReplicaCount},
	})
	if err != nil {
		return topicID, err
	}
	if _, err := hex.Decode(topicID[:], []byte(topic.TopicID)); err != nil {
		return topicID, err
	}
	if config.HasRemoteStorage {
		if err := t.enableRemoteStorage(ctx); err != nil {
			return topicID, fmt.Errorf("enable remote storage: %w", err)
		}
	}
	// A new replica is recovering, and would count against the minority of the first disk fault.
	return topicID, t.checkRecovery(ctx)
}

func (t *testbed) close() {
	t.admin.Close()
	_ = errors.Join(t.cluster.Close(), t.copies.Close()) // fails only for a temporary directory of its own
	t.network.Close()
}
