package simulation

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
)

// trustDelay is how long the operator lets a controller group wait for silent peers after the faults have ended.
const trustDelay = 20 * time.Second

var countTrustedController = newCounter("path.controller_trusted_without_destroyed_node")

// trustWithoutDestroyedNodes runs `recover trust-disk` if the controller group waits for
// no voter, and only for peers that no machine has.
func (s *simulation) trustWithoutDestroyedNodes() {
	exists := func(peer string) bool {
		return slices.ContainsFunc(s.machines, func(m *machine) bool {
			// A replaced node keeps its name until it is retired, but the name stands for its successor.
			node, _ := s.view.GetNode(m.getNodeID())
			isReplaced := node.State == metadata.NodeRemoving && slices.ContainsFunc(slices.Collect(s.view.Nodes()), func(other metadata.Node) bool {
				return other.Name == node.Name && other.ID > node.ID
			})
			return peer == m.hostName+peerPort || peer == m.name && m.getNodeID() != 0 && !isReplaced
		})
	}
	for _, p := range s.listProcesses() {
		if peers := p.Agent.ListSilentPeers(); len(peers) == 0 || slices.ContainsFunc(peers, exists) {
			continue
		}
		p.postTask(func() {
			p.Recovery.PlanTrust(func(plan recovery.Plan, err error) {
				if err == nil && len(plan.Groups) == 1 && len(plan.Groups[0].Missing) == 0 {
					s.addCount(countTrustedController)
					p.Recovery.ApplyTrust(plan, func(error) {})
				}
			})
		})
		return
	}
}
