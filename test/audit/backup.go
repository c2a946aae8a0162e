package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/internal/tool/ports"
	"github.com/churnlog/churnlog/test/audit/client"
)

// forkKey is the key of the records that only a fork gets.
const forkKey = "fork"

// checkBackup follows the backup runbook under load, and reads a fork of the backup beside the original cluster.
func (n *nemesis) checkBackup(ctx context.Context, label string) error {
	n.logf("take the backup for %s", label)
	backupTime := n.getTime() // every replica has the earlier records once the cluster is healthy
	if err := n.testbed.runCommands(ctx, "config set rebalancing=off", "status --wait-healthy"); err != nil {
		return err
	}
	for _, node := range n.testbed.cluster.Nodes {
		snapshot := getSnapshotDirectory(node)
		n.snapshots.Store(node.Name, snapshot)
		err := n.restartInMaintenance(ctx, node, func() error {
			return errors.Join(devcluster.ReplaceDirectory(snapshot, node.DataDirectory), os.RemoveAll(filepath.Join(snapshot, "shutdown")))
		})
		if err != nil {
			return err
		}
	}
	if err := n.testbed.runCommands(ctx, "config set rebalancing=on", "status --wait-healthy"); err != nil {
		return err
	}
	for _, lostCount := range []int{0, 2 + n.random.IntN(n.NodeCount-3)} {
		forkLabel := fmt.Sprint(label, "-without-", lostCount)
		n.logf("start %s", forkLabel)
		if lostCount >= minReplicaCount { // a partition may have no survivor, so no record is required
			backupTime = time.Nanosecond
		}
		if err := n.checkFork(ctx, forkLabel, backupTime, lostCount); err != nil {
			return fmt.Errorf("%s: %w", forkLabel, err)
		}
		n.addCount("forks", 1)
	}
	return nil
}

// checkFork starts a fork that lacks the copies of lostCount nodes, and recovers it if that is above 0.
func (n *nemesis) checkFork(ctx context.Context, label string, backupTime time.Duration, lostCount int) error {
	basePort := n.BasePort
	if basePort != 0 {
		basePort += ports.BlockSize * n.NodeCount
	}
	fork, err := n.testbed.newCluster(label, basePort)
	if err != nil {
		return err
	}
	defer fork.Close()
	order := n.random.Perm(n.NodeCount)
	for _, index := range order[lostCount:] {
		node := fork.Nodes[index]
		if err := devcluster.ReplaceDirectory(node.DataDirectory, getSnapshotDirectory(n.testbed.cluster.Nodes[index])); err != nil {
			return err
		}
		if _, err := n.testbed.runProgram(ctx, "fork", label, "--data-dir", node.DataDirectory, "--yes"); err != nil {
			return err
		}
		if err := errors.Join(n.testbed.installBinary(node, index, n.BinaryPath), node.Start()); err != nil {
			return err
		}
	}
	if lostCount > 0 {
		for _, index := range order[lostCount:] {
			err = errors.Join(err, callWithTimeout(fork.Nodes[index].WaitUntilListening))
		}
		if err := errors.Join(err, n.testbed.runCommandsOn(ctx, fork, "recover apply --accept-data-loss --lost-nodes-are-off")); err != nil {
			return err
		}
	}
	for _, index := range order[:lostCount] {
		if err := errors.Join(n.testbed.installBinary(fork.Nodes[index], index, n.BinaryPath), fork.Nodes[index].Start()); err != nil {
			return err
		}
	}
	// The original deletes objects of these topics that the fork has inherited.
	if err := n.testbed.runCommandsOn(ctx, fork, "status --wait-for available", "topic delete --yes "+remoteExpiringTopic, "topic delete --yes "+remoteSizedTopic, "status --wait-healthy"); err != nil {
		return err
	}
	endpoint := n.testbed.endpoint
	endpoint.Brokers = fork.ListKafkaAddresses()
	for _, read := range topics {
		if read.isRemote && read.isTrimmed {
			continue
		}
		if err := n.readFork(ctx, client.Options{Endpoint: endpoint, Topic: read.name, IsReadCommitted: true}, backupTime); err != nil {
			return err
		}
	}
	// The fork's deletions must not reach the original's objects.
	if err := n.testbed.runCommandsOn(ctx, fork, "topic delete remote --yes", "verify"); err != nil {
		return err
	}
	return errors.Join(fork.Stop(), os.RemoveAll(fork.Directory))
}

// readFork appends a last record to each partition, and reads up to it.
func (n *nemesis) readFork(ctx context.Context, options client.Options, backupTime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	producerOptions, isTransactional := client.Options{Endpoint: options.Endpoint}, n.HasTransactions && n.isFinalized.Load()
	if isTransactional { // the backup may have an open transaction of this ID
		producerOptions.TransactionalID, producerOptions.TransactionTimeout = "producer-0", transactionTimeout
	}
	producer, err := n.openSession(n.libraries[0], producerOptions)
	if err != nil {
		return err
	}
	defer producer.Close()
	if isTransactional {
		if err := producer.BeginTransaction(ctx); err != nil {
			return err
		}
	}
	var records []client.Record
	for index := range getPartitionCount(options.Topic) {
		records = append(records, client.Record{Topic: options.Topic, Partition: index, Timestamp: firstTimestamp, Key: forkKey, Value: forkKey, Header: forkKey})
	}
	var endOffsets []int64
	for _, result := range producer.Send(ctx, records) {
		if endOffsets = append(endOffsets, result.Offset+1); result.Err != nil {
			return result.Err
		}
	}
	if isTransactional {
		if err := producer.CommitTransaction(ctx); err != nil {
			return err
		}
	}
	reader, err := n.openConsumer(chooseOne(n.libraries), options)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.template.BackupTime = backupTime
	return reader.readUntil(ctx, endOffsets)
}
