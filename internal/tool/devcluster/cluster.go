// Package devcluster runs a cluster of `churnlog serve` child processes on loopback.
//
// Node i, from 0, is named host-<i+1>. Its directory holds data/, run/ and the
// output of all its processes in serve.log. On Linux the children are killed when
// the parent dies, however it dies.
//
// Different nodes may be operated concurrently. AddNode and Close must not run
// concurrently with any other method.
package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

// stopTimeout is how long Stop lets a node hand over leadership before it is killed.
const stopTimeout = 20 * time.Second

// Config describes a Cluster.
type Config struct {
	// BinaryPath is the churnlog executable.
	BinaryPath string
	// Directory has one subdirectory per node, and may hold an earlier cluster. If it
	// is empty, the cluster uses a temporary directory that Close removes.
	Directory string
	NodeCount int
	// BasePort gives node i the ports BasePort+10i (Kafka), +1 (peer) and +2 (admin).
	// With 0, each node gets free ports that no other Cluster takes while it is down.
	BasePort int
	// ServeArguments are added to the command line of every node.
	ServeArguments []string
	// SecretFile, if set, secures the cluster.
	SecretFile string
}

// Cluster is a set of local nodes.
type Cluster struct {
	// Nodes has every node that was added, running or not.
	Nodes []*Node
	// Directory is Config.Directory or the temporary directory.
	Directory string
	// Credentials are those of Config.SecretFile, or nil.
	Credentials *auth.Credentials

	config Config
	// fileSystem wipes nodes without stalling the others, which share their disk.
	fileSystem *osfs.PacedFS
	// formerPorts stay reserved after Node.ChangePorts, because peers still dial them.
	formerPorts []ports.Block
}

// New assigns directories and ports to the nodes, and starts none. The caller must
// call Close.
func New(config Config) (*Cluster, error) {
	cluster := &Cluster{Directory: config.Directory, config: config}
	var err error
	if config.SecretFile != "" {
		if cluster.Credentials, err = auth.LoadSecretCredentials(config.SecretFile); err != nil {
			return nil, err
		}
	}
	if config.Directory == "" {
		if cluster.Directory, err = os.MkdirTemp("", "churnlog-"); err != nil {
			return nil, err
		}
	}
	cluster.fileSystem = osfs.NewPacedFS(osfs.DefaultMaxRemovedFileCount)
	for range config.NodeCount {
		if _, err := cluster.AddNode(); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
	}
	return cluster, nil
}

// CountStoredNodes returns the number of nodes that an earlier cluster left in directory.
func CountStoredNodes(directory string) int {
	for count := 0; ; count++ {
		if _, err := os.Stat(filepath.Join(directory, formatNodeName(count))); err != nil {
			return count
		}
	}
}

func formatNodeName(index int) string { return fmt.Sprintf("host-%d", index+1) }

// AddNode adds a node without starting it.
func (c *Cluster) AddNode() (*Node, error) {
	index := len(c.Nodes)
	name := formatNodeName(index)
	block, err := c.assignPorts(index)
	if err != nil {
		return nil, fmt.Errorf("assign ports to %s: %w", name, err)
	}
	directory := filepath.Join(c.Directory, name)
	node := &Node{
		Name:             name,
		KafkaAddress:     block.KafkaAddress,
		PeerAddress:      block.PeerAddress,
		AdminAddress:     block.AdminAddress,
		DataDirectory:    filepath.Join(directory, "data"),
		RuntimeDirectory: filepath.Join(directory, "run"),
		LogPath:          filepath.Join(directory, "serve.log"),
		cluster:          c,
		ports:            block,
	}
	c.Nodes = append(c.Nodes, node)
	return node, nil
}

func (c *Cluster) assignPorts(nodeIndex int) (ports.Block, error) {
	if c.config.BasePort == 0 {
		return ports.Reserve()
	}
	return ports.NewBlock(c.config.BasePort + ports.BlockSize*nodeIndex)
}

// ListKafkaAddresses returns the Kafka address of every node.
func (c *Cluster) ListKafkaAddresses() []string {
	return c.listAddresses(func(node *Node) string { return node.KafkaAddress })
}

// ListAdminAddresses returns the admin address of every node.
func (c *Cluster) ListAdminAddresses() []string {
	return c.listAddresses(func(node *Node) string { return node.AdminAddress })
}

// NewAdminClient returns a client of all nodes, which the caller must close.
func (c *Cluster) NewAdminClient() *admin.Client {
	return admin.NewClient(admin.ClientConfig{Addresses: c.ListAdminAddresses(), Credentials: c.Credentials})
}

func (c *Cluster) listAddresses(getAddress func(*Node) string) []string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = getAddress(node)
	}
	return addresses
}

// Stop calls Node.Stop on all running nodes at once.
func (c *Cluster) Stop() error {
	errs := make([]error, len(c.Nodes))
	var stopping sync.WaitGroup
	for index, node := range c.Nodes {
		if node.IsRunning() {
			stopping.Go(func() { errs[index] = node.Stop() })
		}
	}
	stopping.Wait()
	return errors.Join(errs...)
}

// Close kills all nodes, releases their ports and removes a temporary directory.
func (c *Cluster) Close() error {
	var killing sync.WaitGroup
	for _, node := range c.Nodes {
		killing.Go(func() {
			node.Kill()
			node.ports.Release()
		})
	}
	killing.Wait()
	for _, block := range c.formerPorts {
		block.Release()
	}
	c.fileSystem.Close()
	if c.config.Directory == "" {
		return os.RemoveAll(c.Directory)
	}
	return nil
}

// GetDashboardURL returns the URL at which node serves the dashboard.
func (c *Cluster) GetDashboardURL(node *Node) string {
	if c.Credentials != nil {
		return "https://" + node.AdminAddress + "/"
	}
	return "http://" + node.AdminAddress + "/"
}
