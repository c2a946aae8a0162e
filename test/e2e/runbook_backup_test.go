package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	backupPage = "runbooks/backup.md"
	// checkLedger requires that a user from before the backup reads exactly the records from before it.
	checkLedger = `churnlog read ledger --user auditor --password-file password --ca-file ca.pem | cmp - <(seq 1000)` + "\n"
)

// addLocalCommands runs each of commandLines for real, without sudo and with the paths of the node.
func (s *runbookShell) addLocalCommands(backupDirectory string, commandLines ...string) {
	for _, commandLine := range commandLines {
		s.remoteCommands[commandLine] = func(node *devcluster.Node) error {
			script := strings.NewReplacer("sudo -u churnlog ", "", "sudo ", "", "/var/lib/churnlog", node.DataDirectory,
				"/var/backups/churnlog.tar", filepath.Join(backupDirectory, node.Name+".tar")).Replace(commandLine)
			if output, err := s.runScript(s.ctx, s.directory, `mkdir -p "$DATA_DIRECTORY"; `+script, "DATA_DIRECTORY="+node.DataDirectory); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}
	}
}

func startBackupShell(t *testing.T, nodeCount int) (s *runbookShell, backupDirectory string) {
	s, backupDirectory = startRunbookShell(t, nodeCount, nil), t.TempDir()
	s.addLocalCommands(backupDirectory,
		"sudo tar -C /var/lib/churnlog -cf /var/backups/churnlog.tar.new .",
		"sudo sync /var/backups/churnlog.tar.new",
		"sudo mv /var/backups/churnlog.tar.new /var/backups/churnlog.tar",
		"sudo sync -f /var/backups/churnlog.tar",
		"sudo tar -C /var/lib/churnlog -xf /var/backups/churnlog.tar",
		"sudo tar -C /var/lib/churnlog -xf /var/backups/churnlog.tar --exclude ./shutdown",
		"sudo tar -tf /var/backups/churnlog.tar ./identity",
		`sudo env LC_ALL=C tar -tRf /var/backups/churnlog.tar ./identity | grep "Block of NULs"`,
		"sudo find /var/lib/churnlog -maxdepth 0 -empty | grep .",
		"sudo -u churnlog churnlog fork restore-1 --data-dir /var/lib/churnlog --yes")
	matchCluster := "sudo tar -xOf /var/backups/churnlog.tar ./identity | od -An -v -tx1 | tr -dc 0-9a-f | grep -o " + s.waitFor(admin.Healthy).ClusterID
	s.addLocalCommands(backupDirectory, matchCluster)
	for nodeID := 1; nodeID <= nodeCount+1; nodeID++ {
		s.addLocalCommands(backupDirectory, fmt.Sprintf("%s04%02x", matchCluster, nodeID))
	}
	return s, backupDirectory
}

func TestRunbookBackupSurvivesAFailureAndRejectsATruncatedArchive(t *testing.T) {
	t.Parallel()
	s, backupDirectory := startBackupShell(t, 3)
	backup, variables := readScript(t, backupPage, "Take a backup"), []string{"HOST=host-2", "HOSTS=host-1 host-2 host-3", "LABEL=restore-1"}
	archivePath := filepath.Join(backupDirectory, "host-2.tar")
	require.NoError(t, os.WriteFile(archivePath, []byte("previous"), 0o600))
	s.requireScript("churnlog config set rebalancing=off")

	// A directory in place of the new archive fails the copy, and leaves host-2 stopped.
	require.NoError(t, os.Mkdir(archivePath+".new", 0o700))
	output, err := s.runScript(s.ctx, s.directory, backup, variables...)
	require.Error(t, err)
	require.Contains(t, output, "Is a directory")
	s.requireScript("grep -x previous " + archivePath)
	require.NoError(t, os.Remove(archivePath+".new"))
	s.requireScript(backup+"churnlog config get rebalancing | grep -x off", variables...)
	s.finish()

	require.NoError(t, s.Start(s.ctx))
	s.requireScript("churnlog topic create pair --replicas 2\n"+backup, variables...)

	// tar itself accepts an archive that ends before the header of a member.
	s.requireScript(`truncate -s "$(LC_ALL=C tar -tRf "$ARCHIVE" | awk 'END { print $2 * 512 }')" "$ARCHIVE"
		tar -tf "$ARCHIVE" ./identity`, "ARCHIVE="+archivePath)
	for _, heading := range []string{"Restore one node", "Restore the whole cluster"} {
		output, err = s.runScript(s.ctx, s.directory, readScript(t, backupPage, heading), variables...)
		require.Error(t, err, heading)
		require.Contains(t, output, "Block of NULs", heading)
	}
	s.waitFor(admin.Healthy)
}

