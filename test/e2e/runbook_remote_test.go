package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	noticeHeading = "Remove a node with two minutes' notice"
	// checkArchive requires that the topic "archive" has exactly the records of uploadArchive.
	checkArchive = "churnlog read archive | cmp - archive.txt\nchurnlog verify --remote archive\n"
)

// uploadArchive creates the topic "archive" with 10 MB, and returns once its rolled segments are only in the store.
func (s *runbookShell) uploadArchive() {
	s.t.Helper()
	s.requireScript(`churnlog remote-storage set "file://$STORE"
		churnlog topic create archive --partitions 1 --replicas 3
		head -c 7500000 /dev/urandom | base64 -w 1000 | tee archive.txt | churnlog append archive
		churnlog topic alter archive --remote-storage --local-retention-time 1ms`, "STORE="+s.t.TempDir())
	require.NoError(s.t, poll.WaitUntil(s.ctx, func() error {
		status, err := s.client.GetRemoteStorage(s.ctx)
		if err == nil && (status.RemoteBytes == 0 || status.DueBytes > 0) {
			err = fmt.Errorf("segments are still local: %+v", status.RemoteUsage)
		}
		return err
	}))
}

func (s *runbookShell) listArchiveHosts() (names []string) {
	topic, err := s.client.GetTopic(s.ctx, "archive")
	require.NoError(s.t, err)
	for _, member := range topic.Partitions[0].Members {
		names = append(names, member.Name)
	}
	return names
}

func TestRunbookRemovesANodeAtItsNotice(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 5, nil)
	s.uploadArchive()
	s.partitionCount++
	script, first := readScript(t, nodesPage, noticeHeading), s.listArchiveHosts()[0]
	require.NotContains(t, s.requireScript(script, "HOST="+first), "unfinished")
	s.requireScript(checkArchive)

	// Local records that cannot be copied in time are copied from the other replicas afterwards.
	s.requireScript(`churnlog topic alter archive --pause-uploads
		head -c 7500000 /dev/urandom | base64 -w 1000 | tee -a archive.txt | churnlog append archive
		churnlog config set transfer-rate=1MiB`)
	second := s.listArchiveHosts()[0]
	require.Contains(t, s.requireScript(script, "HOST="+second, "DRAIN_TIME=1s"), "unfinished")
	s.requireScript("churnlog config set transfer-rate=unlimited\nchurnlog node remove --if-exists --wait " + second + "\n" + checkArchive)
	s.finishWithout(first, second)
}

func TestRunbookRestoresAndRecoversRemoteSegments(t *testing.T) {
	t.Parallel()
	s, backupDirectory := startBackupShell(t, 4)
	variables := []string{
		"HOST=host-2", "HOSTS=host-1 host-2 host-3 host-4", "LABEL=restore-1", "TOPIC=archive",
		"BACKUPS=" + backupDirectory, fmt.Sprint("PORT=", nodetest.ReservePorts(t).FirstPort),
	}
	followStep := func(heading, checks string) { s.requireScript(readScript(t, backupPage, heading)+checks, variables...) }
	s.uploadArchive()
	followStep("Take a backup", "")
	followStep("Run a drill", checkArchive+"churnlog topic delete archive --yes")
	followStep("Restore one node", checkArchive)
	s.requireScript("churnlog topic delete archive --yes")
	s.finish()

	require.NoError(t, s.Start(s.ctx))
	followStep("Restore the whole cluster", checkArchive)
	s.client.Close()
	s.client = s.NewAdminClient() // the first one is bound to the original's ID
	s.waitFor(admin.Healthy)
	require.NoError(t, poll.WaitUntil(s.ctx, func() error {
		status, err := s.client.GetRemoteStorage(s.ctx)
		if err == nil && status.InheritedBytes == 0 {
			err = fmt.Errorf("expected inherited bytes, actual %+v", status.RemoteUsage)
		}
		return err
	}))

	lostNames := s.listArchiveHosts()[:2]
	killNodes(slices.DeleteFunc(slices.Clone(s.Nodes), func(node *devcluster.Node) bool { return !slices.Contains(lostNames, node.Name) }))
	s.waitForBlocker("churnlog recover plan")
	s.followRecoveryStep("Review the plan")
	s.followRecoveryStep("Apply the plan")
	s.followRecoveryStep("Replace the lost nodes", "HOSTS="+strings.Join(lostNames, " "))
	s.requireScript(checkArchive)
}
