package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"

	"github.com/churnlog/churnlog/bench/apachekafka"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// kafkaControllerCount nodes at the end of the cluster, and so not the faulty one, are also controllers.
	kafkaControllerCount = 3
	// kafkaHeapSize leaves most of one machine's memory to the page cache.
	kafkaHeapSize = "1g"
)

// Only the main thread has the signal that ends a server with its parent, so it must execute the JVM.
func init() {
	if slices.Contains(os.Args, kafkaServer) || slices.Contains(os.Args, unsyncedKafkaServer) {
		runtime.LockOSThread()
	}
}

func serveKafka(ctx context.Context, config *serverConfig, isDurable bool) error {
	newListener := func(address string) apachekafka.Listener {
		return apachekafka.Listener{ListenAddress: address, AdvertisedAddress: address}
	}
	server := apachekafka.Server{
		LibraryDirectory: config.kafkaLibraryDirectory,
		DataDirectory:    config.dataDirectory,
		RuntimeDirectory: config.runtimeDirectory,
		NodeID:           slices.Index(config.peerAddresses, config.peerAddress),
		Controllers:      config.kafkaControllers,
		IsBroker:         true,
		Client:           newListener(config.clientAddress),
		Replication:      newListener(config.peerAddress),
		Controller:       newListener(config.adminAddress),
		SecretFile:       config.secretFile,
		IsDurable:        isDurable,
		HeapSize:         kafkaHeapSize,
	}
	return server.Exec(ctx)
}

// kafkaDriver uses each node's index as its broker ID.
type kafkaDriver struct {
	cluster *devcluster.Cluster
	options *options
	admin   *apachekafka.Admin // nil before createGroups
}

// newKafkaDriver completes the arguments of the nodes, which have not started yet.
func newKafkaDriver(cluster *devcluster.Cluster, o *options) driver {
	arguments := []string{"--kafka-libs=" + o.kafkaLibraryDirectory}
	for index := nodeCount - kafkaControllerCount; index < nodeCount; index++ {
		arguments = append(arguments, fmt.Sprintf("--kafka-controllers=%d@%s", index, cluster.Nodes[index].AdminAddress))
	}
	for _, node := range cluster.Nodes {
		node.ServeArguments = arguments
	}
	return &kafkaDriver{cluster: cluster, options: o}
}

func (d *kafkaDriver) createGroups(ctx context.Context) (err error) {
	d.admin, err = apachekafka.NewAdmin(apachekafka.AdminConfig{
		Brokers: d.cluster.ListKafkaAddresses(), Credentials: d.cluster.Credentials, ThrottleBytesPerSecond: d.options.kafkaThrottle,
	})
	if err != nil {
		return err
	}
	if err := d.admin.CreateTopic(ctx, d.options.load.Topic, int32(d.options.load.PartitionCount), replicaCount, 0); err != nil {
		return err
	}
	return d.admin.BalanceCluster(ctx)
}

func (d *kafkaDriver) replaceNode(ctx context.Context, nodeIndex int) error {
	if err := d.admin.DrainBrokers(ctx, int32(nodeIndex)); err != nil {
		return err
	}
	// Node.Stop would refuse the exit status 143, which a JVM has after a graceful shutdown.
	node := d.cluster.Nodes[nodeIndex]
	if err := node.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	if _, err := node.WaitForExit(ctx); err != nil {
		return err
	}
	if err := startEmpty(node); err != nil {
		return err
	}
	return d.admin.BalanceCluster(ctx)
}

func (d *kafkaDriver) close() {
	if d.admin != nil {
		d.admin.Close()
	}
}
