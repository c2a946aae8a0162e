//go:build volumes && linux

package e2e

import (
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const volumeBytes = 400 << 20

// It mounts file systems, so `make test-volumes` runs it in a mount namespace of its own.
func TestPartitionOutgrowsEveryDiskThreeTimesDuringRebuilds(t *testing.T) {
	c := startRemoteClusterWith(t, func(_ int, node *devcluster.Node) {
		mountPoint := t.TempDir()
		require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, fmt.Sprint("size=", volumeBytes)))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
		node.DataDirectory = filepath.Join(mountPoint, "data")
	})
	c.requireCommand("remote-storage set file://" + t.TempDir())
	require.NoError(t, c.enableRemoteStorage())
	var producer sync.WaitGroup
	defer producer.Wait()
	for _, node := range c.Nodes {
		targetBytes := c.endOffset*historyValueBytes + 3*volumeBytes/int64(len(c.Nodes))
		producer.Go(func() {
			var err error
			for err == nil && c.endOffset*historyValueBytes < targetBytes {
				err = c.produceSegment()
			}
			assert.NoError(t, err)
		})
		c.rebuildNode(node)
		producer.Wait()
	}
	c.waitUntilUploaded()
	t.Log(c.requireCommand("remote-storage status"), c.requireCommand("verify --remote"))
	c.requireHistory(0)

	expected, actual, brokers := sha256.New(), sha256.New(), strings.Join(c.ListKafkaAddresses(), ",")
	for offset := range c.endOffset {
		expected.Write(newHistoryValue(offset))
	}
	consumer := exec.CommandContext(c.ctx, "kcat", "-b", brokers, "-C", "-t", historyTopic, "-e", "-q", "-f", "%s")
	consumer.Stdout = actual
	require.NoError(t, consumer.Run())
	require.Equal(t, expected.Sum(nil), actual.Sum(nil))
	middle := c.endOffset / 2
	found, err := exec.CommandContext(c.ctx, "kcat", "-b", brokers, "-C", "-t", historyTopic, "-q", "-c", "1", "-f", "%o", "-o", fmt.Sprint("s@", historyStartMillis+middle)).Output()
	require.NoError(t, err)
	require.Equal(t, strconv.FormatInt(middle, 10), string(found))
	c.finish()
}
