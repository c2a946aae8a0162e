package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	voterCheckTimeout = 2 * time.Second
	// minVoterCheckInterval bounds the calls that unauthenticated clients can cause.
	minVoterCheckInterval = 100 * time.Millisecond
)

// VoterCheck tells whether this node's voters count toward their quorums. It asks only the
// leaders of their groups, so it needs no controller.
type VoterCheck struct {
	nodeName  string
	host      *replica.Host
	transport *transport.Transport
	getView   func() *metadata.View
	round     *sharedCall[int]
}

// NewVoterCheck returns a VoterCheck, which does nothing between calls.
func NewVoterCheck(nodeName string, loop sched.Queue, host *replica.Host, t *transport.Transport, getView func() *metadata.View) *VoterCheck {
	c := &VoterCheck{nodeName: nodeName, host: host, transport: t, getView: getView}
	c.round = newSharedCall(loop, minVoterCheckInterval, c.queryLeaders)
	return c
}

// CountLaggingVoters calls done with the number of voters that are recovering, or that
// their leader has not confirmed as caught up after the call. It includes the replicas of
// an incarnation that is being removed, as after a wipe. The node must have a view.
func (c *VoterCheck) CountLaggingVoters(done func(int, error)) { c.round.call(done) }

func (c *VoterCheck) queryLeaders(done func(int, error)) {
	lagging, requests := map[identity.ReplicaID]bool{}, map[identity.NodeID][]identity.GroupID{}
	c.host.ScanStandings(func(standing replica.Standing) {
		status, _ := c.host.GetStatus(standing.GroupID)
		if !c.isVoter(&status) {
			return
		}
		lagging[status.ReplicaID] = true
		if leaderID := status.Leader.NodeID; leaderID != 0 && !status.IsRecovering {
			requests[leaderID] = append(requests[leaderID], status.GroupID)
		}
	}, func() { c.confirmVoters(lagging, requests, done) })
}

func (c *VoterCheck) confirmVoters(lagging map[identity.ReplicaID]bool, requests map[identity.NodeID][]identity.GroupID, done func(int, error)) {
	sched.RunForEach(slices.Sorted(maps.Keys(requests)), func(_ int, leaderID identity.NodeID, finish func()) {
		// A failed call confirms nothing.
		controller.InspectMethod.Call(c.transport, leaderID, requests[leaderID], voterCheckTimeout, func(response controller.NodeInspection, _ error) {
			for _, group := range response.Groups {
				for _, replicaID := range group.HealthyReplicaIDs {
					delete(lagging, replicaID)
				}
			}
			finish()
		})
	}, func() { done(len(lagging)+c.countUnreplacedReplicas(), nil) })
}

// isVoter also asks the view, because a replica that has lost its log has no configuration.
func (c *VoterCheck) isVoter(status *replica.Status) bool {
	group, _ := c.getView().GetGroup(status.GroupID)
	return status.Configuration.IsVoter(status.ReplicaID) ||
		slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return voter.ReplicaID == status.ReplicaID })
}

func (c *VoterCheck) countUnreplacedReplicas() (replicaCount int) {
	view := c.getView()
	for _, node := range view.FindNodes(c.nodeName) {
		if node.State == metadata.NodeRemoving {
			replicaCount += view.CountReplicas(node.ID)
		}
	}
	return replicaCount
}
