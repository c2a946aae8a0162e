//go:build upgrade

package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

var previousBinaryPath = flag.String("previous-binary", "", "executable of the previous release")

func TestPreviousReleaseUpgradesUnderLoad(t *testing.T) {
	require.FileExists(t, *previousBinaryPath, "-previous-binary")
	s := startRunbookShell(t, 4, func(_ int, node *devcluster.Node) { node.BinaryPath = *previousBinaryPath })
	s.addPackage("previous.deb", *previousBinaryPath)
	s.addPackage("current.deb", binaryPath)
	previousVersion, _, _ := strings.Cut(s.requireScript("churnlog upgrade status"), "\n")
	require.Regexp(t, `^cluster version \d+$`, previousVersion)
	require.NotContains(t, formatClusterVersion(version.Supported.Max), previousVersion)
	var areExitsOrderly atomic.Bool
	stopCommits := s.startOffsetCommits(&areExitsOrderly)
	install := readScript(t, upgradePage, "Install a release")

	// Each release recovers through the other one, and copies its files.
	s.requireScript(install, "HOSTS=host-1 host-2", "PACKAGE=current.deb")
	s.rebootAndRebuild(s.Nodes[1])
	s.rebootAndRebuild(s.Nodes[2])

	// The previous release opens a directory that this one has changed, and one that it has created.
	require.NoError(t, rebootMachine(s.Nodes[0]))
	s.waitFor(admin.Healthy)
	areExitsOrderly.Store(true)
	s.requireScript(install, "HOSTS=host-1 host-2", "PACKAGE=previous.deb")
	areExitsOrderly.Store(false)

	output := s.requireScript(install, "HOSTS=host-1 host-2 host-3 host-4", "PACKAGE=current.deb")
	require.Contains(t, output, previousVersion)
	require.Contains(t, s.requireScript(readScript(t, upgradePage, "Finalize")), formatClusterVersion(version.Supported.Max))
	s.waitForAppends()
	s.rebootAndRebuild(s.Nodes[3])
	require.NoError(t, stopCommits())
	s.finish()
	requireNoDamageInLogs(t, s.Nodes)
}

func (s *runbookShell) rebootAndRebuild(node *devcluster.Node) {
	s.t.Helper()
	require.NoError(s.t, rebootMachine(node))
	require.NoError(s.t, node.WaitUntilReady(s.ctx))
	s.waitFor(admin.Healthy)
	s.requireScript("churnlog node remove --wait " + node.Name)
	require.NoError(s.t, node.Rejoin(s.ctx))
	s.waitFor(admin.Balanced)
}

// startOffsetCommits commits increasing offsets and fetches each. stop returns the first failure.
func (c *loadedCluster) startOffsetCommits(areExitsOrderly *atomic.Bool) (stop func() error) {
	client, err := kadm.NewOptClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...))...)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	stopCtx, cancel := context.WithCancel(c.ctx)
	var committer errgroup.Group
	committer.Go(func() error {
		for offset := int64(1); wakeup.Sleep(stopCtx, 20*time.Millisecond); offset++ {
			// franz-go does not retry a refused connection to the coordinator that it has cached, and
			// neither a rebooted machine nor an exit of the previous release names another one.
			mayBeRefused := !areExitsOrderly.Load()
			if err := commitAndFetchOffset(c.ctx, client, offset); err != nil && (!mayBeRefused || !errors.Is(err, syscall.ECONNREFUSED)) {
				return err
			}
		}
		return commitAndFetchOffset(c.ctx, client, 0)
	})
	return func() error {
		cancel()
		return committer.Wait()
	}
}

func commitAndFetchOffset(ctx context.Context, client *kadm.Client, offset int64) error {
	offsets := kadm.Offsets{}
	offsets.AddOffset(topicName, 0, offset, -1)
	if err := client.CommitAllOffsets(ctx, "billing", offsets); err != nil {
		return fmt.Errorf("commit offset %d: %w", offset, err)
	}
	fetched, err := client.FetchOffsets(ctx, "billing")
	if err != nil {
		return fmt.Errorf("fetch offset %d: %w", offset, err)
	}
	if actual, _ := fetched.Lookup(topicName, 0); actual.At != offset {
		return fmt.Errorf("committed offset: expected %d, actual %+v", offset, actual)
	}
	return nil
}
