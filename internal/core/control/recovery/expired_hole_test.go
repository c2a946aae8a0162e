package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestSurvivorListsNoBlockThatItFreedForALostTrim(t *testing.T) {
	t.Parallel()
	const recordCount, trimOffset = 4, 2
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	groupID := f.groupIDs[0]
	for range recordCount {
		f.appendValue(f.Nodes, groupID, strings.Repeat("v", 100_000))
	}
	f.Simulator.RunFor(time.Minute) // a checkpoint lists the segment
	survivor, lost := f.Nodes[0], f.Nodes[1:]
	require.NoError(t, vfs.ReplaceFile(survivor.FS, "/filler", make([]byte, 32<<20))) // shrinking the WAL frees under 1% of that
	survivor.FS.SetCapacity(survivor.FS.CountBytes("/") * 100 / 97)
	f.WaitUntil("the full node does not lead", func() bool { return findServingNode(lost, groupID) != nil })
	f.Simulator.RunFor(2 * time.Second) // it has measured its usage

	initialBytes, leader := survivor.FS.CountBytes(replicasDirectory), f.WaitForLeader(groupID)
	survivor.StallQueues(time.Hour, "wal-writer")
	trim := &replica.Proposal{GroupID: groupID, Command: partition.EncodeTrim(trimOffset, leader.Clock.GetCommandTime())}
	leader.Host.Propose([]*replica.Proposal{trim}, coretest.RequestTimeout, func() { require.NoError(t, trim.Err) })
	f.WaitUntil("the survivor punches a hole", func() bool { return survivor.FS.CountBytes(replicasDirectory) < initialBytes })
	runOnEach(f.Nodes, (*coretest.Node).Kill)
	survivor.FS.SetCapacity(1 << 40)
	survivor.Start()

	f.runRecovery(survivor)
	f.appendValue(nodeList{survivor}, groupID, "new")
	require.EqualValues(t, trimOffset, getPartition(survivor, groupID).GetOffsets().Start)
	replaceNodes(lost)
	f.requireConvergence()
	for _, node := range f.Nodes {
		require.Len(t, node.ReadRecords(groupID), recordCount-trimOffset+1)
	}
}