func TestRunbookBacksUpAndRestores(t *testing.T) {
	t.Parallel()
	s, backupDirectory := startBackupShell(t, 4)
	variables := []string{
		"HOST=host-2", "HOSTS=host-1 host-2 host-3 host-4", "LABEL=restore-1", "TOPIC=ledger",
		"BACKUPS=" + backupDirectory, fmt.Sprint("PORT=", nodetest.ReservePorts(t).FirstPort),
	}
	followStep := func(heading, checks string) { s.requireScript(readScript(t, backupPage, heading)+checks, variables...) }
	s.requireScript(`churnlog topic create ledger --partitions 1 --replicas 3
		seq 1000 | churnlog append ledger
		echo auditor-password > password
		churnlog user create auditor --role read --new-password-file password
		churnlog secret export-ca > ca.pem`)
	originalID := s.waitFor(admin.Healthy).ClusterID

	followStep("Take a backup", "echo later | churnlog append ledger")
	followStep("Run a drill", checkLedger+"echo drill | churnlog append ledger")
	followStep("Restore one node", "churnlog read ledger | cmp - <(seq 1000; echo later)")
	s.requireScript(readScript(t, nodesPage, "Rebuild machines"), "HOSTS=host-2")
	output, err := s.runScript(s.ctx, s.directory, readScript(t, backupPage, "Restore one node"), variables...)
	require.Error(t, err)
	require.Contains(t, output, "the archive of host-2 is not from its member with ID 5")
	s.requireScript("churnlog topic delete ledger --yes")
	s.finish()

	require.NoError(t, s.Start(s.ctx))
	followStep("Restore the whole cluster", checkLedger)
	s.client.Close()
	s.client = s.NewAdminClient() // the first one is bound to originalID
	require.NotEqual(t, originalID, s.waitFor(admin.Healthy).ClusterID)

	// The archives have originalID.
	s.remoteCommands[stopCommand] = func(*devcluster.Node) error { return errors.New("the node must keep running") }
	output, err = s.runScript(s.ctx, s.directory, readScript(t, backupPage, "Restore one node"), variables...)
	require.Error(t, err)
	require.Contains(t, output, "the archive of host-2 is not from cluster")
	s.startLoad()
	s.requireScript("churnlog topic delete ledger --yes")
	s.finish()
}

func TestRunbookRestoreRefusesWhileALaterMemberHasData(t *testing.T) {
	t.Parallel()
	s, _ := startBackupShell(t, 3)
	restore, variables := readScript(t, backupPage, "Restore the whole cluster"), []string{"HOSTS=host-1 host-2 host-3", "LABEL=restore-1"}
	variables = append(variables, "CHURNLOG_ADMIN="+strings.Join(s.ListAdminAddresses(), ",")) // omits the later member
	requireRefusal := func(preamble, expectedMessage string) {
		t.Helper()
		output, err := s.runScript(s.ctx, s.directory, preamble+"\n"+restore, variables...)
		require.Error(t, err, output)
		require.Contains(t, output, expectedMessage)
		require.NoError(t, s.Nodes[0].CheckRunning())
	}
	s.finish()
	require.NoError(t, s.Start(s.ctx))
	s.requireScript(readScript(t, backupPage, "Take a backup"), variables...)
	_, err := s.AddNode()
	require.NoError(t, err)
	require.NoError(t, s.Start(s.ctx))

	const hasData, hideCluster = "host-4 is not in HOSTS", "churnlog() { return 1; }"
	requireRefusal("", hasData)
	requireRefusal(hideCluster, "INVENTORY")
	requireRefusal(hideCluster+"; INVENTORY='host-1 host-4'", hasData)
	requireRefusal("ssh host-4 "+stopCommand, hasData) // a reboot would start it again
	s.requireScript("ssh host-4 sudo find /var/lib/churnlog -mindepth 1 -delete\n"+restore, variables...)
}
