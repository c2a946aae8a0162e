package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// testbed is a running cluster to which drivers can connect.
type testbed struct {
	config  Config
	cluster *devcluster.Cluster
	admin   *admin.Client
	// login has the role write, if the cluster is secured.
	login   login
	drivers sync.WaitGroup
}

// startTestbed starts a cluster. The caller must call close.
func startTestbed(ctx context.Context, config Config) (t *testbed, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	t = &testbed{config: config}
	clusterConfig := devcluster.Config{
		BinaryPath: config.BinaryPath, Directory: config.OutputDirectory, NodeCount: config.NodeCount, ServeArguments: config.ServeArguments,
	}
	if config.Mechanism != "" {
		t.login = login{mechanism: config.Mechanism, user: account.RoleWrite.String(), password: rand.Text()}
		if clusterConfig.SecretFile, t.login.caFile, err = generateSecretFiles(config.OutputDirectory); err != nil {
			return nil, err
		}
	}
	if t.cluster, err = devcluster.New(clusterConfig); err != nil {
		return nil, err
	}
	for index, node := range t.cluster.Nodes {
		if config.ZoneCount > 0 {
			node.ServeArguments = []string{"--zone", t.getZone(index)}
		}
	}
	t.admin = t.cluster.NewAdminClient()
	if err := t.addPeerProxies(); err != nil {
		return nil, errors.Join(err, t.close())
	}
	if err = t.cluster.Start(ctx); err == nil && config.Mechanism != "" {
		err = t.createUser(ctx, account.RoleWrite)
	}
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *testbed) getZone(index int) string { return fmt.Sprint("zone-", index%t.config.ZoneCount) }

func (t *testbed) addPeerProxies() (err error) {
	if t.config.PeerNetwork == nil {
		return nil
	}
	adminAddresses := t.cluster.ListAdminAddresses()
	identifySource := func(input io.Reader) (int, error) {
		adminAddress, err := proxy.ReadAdminAddress(input)
		return slices.Index(adminAddresses, adminAddress), err
	}
	for index, node := range t.cluster.Nodes {
		if node.PeerProxyAddress, err = t.config.PeerNetwork.AddProxy(index, node.PeerAddress, identifySource); err != nil {
			return err
		}
	}
	return nil
}

// setIsolation blocks or unblocks the traffic between one node and the others. Clients still reach it.
func (t *testbed) setIsolation(nodeIndex int, isIsolated bool) {
	for index := range t.cluster.Nodes {
		route := proxy.Route{Source: nodeIndex, Destination: index}
		t.config.PeerNetwork.SetCondition([]proxy.Route{route, route.Reverse()}, proxy.Condition{IsBlocked: isIsolated})
	}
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

func (t *testbed) startProducer(ctx context.Context, client Client, login login) (*driver, error) {
	command := t.newDriverCommand(ctx, client, "produce", client.producerSettings...)
	return t.connectDriver(command, login, client.Name+".producer.log")
}

func (t *testbed) startConsumer(ctx context.Context, client Client, index int) (*driver, error) {
	command := t.newDriverCommand(ctx, client, "consume", client.consumerSettings...)
	if t.config.ZoneCount > 0 {
		command.Env = append(command.Env, "RACK="+t.getZone(index))
	}
	return t.connectDriver(command, t.login, fmt.Sprintf("%s.consumer-%d.log", client.Name, index+1))
}

func (t *testbed) connectDriver(command *exec.Cmd, login login, logName string) (*driver, error) {
	command.Env = append(login.listVariables(), command.Env...)
	started, err := startDriver(command, newLayout(t.config), filepath.Join(t.config.OutputDirectory, logName))
	if err != nil {
		return nil, fmt.Errorf("start %q in %s, which `make install-clients` fills: %w", command.Args, command.Dir, err)
	}
	t.drivers.Go(func() { <-started.exited })
	return started, nil
}

func (t *testbed) newDriverCommand(ctx context.Context, client Client, action string, settings ...string) *exec.Cmd {
	// If the harness is killed, a producer would retry until another cluster has the same ports.
	arguments := slices.Concat([]string{"--pdeathsig", "KILL"}, client.command, []string{action}, settings)
	command := exec.CommandContext(ctx, "setpriv", arguments...)
	command.Dir = t.config.DriverDirectory
	command.Env = append(command.Environ(), "BROKERS="+strings.Join(t.cluster.ListKafkaAddresses(), ","), "TOPIC="+client.Name,
		"CONSUMED_TOPICS="+strings.Join(newLayout(t.config).listTopics(client.Name), ","))
	command.Env = append(command.Env, client.variables...)
	return command
}

// readLog reads a whole topic, and checks that offsets are dense and values intact.
func (t *testbed) readLog(ctx context.Context, topic string) (topicLog, error) {
	var addresses []string
	for _, node := range t.cluster.Nodes {
		if node.IsRunning() {
			addresses = append(addresses, node.KafkaAddress)
		}
	}
	reader, err := kgo.NewClient(append(t.cluster.Credentials.ListKafkaOptions(),
		kgo.SeedBrokers(addresses...), kgo.ConsumeTopics(topic))...)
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
