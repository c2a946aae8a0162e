package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const upgradePage = "runbooks/upgrade.md"

func TestRunbookUpgradesGoesBackAndFinalizes(t *testing.T) {
	t.Parallel()
	// The overlay adds a file that raises the highest supported cluster version.
	nextBinaryPath := filepath.Join(t.TempDir(), "churnlog")
	output, err := exec.Command("go", "build", "-overlay", "testdata/next-release/overlay.json", "-o", nextBinaryPath, "../../cmd/churnlog").CombinedOutput()
	require.NoError(t, err, "%s", output)
	s := startRunbookShell(t, 3, nil)
	s.addPackage("current.deb", binaryPath)
	s.addPackage("next.deb", nextBinaryPath)
	install, finalize := readScript(t, upgradePage, "Install a release"), readScript(t, upgradePage, "Finalize")

	s.requireScript(install, "HOSTS=host-1 host-2 host-3", "PACKAGE=next.deb")
	require.Contains(t, s.requireScript(install, "HOSTS=host-3", "PACKAGE=current.deb"), formatClusterVersion(version.Supported.Max))
	refusal, err := s.runScript(s.ctx, s.directory, finalize)
	require.Error(t, err)
	require.Contains(t, refusal, `node "host-3" runs release`)
	s.requireScript(install, "HOSTS=host-3", "PACKAGE=next.deb")
	require.Contains(t, s.requireScript(finalize, "CHURNLOG_ADMIN="+s.Nodes[0].AdminAddress), formatClusterVersion(version.Supported.Max+1))

	downgraded := s.Nodes[0]
	downgraded.BinaryPath = binaryPath
	require.NoError(t, downgraded.Restart())
	exitStatus, err := downgraded.WaitForExit(s.ctx)
	require.NoError(t, err)
	require.Equal(t, 1, exitStatus)
	log, err := os.ReadFile(downgraded.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log),
		fmt.Sprintf("the cluster has version %d, and the node supports %s; install a newer release", version.Supported.Max+1, version.Supported))
	downgraded.BinaryPath = nextBinaryPath
	require.NoError(t, downgraded.Start())
	s.finish()
}

func TestRunbookUpgradesWithATopicOfTwoReplicas(t *testing.T) {
	t.Parallel()
	s := startRunbookShell(t, 3, nil)
	s.addPackage("current.deb", binaryPath)
	script := "churnlog topic create pair --replicas 2\n" + readScript(t, upgradePage, "Install a release")
	require.Contains(t, s.requireScript(script, "HOSTS=host-1 host-2 host-3", "PACKAGE=current.deb"), formatClusterVersion(version.Supported.Max))
	s.requireScript("churnlog topic delete pair --yes")
	s.finish()
}

// addPackage lets scripts install a package that has the executable at path.
func (s *runbookShell) addPackage(name, path string) {
	s.remoteCommands["sudo dpkg --install --force-confold "+name] = func(node *devcluster.Node) error {
		node.BinaryPath = path
		return nil
	}
}

func formatClusterVersion(number version.Number) string {
	return fmt.Sprintln("cluster version", number)
}
