package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	nodesPage    = "runbooks/nodes.md"
	patchHeading = "Patch machines and keep their disks"

	// shortWait ends a command before --dead-node-timeout can make the cluster healthy.
	shortWait = "CHURNLOG_TIMEOUT=2m"

	interruptionCount    = 4
	maxInterruptionDelay = 1500 * time.Millisecond
)

func TestRunbookRestartsAllNodes(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 4, nil)
	expectedReplicaIDs := s.listReplicaIDs()
	s.requireScript(readScript(t, nodesPage, "Restart all nodes at once"), "HOSTS=host-1 host-2 host-3 host-4")
	require.Equal(t, expectedReplicaIDs, s.listReplicaIDs())
	s.finish()
}

func TestRunbookRebuildsWithoutSpareNode(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 3, nil)
	s.remoteCommands[upgradeCommand] = (*devcluster.Node).Wipe
	s.requireScript(readScript(t, nodesPage, patchHeading), "HOSTS=host-1 host-2 host-3")
	require.Equal(t, map[string]identity.NodeID{"host-1": 4, "host-2": 5, "host-3": 6}, s.getNodeIDs())
	s.finish()
}

func TestRunbookPatchScriptResumesWithTheHostThatItLeftStopped(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 3, nil)
	patch, succeed := readScript(t, nodesPage, patchHeading), s.remoteCommands[upgradeCommand]
	s.remoteCommands[upgradeCommand] = func(*devcluster.Node) error { return errors.New("interrupted") }
	output, _ := s.runScript(s.ctx, s.directory, patch, "HOSTS=host-2")
	require.Contains(t, output, "interrupted")
	s.remoteCommands[upgradeCommand] = succeed
	s.requireScript(patch, "HOSTS=host-1 host-2", shortWait)
	s.finish()
}

func TestRunbookRemovesTerminatedNodeUnderCopyLimits(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 4, nil)
	limitBlocks := readBlocks(t, nodesPage, "Limit the copying")
	s.requireScript(limitBlocks[0])
	s.Nodes[0].Kill()
	s.requireScript(readScript(t, nodesPage, "Remove a node that was terminated without the hook"), "HOST=host-1")
	s.requireScript(limitBlocks[1])
	s.finishWithout("host-1")
}

func TestRunbookScriptsRunConcurrentlyAndAreInterrupted(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 5, nil)
	oldIDs := s.getNodeIDs()
	added, err := s.AddNode()
	require.NoError(t, err)
	s.remoteCommands[stopCommand] = func(node *devcluster.Node) error {
		err := errors.Join(stopIfRunning(node), s.checkQuorumsAreRunning())
		assert.NoError(t, err) // an interrupted script would not report it
		return err
	}
	// A patch lasts long enough for the other scripts to ask for their turn.
	s.remoteCommands[upgradeCommand] = func(*devcluster.Node) error { return s.awaitAppends() }

	rebuild, patch := readScript(t, nodesPage, "Rebuild machines"), readScript(t, nodesPage, patchHeading)
	var scripts sync.WaitGroup
	for index, job := range []struct{ script, variable string }{
		{rebuild, "HOSTS=host-1"},
		{rebuild, "HOSTS=host-2"},
		{patch, "HOSTS=host-3"},
		{patch, "HOSTS=host-4"},
		{readScript(t, nodesPage, "Remove a node"), "HOST=host-5"},
		{"ssh $HOST sudo systemctl start churnlog\n" + readScript(t, nodesPage, "Add a node"), "HOST=" + added.Name},
	} {
		scripts.Go(func() { s.interruptAndRepeat(rand.New(rand.NewPCG(1, uint64(index))), job.script, job.variable) })
	}
	scripts.Wait()

	// A second removal or erasure of a rebuilt node would have issued a higher ID.
	newIDs := s.getNodeIDs()
	require.ElementsMatch(t, []identity.NodeID{6, 7, 8}, []identity.NodeID{newIDs["host-1"], newIDs["host-2"], newIDs[added.Name]})
	require.Equal(t, oldIDs["host-3"], newIDs["host-3"])
	require.Equal(t, oldIDs["host-4"], newIDs["host-4"])
	s.finishWithout("host-5")
}

