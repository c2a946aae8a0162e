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
	if err := n.testbed.runCommands(ctx, "config set rebalancing=off", "status --wait-healthy"); err != nil {
		return err
	}
	backupTime := n.getTime()
	for _, node := range n.testbed.cluster.Nodes {
		snapshot := node.DataDirectory + ".snapshot"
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
	n.logf("start %s", label)
	if err := n.checkFork(ctx, label, backupTime); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	n.addCount("forks", 1)
	return nil
}

func (n *nemesis) checkFork(ctx context.Context, label string, backupTime time.Duration) error {
	basePort := n.BasePort
	if basePort != 0 {
		basePort += ports.BlockSize * n.NodeCount
	}
	fork, err := n.testbed.newCluster(label, basePort)
	if err != nil {
		return err
	}
	defer fork.Close()
	for index, node := range fork.Nodes {
		if err := devcluster.ReplaceDirectory(node.DataDirectory, n.testbed.cluster.Nodes[index].DataDirectory+".snapshot"); err != nil {
			return err
		}
		if _, err := n.testbed.runProgram(ctx, "fork", label, "--data-dir", node.DataDirectory, "--yes"); err != nil {
			return err
		}
		if err := errors.Join(n.testbed.installBinary(node, index, n.BinaryPath), node.Start()); err != nil {
			return err
		}
	}
	if _, err := n.testbed.runCommandOn(ctx, fork, "status", "--wait-for", "available"); err != nil {
		return err
	}
	endpoint := n.testbed.endpoint
	endpoint.Brokers = fork.ListKafkaAddresses()
	for _, read := range topics {
		if read.isRemote && read.isTrimmed { // the original deletes the objects that the fork has inherited
			continue
		}
		if err := n.readFork(ctx, client.Options{Endpoint: endpoint, Topic: read.name, IsReadCommitted: true}, backupTime); err != nil {
			return err
		}
	}
	// The fork's deletions must not reach the original's objects.
	if _, err := n.testbed.runCommandOn(ctx, fork, "topic", "delete", "remote", "--yes"); err != nil {
		return err
	}
	_, err = n.testbed.runCommandOn(ctx, fork, "verify")
	return errors.Join(err, fork.Stop())
}

// readFork appends a last record to each partition, and reads up to it.
func (n *nemesis) readFork(ctx context.Context, options client.Options, backupTime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	producer, err := n.openSession(n.libraries[0], client.Options{Endpoint: options.Endpoint})
	if err != nil {
		return err
	}
	defer producer.Close()
	var endOffsets [partitionCount]int64
	for index := range endOffsets {
		result := producer.Send(ctx, []client.Record{{Topic: options.Topic, Partition: int32(index), Timestamp: firstTimestamp, Key: forkKey, Value: forkKey, Header: forkKey}})[0]
		if endOffsets[index] = result.Offset + 1; result.Err != nil {
			return result.Err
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
