package coretest

import "github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"

// NewSibling returns a Cluster without nodes that shares the clock and the network of c.
// Both must use join addresses other than JoinAddress.
func (c *Cluster) NewSibling() *Cluster {
	sibling := *c
	sibling.Nodes = nil
	return &sibling
}

// AddCopy adds a machine that has the settings of original, no process, and backup as its
// data directory.
func (c *Cluster) AddCopy(original *Node, backup *vfstest.Backup, hostName string) *Node {
	node := c.AddNode(hostName)
	node.Config = original.Config
	node.FS.Restore(backup)
	return node
}

// GetPeerAddress returns the address at which the next process listens for peers.
func (n *Node) GetPeerAddress() string { return n.HostName + peerPort }
