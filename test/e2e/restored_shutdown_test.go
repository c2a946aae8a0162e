package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func TestTwoRestoredArchivesAfterTrustDiskKeepCommittedRecords(t *testing.T) {
	t.Parallel()
	s, backupDirectory := startRunbookShell(t, 5, nil), t.TempDir()
	s.requireScript("churnlog topic create ledger --partitions 1 --replicas 5")
	s.finish()
	require.NoError(t, s.Start(s.ctx))
	s.waitFor(admin.Healthy)
	restored, intact, missing := s.Nodes[:2], s.Nodes[2], s.Nodes[3:]
	s.stopNodes(syscall.SIGUSR1)
	for _, node := range s.Nodes {
		require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
	}
	for _, node := range restored {
		require.NoError(t, os.CopyFS(filepath.Join(backupDirectory, node.Name), os.DirFS(node.DataDirectory)))
		require.NoError(t, node.Start())
	}
	require.NoError(t, intact.Start())
	s.requireScript(`until churnlog recover trust-disk --yes || true; echo committed | churnlog append ledger --timeout 3s; do :; done`)

	killNodes(s.Nodes[:3])
	for index, node := range restored {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(backupDirectory, node.Name), node.DataDirectory))
		require.NoError(t, rebootMachine(node))
		require.NoError(t, missing[index].Start())
	}
	output, err := s.runScript(s.ctx, s.directory, "echo late | churnlog append ledger --timeout 5s")
	require.Error(t, err, "four nodes elected a leader without the committed record: %s", output)
	require.NoError(t, intact.Start())
	s.requireScript("churnlog status --wait-healthy; churnlog read ledger | grep committed")
}
