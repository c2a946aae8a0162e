package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// stepTimeout limits the start of a cluster and the replacement of a node.
const stepTimeout = 3 * time.Minute

// driver operates one running cluster.
type driver interface {
	// createGroups returns when every group has a leader.
	createGroups(ctx context.Context) error
	// replaceNode drains, removes, wipes and re-adds a node by the system's own procedure.
	replaceNode(ctx context.Context, nodeIndex int) error
	close()
}

type system struct {
	name string
	// server is the value of `peers serve --server`. It is empty for churnlog.
	server      string
	readerCount int
	// usesJVM selects options.jvmWarmUp.
	usesJVM   bool
	newDriver func(*devcluster.Cluster, *options) driver
}

var systems = []system{
	{name: "churnlog", newDriver: newChurnlogDriver},
	{name: "churnlog-3-readers", readerCount: 3, newDriver: newChurnlogDriver},
	{name: "kafka-durable", server: kafkaServer, usesJVM: true, newDriver: newKafkaDriver},
	{name: "kafka-default", server: unsyncedKafkaServer, usesJVM: true, newDriver: newKafkaDriver},
}

func listSystemNames() (names []string) {
	for _, system := range systems {
		names = append(names, system.name)
	}
	return names
}

func findSystem(name string) system { return systems[slices.Index(listSystemNames(), name)] }

// testbed is a running cluster of one system.
type testbed struct {
	driver
	cluster *devcluster.Cluster
}

func startTestbed(ctx context.Context, system system, o *options) (*testbed, error) {
	config := devcluster.Config{
		BinaryPath: o.churnlogPath, Directory: filepath.Join(o.directory, system.name), NodeCount: nodeCount, SecretFile: o.secretFile,
	}
	if system.server != "" {
		var err error
		if config.BinaryPath, err = os.Executable(); err != nil {
			return nil, err
		}
		config.ServeArguments = []string{"--server", system.server}
	}
	cluster, err := devcluster.New(config)
	if err != nil {
		return nil, err
	}
	t := &testbed{driver: system.newDriver(cluster, o), cluster: cluster}
	for _, node := range cluster.Nodes {
		if err := node.Start(); err != nil {
			return nil, errors.Join(err, t.close())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := t.createGroups(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("create the groups: %w", err), checkRunning(cluster.Nodes), t.close())
	}
	return t, nil
}

func checkRunning(nodes []*devcluster.Node) error {
	for _, node := range nodes {
		if err := node.CheckRunning(); err != nil {
			return err
		}
	}
	return nil
}

// close leaves the disk no work that would slow the next measurement.
func (t *testbed) close() error {
	t.driver.close()
	defer syscall.Sync()
	return errors.Join(t.cluster.Close(), os.RemoveAll(t.cluster.Directory))
}

func startEmpty(node *devcluster.Node) error {
	if err := node.Wipe(); err != nil {
		return err
	}
	return node.Start()
}
