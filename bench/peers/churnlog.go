package main

import (
	"context"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

type churnlogDriver struct {
	cluster *devcluster.Cluster
	options *options
	client  *admin.Client
}

func newChurnlogDriver(cluster *devcluster.Cluster, o *options) driver {
	return &churnlogDriver{cluster: cluster, options: o, client: cluster.NewAdminClient()}
}

func (d *churnlogDriver) createGroups(ctx context.Context) error {
	if err := d.cluster.Start(ctx); err != nil {
		return err
	}
	_, err := d.client.CreateTopic(ctx, admin.CreateTopicRequest{
		Name:           d.options.load.Topic,
		PartitionCount: d.options.load.PartitionCount,
		TopicSettings:  admin.TopicSettings{ReplicaCount: new(replicaCount)},
	})
	if err != nil {
		return err
	}
	_, err = d.client.WaitForCondition(ctx, admin.Balanced)
	return err
}

func (d *churnlogDriver) replaceNode(ctx context.Context, nodeIndex int) error {
	node := d.cluster.Nodes[nodeIndex]
	drained, err := d.client.DrainNode(ctx, admin.NodeSelector{Name: node.Name})
	if err != nil {
		return err
	}
	if err := d.client.WaitUntilDrained(ctx, drained.NodeID); err != nil {
		return err
	}
	if _, err := d.client.RemoveNode(ctx, drained.NodeSelector); err != nil {
		return err
	}
	if err := node.Rejoin(ctx); err != nil {
		return err
	}
	_, err = d.client.WaitForCondition(ctx, admin.Balanced)
	return err
}

func (d *churnlogDriver) close() { d.client.Close() }
