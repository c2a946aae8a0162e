package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// jetStreamAPITimeout limits one attempt of an API request. A group without a leader does not answer.
const jetStreamAPITimeout = 2 * time.Second

// jetStreamDriver uses one stream, whose name is also its subject, per group.
type jetStreamDriver struct {
	cluster *devcluster.Cluster
	options *options
	api     jetstream.JetStream // nil before createGroups
}

func formatStreamName(group int) string { return "group-" + strconv.Itoa(group) }

func newJetStreamDriver(cluster *devcluster.Cluster, o *options) driver {
	return &jetStreamDriver{cluster: cluster, options: o}
}

// connectToNode returns a connection that moves to another node when this one stops.
func (d *jetStreamDriver) connectToNode(ctx context.Context, nodeIndex int, options ...nats.Option) (conn *nats.Conn, err error) {
	tlsConfig, err := loadTLSConfig(d.options.secretFile)
	if err != nil {
		return nil, err
	}
	if tlsConfig != nil {
		options = append(options, nats.Secure(tlsConfig))
	}
	options = append(options, nats.MaxReconnects(-1), nats.ReconnectWait(retryBackoff))
	err = poll.WaitUntil(ctx, func() (err error) {
		conn, err = nats.Connect(d.cluster.Nodes[nodeIndex].KafkaAddress, options...)
		return err
	})
	return conn, err
}

func (d *jetStreamDriver) openJetStream(ctx context.Context, nodeIndex int, options ...jetstream.JetStreamOpt) (jetstream.JetStream, error) {
	conn, err := d.connectToNode(ctx, nodeIndex)
	if err != nil {
		return nil, err
	}
	api, err := jetstream.New(conn, options...)
	if err != nil {
		conn.Close()
	}
	return api, err
}

func retryAPIRequest(ctx context.Context, request func(context.Context) error) error {
	return poll.WaitUntil(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, jetStreamAPITimeout)
		defer cancel()
		return request(ctx)
	})
}

func (d *jetStreamDriver) createGroups(ctx context.Context) (err error) {
	if d.api, err = d.openJetStream(ctx, nodeCount-1); err != nil {
		return err
	}
	err = forEachGroup(ctx, d.options, func(ctx context.Context, group int) error {
		return retryAPIRequest(ctx, func(ctx context.Context) error {
			_, err := d.api.CreateStream(ctx, jetstream.StreamConfig{Name: formatStreamName(group), Storage: jetstream.FileStorage, Replicas: replicaCount})
			return err
		})
	})
	if err != nil {
		return err
	}
	return d.waitForReplicas(ctx, "")
}

// waitForReplicas returns when every stream has a leader and four current followers,
// none of them on the node named excludedName.
func (d *jetStreamDriver) waitForReplicas(ctx context.Context, excludedName string) error {
	return forEachGroup(ctx, d.options, func(ctx context.Context, group int) error {
		return retryAPIRequest(ctx, func(ctx context.Context) error {
			stream, err := d.api.Stream(ctx, formatStreamName(group))
			if err != nil {
				return err
			}
			members := stream.CachedInfo().Cluster
			isReady := members.Leader != "" && members.Leader != excludedName && len(members.Replicas) == replicaCount-1
			for _, follower := range members.Replicas {
				isReady = isReady && follower.Current && follower.Name != excludedName
			}
			if !isReady {
				return fmt.Errorf("stream %d, with leader %q and %d followers, is not ready", group, members.Leader, len(members.Replicas))
			}
			return nil
		})
	})
}

func (d *jetStreamDriver) runLoad(ctx context.Context, load bench.Config, requestTimeout time.Duration) (bench.Report, error) {
	client, err := d.newClient(ctx, load, requestTimeout)
	if err != nil {
		return bench.Report{}, err
	}
	return runAppends(ctx, load, client)
}

// replaceNode leaves the node empty, because JetStream does not rebalance streams.
func (d *jetStreamDriver) replaceNode(ctx context.Context, nodeIndex int) error {
	conn, err := d.connectToNode(ctx, (nodeIndex+1)%nodeCount, nats.UserInfo(systemUserName, systemPassword))
	if err != nil {
		return err
	}
	defer conn.Close()
	node := d.cluster.Nodes[nodeIndex]
	if err := changeServer(ctx, conn, server.JSApiEvacuateServer, node.Name); err != nil {
		return err
	}
	if err := d.waitForReplicas(ctx, node.Name); err != nil {
		return err
	}
	if err := changeServer(ctx, conn, server.JSApiRemoveServer, node.Name); err != nil {
		return err
	}
	if err := restartEmpty(node); err != nil {
		return err
	}
	probe, err := d.connectToNode(ctx, nodeIndex)
	if err == nil {
		probe.Close()
	}
	return err
}

// changeServer accepts a server that is no member, since the response to its removal can be lost.
func changeServer(ctx context.Context, conn *nats.Conn, subject, serverName string) error {
	return retryAPIRequest(ctx, func(ctx context.Context) error {
		reply, err := conn.RequestWithContext(ctx, subject, fmt.Appendf(nil, `{"peer": %q}`, serverName))
		var response server.ApiResponse
		if err == nil {
			err = json.Unmarshal(reply.Data, &response)
		}
		if err = cmp.Or(err, response.ToError()); err != nil && !server.IsNatsErr(err, server.JSClusterServerNotMemberErr) {
			return fmt.Errorf("%s for %s: %w", subject, serverName, err)
		}
		return nil
	})
}

func (d *jetStreamDriver) close() {
	if d.api != nil {
		d.api.Conn().Close()
	}
}
