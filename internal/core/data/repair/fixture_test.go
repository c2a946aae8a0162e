package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	seedCount   = 2
	recordCount = 100
	valueBytes  = 7000
	// cacheExpiryTime is how long it takes until no buffer or descriptor hides damage.
	cacheExpiryTime = 11 * time.Second
)

// fixture is a cluster with one partition that has a rolled and an active segment.
type fixture struct {
	*coretest.Cluster
	t         *testing.T
	topic     metadata.Topic
	groupID   identity.GroupID
	leader    *coretest.Node
	followers []*coretest.Node
}

func runWithFixture(t *testing.T, replicaCount int, configure func(*core.Config), test func(*testing.T, *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: replicaCount, Configure: configure})}
		f.topic = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: replicaCount, RetentionBytes: 4 << 20})
		f.groupID = f.topic.Groups[0]
		f.WaitUntilBalanced()
		f.leader = f.WaitForLeader(f.groupID)
		for _, node := range f.Nodes {
			if node != f.leader {
				f.followers = append(f.followers, node)
			}
		}
		f.appendRecords(recordCount)
		f.Simulator.RunFor(cacheExpiryTime)
		require.Len(t, f.listPaths(f.leader), 2)
		test(t, f)
	})
}

func formatValue(offset int64) string { return fmt.Sprint(offset, strings.Repeat("v", valueBytes)) }

func (f *fixture) appendRecords(count int) {
	for range count {
		require.NoError(f.t, f.leader.Append(f.groupID, formatValue(f.getMachine(f.leader).GetOffsets().End)).Err)
	}
}

func (f *fixture) getStatus(node *coretest.Node) replica.Status {
	status, _ := node.Host.GetStatus(f.groupID)
	return status
}

func (f *fixture) getMachine(node *coretest.Node) *partition.Machine {
	return f.getStatus(node).Machine.(*partition.Machine)
}

func (f *fixture) listPaths(node *coretest.Node) []string {
	var paths []string
	for _, file := range f.getMachine(node).TakeSnapshot().Files() {
		paths = append(paths, fmt.Sprintf("%s/replicas/%d/%s", coretest.DataDirectory, f.getStatus(node).ReplicaID, file.Name))
	}
	return paths
}

func (f *fixture) flipBit(node *coretest.Node, fileIndex int, offset int64) {
	require.NoError(f.t, node.FS.FlipBit(f.listPaths(node)[fileIndex], offset))
}

// isReadable reads each record as a client would. A read may fail, but not return a wrong record.
func (f *fixture) isReadable(node *coretest.Node) bool {
	machine, isReadable := f.getMachine(node), true
	offsets := machine.GetOffsets()
	for offset := offsets.End - 1; offset >= offsets.Start; offset-- { // backward, so that each read needs the index
		batches, err := machine.Read(nil, offset, offset+1, 1, true)
		if err != nil {
			require.ErrorIs(f.t, err, codec.ErrCorruption)
			isReadable = false
			continue
		}
		records, err := recordbatchtest.Decode(batches)
		require.NoError(f.t, err)
		require.Equal(f.t, formatValue(offset), string(records[0].Value))
	}
	return isReadable
}

func (f *fixture) waitForRepairs(node *coretest.Node) time.Duration {
	f.t.Helper()
	return f.WaitUntil(node.Config.Name+" has repaired its files", func() bool {
		stats := node.Repair.GetStats()
		return stats.RepairedFileCount > 0 && stats.DamagedFileCount == 0
	})
}

func (f *fixture) requireEqualFiles(expected, actual *coretest.Node) {
	f.t.Helper()
	readChecksums := func(node *coretest.Node) (checksums []uint32) {
		for _, path := range f.listPaths(node) {
			content, err := vfs.ReadFile(node.FS, path)
			require.NoError(f.t, err)
			checksums = append(checksums, codec.Checksum(content))
		}
		return checksums
	}
	require.Equal(f.t, readChecksums(expected), readChecksums(actual))
}
