package faulttest

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// faultClass is a set of faults that run one after another. Classes run concurrently.
type faultClass int

const (
	classChurn faultClass = iota
	classNetwork
	classProcess
	classDisk
	classStore
	// classLasting runs alone between two rounds, because it requires progress during the fault.
	classLasting
	// classCampaign also runs alone, because it counts copies that another fault would take.
	classCampaign
	classCount
)

// Fault durations lie on both sides of the failure detector's timeout of 1 s and of deadNodeTimeout.
const (
	minFaultDuration = 100 * time.Millisecond
	maxFaultDuration = 5 * time.Second
)

type fault struct {
	name   string
	class  faultClass
	inject func(*injection, context.Context) error
	// After a reboot a group may need all its voters, and it would wait forever for one
	// that is lost. So no round has both a fault that losesVoter and one that needsAllVoters.
	losesVoter, needsAllVoters bool
}

// faults is documented in journal/fault-harness.md.
var faults = []fault{
	{name: "rebuild", class: classChurn, inject: (*injection).rebuildNode},
	{name: "restore-removed", class: classChurn, inject: (*injection).restoreRemovedNode},
	{name: "cancel-drain", class: classChurn, inject: (*injection).cancelDrain},
	{name: "rejoin", class: classChurn, inject: (*injection).rejoinGroups},

	{name: "partition", class: classNetwork, inject: (*injection).partitionNodes},
	{name: "one-way-partition", class: classNetwork, inject: (*injection).blockOneDirection},
	{name: "partial-partition", class: classNetwork, inject: (*injection).blockRandomPairs},
	{name: "depose", class: classNetwork, inject: (*injection).deposeLeaders},
	{name: "delay", class: classNetwork, inject: (*injection).delayPeerTraffic},
	{name: "peer-reset", class: classNetwork, inject: (*injection).resetPeerConnections},
	{name: "client-reset", class: classNetwork, inject: (*injection).resetClientConnections},

	{name: "kill", class: classProcess, inject: (*injection).killNodes},
	{name: "kill-all", class: classProcess, inject: (*injection).killAllNodes},
	{name: "terminate", class: classProcess, inject: (*injection).terminateNodes},
	{name: "pause", class: classProcess, inject: (*injection).pauseNodes},
	{name: "reboot", class: classProcess, inject: (*injection).rebootNodes, needsAllVoters: true},

	{name: "wipe", class: classDisk, inject: (*injection).wipeNodes, losesVoter: true},
	{name: "remove-dead", class: classDisk, inject: (*injection).removeDeadNode, losesVoter: true},
	{name: "restore", class: classDisk, inject: (*injection).restoreBackups},
	{name: "restore-among-stale", class: classDisk, inject: (*injection).restoreAmongStalePeers},
	{name: "flip-bits", class: classDisk, inject: (*injection).flipBits},
	{name: "truncate-files", class: classDisk, inject: (*injection).truncateFiles},
	{name: "delete-files", class: classDisk, inject: (*injection).deleteFiles},
	{name: "clone", class: classDisk, inject: (*injection).cloneNode},
	{name: "drill", class: classDisk, inject: (*injection).runDrill},

	{name: "lasting-partial-partition", class: classLasting, inject: (*injection).injectLastingPartition},
	{name: "lasting-delay", class: classLasting, inject: (*injection).injectLastingDelay},

	{name: "campaign", class: classCampaign, inject: (*injection).runCampaign},
}

// ListFaultNames returns the names of all faults.
func ListFaultNames() []string {
	names := make([]string, len(faults))
	for index, fault := range faults {
		names[index] = fault.name
	}
	return names
}

// injection is one execution of a fault. When that returns without an error, it has
// ended the fault: its targets run and are reachable.
type injection struct {
	*testbed
	random *rand.Rand
	logger *slog.Logger
	// candidates are the nodes that the fault may target.
	candidates []*node
	// churnTarget is the node whose membership changes in this round.
	churnTarget *node
}

func (i *injection) chooseDuration(minDuration, maxDuration time.Duration) time.Duration {
	return minDuration + time.Duration(i.random.Int64N(int64(maxDuration-minDuration)))
}

// chooseMinority returns nodes without which every group keeps a quorum.
func (i *injection) chooseMinority() []*node { return i.chooseNodes(i.minoritySize) }

// chooseNodes returns between 1 and maxCount candidates.
func (i *injection) chooseNodes(maxCount int) []*node {
	targets := shuffleNodes(i.random, i.candidates)[:1+i.random.IntN(maxCount)]
	i.logger.Info("chose targets", "nodes", listNames(targets))
	return targets
}

func listNames(nodes []*node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

func shuffleNodes(random *rand.Rand, nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes
}

// chooseSleep returns a step that sleeps for the same random duration on every node.
func (i *injection) chooseSleep(minDuration, maxDuration time.Duration) step {
	duration := i.chooseDuration(minDuration, maxDuration)
	return func(ctx context.Context, _ *node) error {
		wakeup.Sleep(ctx, duration)
		return nil
	}
}