// interruptAndRepeat kills a script at random times, lets it finish, and then runs it once more.
func (s *runbookShell) interruptAndRepeat(random *rand.Rand, script, variable string) {
	directory := s.t.TempDir()
	for runIndex := range interruptionCount + 2 {
		timeout := testTimeout
		if runIndex < interruptionCount {
			timeout = time.Duration(random.Int64N(int64(maxInterruptionDelay)))
		}
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		output, err := s.runScript(ctx, directory, script, variable)
		isInterrupted := ctx.Err() != nil && s.ctx.Err() == nil
		cancel()
		if !isInterrupted && !assert.NoError(s.t, err, "run %d with %s:\n%s", runIndex, variable, output) {
			return
		}
	}
}

func (s *runbookShell) getNodeIDs() map[string]identity.NodeID {
	nodeIDs := map[string]identity.NodeID{}
	for _, node := range s.waitFor(admin.Balanced).Nodes {
		require.Equal(s.t, admin.NodeActive, node.State, node.Name)
		nodeIDs[node.Name] = node.NodeID
	}
	return nodeIDs
}

// checkQuorumsAreRunning returns an error unless a majority of each group's voters has a process.
func (s *runbookShell) checkQuorumsAreRunning() error {
	isRunning := map[string]bool{}
	for _, node := range s.Nodes {
		isRunning[node.Name] = node.IsRunning()
	}
	for _, name := range []string{topicName, metadata.ControllerTopicName} {
		topic, err := s.client.GetTopic(s.ctx, name)
		if err != nil {
			return err
		}
		for _, partition := range topic.Partitions {
			voters := slices.DeleteFunc(partition.Members, func(member admin.Member) bool { return !member.IsVoter })
			stopped := slices.DeleteFunc(slices.Clone(voters), func(member admin.Member) bool { return isRunning[member.Name] })
			if 2*len(stopped) >= len(voters) {
				return fmt.Errorf("%s/%d has the voters %v, of which %v are stopped", name, partition.Partition, voters, stopped)
			}
		}
	}
	return nil
}

func TestRunbookScriptsFinishWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 5, nil)
	added, err := s.AddNode()
	require.NoError(t, err)
	s.Nodes[4].Kill()
	rebuild := readScript(t, nodesPage, "Rebuild machines")
	s.requireScript(rebuild, "HOSTS=host-1", shortWait)
	require.Contains(t, s.requireScript(rebuild, "HOSTS=host-1 host-2", shortWait), "host-1 was already erased")
	require.NoError(t, added.Start())
	s.requireScript(readScript(t, nodesPage, "Add a node"), "HOST="+added.Name, shortWait)
	require.Greater(t, len(s.getLocalReplicas(added).Replicas), 1)

	// Only a group of 5 keeps its quorum without a second node.
	require.NoError(t, s.Nodes[4].Start())
	s.requireScript("churnlog topic alter events --replicas 5; churnlog status --wait-healthy")
	s.replicaCount = 5
	s.Nodes[4].Kill()
	s.requireScript(readScript(t, nodesPage, patchHeading), "HOSTS=host-3", shortWait)
	s.requireScript(readScript(t, nodesPage, "Restart all nodes at once"), "HOSTS=host-1 host-2 host-3 host-4 host-6", shortWait)

	require.NoError(t, s.Nodes[4].Start())
	nodeIDs := s.getNodeIDs()
	require.Equal(t, []identity.NodeID{6, 7}, []identity.NodeID{nodeIDs["host-1"], nodeIDs["host-2"]})
	s.finish()
}

func TestRunbookScriptsHandleMachinesThatAreNotMembers(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 3, nil)
	later, err := s.AddNode()
	require.NoError(t, err)
	hook := readScript(t, nodesPage, "Remove a node")
	_, err = s.runScript(s.ctx, s.directory, hook, "HOST=host-1", "CHURNLOG_ADMIN="+later.AdminAddress, "CHURNLOG_TIMEOUT=100ms")
	require.Error(t, err, "an unreachable cluster does not show that a machine is absent")
	s.requireScript(hook, "HOST="+later.Name)
	s.requireScript(readScript(t, nodesPage, "Remove a node that was terminated without the hook"), "HOST="+later.Name)
	output, err := s.runScript(s.ctx, s.directory, readScript(t, nodesPage, "Rebuild machines"), "HOSTS=host-1 "+later.Name)
	require.Error(t, err)
	require.Contains(t, output, "no node "+later.Name)

	require.NoError(t, later.Start())
	s.requireScript("churnlog node wait $HOST\n"+hook, "HOST="+later.Name)
	s.finish()
}
