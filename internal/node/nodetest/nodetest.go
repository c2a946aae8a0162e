// Package nodetest runs real nodes inside a test's process, on free loopback ports.
package nodetest

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/node"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

// Timeout limits each wait of a test. Only a failing test reaches it.
const Timeout = 2 * time.Minute

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// ReservePorts returns loopback addresses on which no other test listens until t ends.
func ReservePorts(t *testing.T) ports.Block {
	block, err := ports.Reserve()
	require.NoError(t, err)
	t.Cleanup(block.Release)
	return block
}

// NewConfig returns a valid configuration with free ports and empty directories.
func NewConfig(t *testing.T, name string) node.Config {
	block := ReservePorts(t)
	return node.Config{
		Config: core.Config{
			Name:              name,
			DataDirectory:     t.TempDir(),
			RuntimeDirectory:  t.TempDir(),
			PeerListenAddress: block.PeerAddress,
			DeadNodeTimeout:   time.Hour,
		},
		KafkaListenAddress: block.KafkaAddress,
		AdminListenAddress: block.AdminAddress,
		ShutdownTimeout:    time.Second,
		RemovalGrace:       time.Second,
		Logger:             slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
	}
}

// Node is one call of node.Run.
type Node struct {
	node.Config

	t      *testing.T
	cancel context.CancelFunc
	exited chan struct{}
	err    error // valid once exited is closed
}

// StartNode returns before the node listens. The node is stopped when the test ends.
func StartNode(t *testing.T, config node.Config) *Node {
	ctx, cancel := context.WithCancel(t.Context())
	n := &Node{Config: config, t: t, cancel: cancel, exited: make(chan struct{})}
	go func() {
		defer close(n.exited)
		n.err = node.Run(ctx, config)
		t.Logf("node %s exited with error %v", config.Name, n.err)
	}()
	t.Cleanup(func() { <-n.exited })
	return n
}

// Stop acts as SIGTERM does, and requires a clean exit.
func (n *Node) Stop() {
	n.cancel()
	require.NoError(n.t, n.WaitForExit())
}

// WaitForExit returns the result of node.Run.
func (n *Node) WaitForExit() error {
	select {
	case <-n.exited:
	case <-time.After(Timeout):
		n.t.Fatalf("node %s did not exit within %s", n.Name, Timeout)
	}
	return n.err
}

// NewClient returns a client whose only configured address is that of n. It holds the
// secret of n, if there is one.
func (n *Node) NewClient() *admin.Client { return n.NewClientAs(n.LoadCredentials()) }

// NewClientAs is NewClient with other credentials.
func (n *Node) NewClientAs(credentials *auth.Credentials) *admin.Client {
	return newClient(n.t, admin.ClientConfig{Addresses: []string{n.AdminListenAddress}, Credentials: credentials})
}

// LoadCredentials returns the credentials of the node's secret, or nil if it has none.
func (n *Node) LoadCredentials() *auth.Credentials {
	if n.SecretFile == "" {
		return nil
	}
	credentials, err := auth.LoadSecretCredentials(n.SecretFile)
	require.NoError(n.t, err)
	return credentials
}

// NewClient returns a client that is closed when the test ends.
func NewClient(t *testing.T, addresses ...string) *admin.Client {
	return newClient(t, admin.ClientConfig{Addresses: addresses})
}

func newClient(t *testing.T, config admin.ClientConfig) *admin.Client {
	client := admin.NewClient(config)
	t.Cleanup(client.Close)
	return client
}

// StartPeer starts an empty node that joins through n, and does not wait for it.
func (n *Node) StartPeer(name string) *Node {
	config := NewConfig(n.t, name)
	config.JoinAddresses, config.SecretFile = []string{n.PeerListenAddress}, n.SecretFile
	return StartNode(n.t, config)
}

// StartCluster returns the nodes of a healthy cluster. Node i is named "host-i".
func StartCluster(t *testing.T, nodeCount int) []*Node { return startCluster(t, nodeCount, "") }

// StartSecuredCluster is StartCluster with a new secret file, which the nodes share.
func StartSecuredCluster(t *testing.T, nodeCount int) []*Node {
	return startCluster(t, nodeCount, authtest.GenerateSecretFile(t))
}

func startCluster(t *testing.T, nodeCount int, secretFile string) []*Node {
	config := NewConfig(t, "host-0")
	config.SecretFile = secretFile
	ctx, founder := NewContext(t), StartNode(t, config)
	client, nodes := founder.NewClient(), []*Node{founder}
	_, err := client.Init(ctx)
	require.NoError(t, err)
	for len(nodes) < nodeCount {
		peer := founder.StartPeer(fmt.Sprintf("host-%d", len(nodes)))
		require.NoError(t, client.WaitUntilReady(ctx, peer.AdminListenAddress))
		nodes = append(nodes, peer)
	}
	_, err = client.WaitForCondition(ctx, admin.Healthy)
	require.NoError(t, err)
	return nodes
}
