package devcluster

import (
	"fmt"
	"os"

	"github.com/churnlog/churnlog/internal/tool/ports"
)

// NewCopies returns machines for copies of originals, with the same names and settings, other
// ports, empty directories and a --join list of only each other. The caller must call Close.
func (c *Cluster) NewCopies(directory string, originals ...*Node) (*Cluster, error) {
	config := c.config
	config.Directory, config.NodeCount, config.BasePort = directory, len(originals), 0
	copies, err := New(config)
	if err != nil {
		return nil, err
	}
	for index, original := range originals {
		copies.Nodes[index].Name = original.Name
	}
	return copies, nil
}

// ListPeerAddresses returns the advertised peer address of every node.
func (c *Cluster) ListPeerAddresses() []string {
	return c.listAddresses((*Node).getAdvertisedPeerAddress)
}

// ChangePorts gives a node that is not running other free ports. Like AddNode, it must not
// run concurrently with any other method.
func (n *Node) ChangePorts() error {
	block, err := ports.Reserve()
	if err != nil {
		return fmt.Errorf("assign ports to %s: %w", n.Name, err)
	}
	n.cluster.formerPorts = append(n.cluster.formerPorts, n.ports)
	n.ports, n.KafkaAddress, n.PeerAddress, n.AdminAddress = block, block.KafkaAddress, block.PeerAddress, block.AdminAddress
	return nil
}

// ReplaceDirectory makes destination a copy of source.
func ReplaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
