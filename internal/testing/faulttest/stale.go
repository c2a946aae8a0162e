package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/relay"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	// maxAppendRejectionCount is the limit for each rejoin.
	maxAppendRejectionCount = 9
	// delayLeadTime is how long a node's responses are delayed before it leaves its groups.
	// Some thus arrive while the leaders still list its earlier replicas.
	delayLeadTime = minPeerDelay
	// maxIneffectiveRoundCount limits the consecutive rounds without a stale acknowledgement.
	maxIneffectiveRoundCount = 10
)

// RejoinSummary has the totals for one method of leaving groups and rejoining them.
type RejoinSummary struct {
	RejoinCount int `json:"rejoin_count"`
	// StaleRejoinCount counts the rejoins with a stale acknowledgement: one of the earlier
	// replica that reached the leader in the same term, after it had added the new replica.
	StaleRejoinCount          int `json:"stale_rejoin_count"`
	StaleAcknowledgementCount int `json:"stale_acknowledgement_count"`
	// DroppedMessageCount is what the other nodes counted as stale, for any reason.
	DroppedMessageCount int `json:"dropped_message_count"`

	// ComparisonCount counts the samples of a match index and the replica's last index.
	// EmptyComparisonCount counts those of an empty replica, where any progress is false.
	ComparisonCount      int `json:"comparison_count"`
	EmptyComparisonCount int `json:"empty_comparison_count"`

	AppendRejectionCount    int `json:"append_rejection_count"`
	MaxAppendRejectionCount int `json:"max_append_rejection_count"` // of one rejoin
	CatchUpRejectionCount   int `json:"catch_up_rejection_count"`
}

// staleScenario replaces the rounds of random faults. In each of its rounds one node
// leaves all its groups and rejoins them, while its Raft responses are delayed.
type staleScenario struct {
	*run
	relay    *relay.Relay
	observer rejoinObserver
}

// newStaleScenario routes peer traffic through a relay. No node may have started. The
// caller must close the relay.
func newStaleScenario(r *run) (*staleScenario, error) {
	s := &staleScenario{run: r}
	s.relay = relay.New(relay.Config{MinDelay: minPeerDelay, MaxDelay: maxPeerDelay, IdentifySource: r.testbed.identifyPeer, Observer: &s.observer})
	for _, node := range r.testbed.nodes {
		var err error
		if node.PeerProxyAddress, err = s.relay.AddEndpoint(node.endpoint, node.PeerAddress); err != nil {
			s.relay.Close()
			return nil, fmt.Errorf("start the relay of %s: %w", node.Name, err)
		}
	}
	return s, nil
}

// runRounds continues until each method has half of Config.StaleRejoinCount.
func (s *staleScenario) runRounds(ctx context.Context) error {
	t, random := s.testbed, rand.New(rand.NewPCG(s.config.Seed, 0))
	undrainTotals, wipeTotals := new(RejoinSummary), new(RejoinSummary)
	s.summary.Rejoins = map[string]*RejoinSummary{"undrain": undrainTotals, "wipe": wipeTotals}
	clear(s.summary.FaultCounts)
	for ineffectiveCount := 0; 2*min(undrainTotals.StaleRejoinCount, wipeTotals.StaleRejoinCount) < s.config.StaleRejoinCount; s.summary.RoundCount++ {
		method, steps := "undrain", []step{t.drainNode, t.undrainNode}
		if wipeTotals.StaleRejoinCount < undrainTotals.StaleRejoinCount {
			method, steps = "wipe", []step{killProcess, wipeDisk, startProcess, t.waitForJoin}
		}
		target, totals := t.nodes[random.IntN(len(t.nodes))], s.summary.Rejoins[method]
		previousCount := totals.StaleRejoinCount
		s.logger.Info("round started", "round", s.summary.RoundCount, "method", method, "node", target.Name, "stale_rejoin_count", previousCount)
		s.countFault(method)
		if err := s.runRejoinRound(ctx, target, steps, totals); err != nil {
			return fmt.Errorf("round %d, %s of %s: %w", s.summary.RoundCount, method, target.Name, err)
		}
		if ineffectiveCount++; totals.StaleRejoinCount > previousCount {
			ineffectiveCount = 0
		} else if ineffectiveCount == maxIneffectiveRoundCount {
			return fmt.Errorf("no stale acknowledgement in %d rounds of %s, expected rejoins within %s", ineffectiveCount, method, maxPeerDelay)
		}
	}
	return nil
}

