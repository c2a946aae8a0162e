package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/admin"
	"github.com/churnlog/churnlog/internal/devcluster"
)

// testbed is a running cluster to which drivers can connect.
type testbed struct {
	config  Config
	cluster *devcluster.Cluster
	admin   *admin.Client
	drivers sync.WaitGroup
}

// startTestbed starts a cluster. The caller must call close.
func startTestbed(ctx context.Context, config Config) (*testbed, error) {
	cluster, err := devcluster.New(devcluster.Config{
		BinaryPath: config.BinaryPath, Directory: config.OutputDirectory, NodeCount: config.NodeCount, ServeArguments: config.ServeArguments,
	})
	if err != nil {
		return nil, err
	}
	t := &testbed{config: config, cluster: cluster, admin: admin.NewClient(admin.ClientConfig{Addresses: cluster.ListAdminAddresses()})}
	if err := cluster.Start(ctx); err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

// close waits for the drivers, whose contexts must have ended, and kills the nodes.
func (t *testbed) close() error {
	t.drivers.Wait()
	t.admin.Close()
	return t.cluster.Close()
}

func (t *testbed) createTopic(ctx context.Context, name string) error {
	_, err := t.admin.CreateTopic(ctx, admin.CreateTopicRequest{Name: name, PartitionCount: t.config.PartitionCount})
	return err
}

func (t *testbed) newDriverCommand(ctx context.Context, client Client, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, client.command[0], slices.Concat(client.command[1:], arguments)...)
	command.Dir = t.config.DriverDirectory
	command.Env = append(command.Environ(), "BROKERS="+strings.Join(t.cluster.ListKafkaAddresses(), ","), "TOPIC="+client.Name)
	return command
}

// readLog reads a whole topic, and checks that offsets are dense and values intact.
func (t *testbed) readLog(ctx context.Context, topic string) (topicLog, error) {
	reader, err := kgo.NewClient(kgo.SeedBrokers(t.cluster.ListKafkaAddresses()...), kgo.ConsumeTopics(topic))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	endOffsets, err := kadm.NewClient(reader).ListEndOffsets(ctx, topic)
	if err := errors.Join(err, endOffsets.Error()); err != nil {
		return nil, fmt.Errorf("list the end offsets: %w", err)
	}
	log := make(topicLog, t.config.PartitionCount)
	for partition, end := range endOffsets[topic] {
		for int64(len(log[partition])) < end.Offset {
			fetches := reader.PollFetches(ctx)
			if err := fetches.Err(); err != nil {
				return nil, fmt.Errorf("read the log: %w", err)
			}
			for record := range fetches.RecordsAll() {
				key, err := strconv.Atoi(string(record.Key))
				if err != nil || string(record.Value) != formatValue(key) || record.Offset != int64(len(log[record.Partition])) {
					return nil, fmt.Errorf("record %d of partition %d has offset %d, key %q and value %q",
						len(log[record.Partition]), record.Partition, record.Offset, record.Key, record.Value)
				}
				log[record.Partition] = append(log[record.Partition], key)
			}
		}
	}
	return log, nil
}
