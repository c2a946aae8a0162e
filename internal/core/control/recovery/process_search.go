package recovery

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// processSearch asks who listens on the join addresses. That finds a running node which has no link yet:
// its address may be unknown, and a node that may be a copy refuses all peers at first.
type processSearch struct {
	transport *transport.Transport
	// processes has at most one element per address.
	processes []transport.Process
}

func newProcessSearch(t *transport.Transport) *processSearch { return &processSearch{transport: t} }

// start returns at once. Each answer counts from its arrival.
func (s *processSearch) start(joinAddresses []string) {
	for _, name := range joinAddresses {
		s.transport.Resolve(name, func(addresses []string, _ error) {
			for _, address := range addresses {
				s.transport.IdentifyProcess(address, s.recordProcess)
			}
		})
	}
}

func (s *processSearch) recordProcess(process transport.Process, err error) {
	if err == nil && !process.Lineage.IsRefused {
		s.processes = append(s.processes, process)
	}
}

// checkNoLostNodeRuns fails whatever the operator has confirmed, because that confirmation is then wrong.
func (s *processSearch) checkNoLostNodeRuns(plan DisasterPlan) error {
	for _, process := range s.processes {
		isLost := slices.Contains(plan.LostNodeIDs, process.NodeID) && !plan.View.IsNodeExcluded(process.NodeID)
		if isLost && process.ClusterID == plan.View.ClusterID {
			return fmt.Errorf("%w: node %s is running at %s, but has no link yet; wait for it, repair its connection or stop it",
				ErrNodeRunning, describeNode(plan.View, process.NodeID), process.PeerAddress)
		}
	}
	return nil
}