func (s *staleScenario) runRejoinRound(ctx context.Context, target *node, steps []step, totals *RejoinSummary) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	before, err := s.testbed.listLocalStates(ctx)
	if err != nil {
		return err
	}
	replicaIDs := map[identity.GroupID]identity.ReplicaID{}
	for _, replica := range before[target.endpoint].Replicas {
		replicaIDs[replica.GroupID] = replica.ReplicaID
	}
	s.observer.startRound(target.endpoint, replicaIDs)
	checker := &progressChecker{initialNodeID: before[target.endpoint].NodeID, hasSessionEnded: map[followerInTerm]bool{}}
	err = s.rejoinWithDelay(ctx, target, steps, checker)
	totals.ComparisonCount += checker.comparisonCount
	totals.EmptyComparisonCount += checker.emptyComparisonCount
	rejoins := s.observer.finishRound()
	if err := errors.Join(err, totals.addRejoins(rejoins)); err != nil {
		return err
	}
	if err := errors.Join(s.testbed.checkRecovery(ctx), s.testbed.checkProcesses()); err != nil {
		return err
	}
	after, err := s.testbed.listLocalStates(ctx)
	if err != nil {
		return err
	}
	return totals.addDroppedMessages(rejoins, before, after)
}

// rejoinWithDelay runs steps and waits for the promotion of target's new replicas. During
// all of that it delays target's responses and checks the leaders' progress.
func (s *staleScenario) rejoinWithDelay(ctx context.Context, target *node, steps []step, checker *progressChecker) error {
	s.relay.SetDelayed(target.endpoint, true)
	defer s.relay.SetDelayed(target.endpoint, false)
	group, ctx := errgroup.WithContext(ctx)
	samplingCtx, stopSampling := context.WithCancel(ctx)
	group.Go(func() error { return s.testbed.sampleProgress(samplingCtx, target, checker) })
	group.Go(func() error {
		defer stopSampling()
		wakeup.Sleep(ctx, delayLeadTime)
		return runSteps(ctx, target, append(steps, s.testbed.waitForPromotions)...)
	})
	return group.Wait()
}

// waitForPromotions returns once target has replicas and no move is open.
func (t *testbed) waitForPromotions(ctx context.Context, target *node) error {
	return poll.WaitUntil(ctx, func() error {
		cluster, err := t.admin.GetCluster(ctx)
		if err != nil {
			return err
		}
		member, _ := cluster.FindNode(admin.NodeSelector{Name: target.Name})
		if cluster.IsEstimate() || member.ReplicaCount == 0 || cluster.ReconfiguringGroupCount > 0 {
			return fmt.Errorf("%s has %d replicas, and %d moves are open: %v", target.Name, member.ReplicaCount, cluster.ReconfiguringGroupCount, cluster.Blockers)
		}
		return nil
	})
}

// listLocalStates returns the state of each node, by endpoint.
func (t *testbed) listLocalStates(ctx context.Context) ([]admin.LocalReplicas, error) {
	states := make([]admin.LocalReplicas, len(t.nodes))
	return states, runOnNodes(ctx, t.nodes, func(ctx context.Context, target *node) error {
		return poll.WaitUntil(ctx, func() (err error) {
			states[target.endpoint], err = t.admin.GetLocalReplicas(ctx, target.AdminAddress)
			return err
		})
	})
}

// addRejoins fails if a rejoin exceeds maxAppendRejectionCount.
func (s *RejoinSummary) addRejoins(rejoins map[identity.GroupID]*groupRejoin) (err error) {
	for groupID, rejoin := range rejoins {
		s.RejoinCount++
		if len(rejoin.staleCounts) > 0 {
			s.StaleRejoinCount++
		}
		for _, count := range rejoin.staleCounts {
			s.StaleAcknowledgementCount += count
		}
		s.AppendRejectionCount += rejoin.appendRejectionCount
		s.CatchUpRejectionCount += rejoin.catchUpRejectionCount
		if rejoin.appendRejectionCount > max(s.MaxAppendRejectionCount, maxAppendRejectionCount) {
			err = fmt.Errorf("group %d: the new replica sent %d append rejections, expected at most %d", groupID, rejoin.appendRejectionCount, maxAppendRejectionCount)
		}
		s.MaxAppendRejectionCount = max(s.MaxAppendRejectionCount, rejoin.appendRejectionCount)
	}
	return err
}

// addDroppedMessages fails if a node dropped fewer messages than it received stale acknowledgements.
func (s *RejoinSummary) addDroppedMessages(rejoins map[identity.GroupID]*groupRejoin, before, after []admin.LocalReplicas) error {
	for endpoint, state := range after {
		if state.NodeID != before[endpoint].NodeID {
			continue // the wipe reset its counter
		}
		deliveredCount, droppedCount := 0, int(state.StaleMessageCount-before[endpoint].StaleMessageCount)
		for _, rejoin := range rejoins {
			deliveredCount += rejoin.staleCounts[endpoint]
		}
		s.DroppedMessageCount += droppedCount
		if droppedCount < deliveredCount {
			return fmt.Errorf("%s dropped %d stale messages, expected at least the %d that it received", state.Name, droppedCount, deliveredCount)
		}
	}
	return nil
}
