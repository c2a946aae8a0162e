package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const recoveryPage = "runbooks/recovery.md"

func (s *runbookShell) followRecoveryStep(heading string, variables ...string) string {
	s.t.Helper()
	return s.requireScript(readScript(s.t, recoveryPage, heading), variables...)
}

// waitForBlocker polls `churnlog status` until its output matches an extended regular expression.
func (s *runbookShell) waitForBlocker(pattern string) {
	s.t.Helper()
	s.requireScript(`until [[ $(churnlog status) =~ $PATTERN ]]; do :; done`, "PATTERN="+pattern)
}

// All nodes share one volume, so a low limit stands for disks that have filled up.
func TestRunbookFreesFullDisks(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 3, nil)
	added, err := s.AddNode()
	require.NoError(t, err)
	s.requireScript(`churnlog topic create bulk --partitions 1 --replicas 3
		head -c 6000000 /dev/urandom | base64 -w 1000 | churnlog append bulk
		churnlog config set disk-limit=1%`)
	require.Contains(t, s.requireScript("while echo record | churnlog append bulk --timeout 1s; do :; done"), "no record was acknowledged")
	s.waitForBlocker("nodes with a full disk")

	s.followRecoveryStep("Find the full nodes", "HOST=host-1")
	s.waitForAppends()
	s.followRecoveryStep("Delete old records", "TOPIC=bulk", "BYTES=1MB")
	s.requireScript(`until [ "$(churnlog read bulk | wc -l)" -lt 4000 ]; do :; done`)
	s.followRecoveryStep("Move replicas to a new node", "HOST=host-1", "NEW_HOST="+added.Name)
	s.followRecoveryStep("Restore the limit")
	s.requireScript("churnlog topic delete bulk --yes")
	s.finish()
}

func TestRunbookGivesUpALostZone(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 6, func(index int, node *devcluster.Node) {
		node.ServeArguments = []string{"--zone", fmt.Sprint("zone-", index/2)}
	})
	killNodes(s.Nodes[:2])
	s.followRecoveryStep("A lost zone")
	s.waitForAppends()
	s.waitForBlocker(`unreachable nodes that hold replicas: host-. \(ID .\), host-`)
	s.followRecoveryStep("Give up the zone", "ZONE=zone-0")
	s.finishWithout("host-1", "host-2")
}

func TestRunbookResumesARebootedMajority(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 4, nil)
	killNodes(s.Nodes)
	for _, node := range s.Nodes[1:] {
		require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilListening(t.Context()))
	}
	s.waitForBlocker("churnlog recover trust-disk")
	s.followRecoveryStep("A rebooted majority", "HOST=host-1")
	s.finishWithout("host-1")
}

func TestRunbookRecoversALostGroupMajority(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 5, nil)
	topic, err := s.client.GetTopic(s.ctx, topicName)
	require.NoError(t, err)
	lostNames := []string{topic.Partitions[0].Members[0].Name, topic.Partitions[0].Members[1].Name}
	killNodes(slices.DeleteFunc(slices.Clone(s.Nodes), func(node *devcluster.Node) bool { return !slices.Contains(lostNames, node.Name) }))
	s.waitForBlocker("churnlog recover plan.*events/0")
	plan := s.followRecoveryStep("Review the plan")
	require.Regexp(t, `events +0 +host-.,host-. +host-. +records from offset \d+ on`, plan)
	require.NotContains(t, plan, "__controller")
	s.followRecoveryStep("Apply the plan")
	s.restartLoad()
	s.followRecoveryStep("Replace the lost nodes", "HOSTS="+strings.Join(lostNames, " "))
	s.finish()
}

func TestRunbookRecoversALostControllerMajority(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 5, nil)
	killNodes(s.Nodes[:3])
	require.NoError(t, s.Nodes[0].Wipe())
	require.NoError(t, s.Nodes[0].Start())
	s.waitForBlocker("churnlog recover plan.*__controller/0")
	require.Regexp(t, `__controller +0 +host-.,host-.,host-. +newest view`, s.followRecoveryStep("Review the plan"))
	s.followRecoveryStep("Apply the plan")
	s.restartLoad()
	s.followRecoveryStep("Replace the lost nodes", "HOSTS=host-2 host-3")
	require.Contains(t, s.followRecoveryStep("Check the metadata"), topicName)
	s.finish()
}

func killNodes(nodes []*devcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

// restartLoad discards the result of the load, because a recovery may have lost its records.
func (c *loadedCluster) restartLoad() {
	c.t.Helper()
	c.cancelLoad()
	c.load.Wait()
	c.startLoad()
}
