package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// In each case the free space and the 6 MB of WAL, which the node can release, together exceed what it has missed.
func TestNodeReleasesWALSpaceToCatchUp(t *testing.T) {
	const walDirectory, batchBytes = coretest.DataDirectory + "/wal/", 100_000
	for name, test := range map[string]struct {
		missedBytes, freeBytes int
		// damagedFileIndex, unless 0, selects a WAL file. A negative value counts from the end.
		damagedFileIndex int
		// extraSeeds reach timings that seed 1 does not.
		extraSeeds []uint64
		// expectFailure is set while the bug is open.
		expectFailure func(knownbug.Test, string, string, func(require.TestingT))
	}{
		"late damage":                           {missedBytes: 2_000_000, freeBytes: 6 << 20, damagedFileIndex: -3},
		"early damage":                          {missedBytes: 2_000_000, freeBytes: 2 << 20, damagedFileIndex: 1},
		"catch-up exceeds the free space":       {missedBytes: 4_000_000, freeBytes: 2 << 20, extraSeeds: []uint64{35, 92}},
		"replay exceeds the free space":         {missedBytes: 4_000_000, freeBytes: 512 << 10, extraSeeds: []uint64{415}},
		"replay exceeds the preallocated space": {missedBytes: 2_000_000, expectFailure: knownbug.ExpectFailure},
		"one commit may exceed the free space":  {missedBytes: 4_000_000, freeBytes: 2 << 20, damagedFileIndex: 1, extraSeeds: []uint64{2, 18, 24, 82, 173}},
	} {
		runWithSeed := func(t *testing.T, seed uint64) {
			t.Parallel()
			c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 3, Configure: func(config *core.Config) {
				config.WALFileBytes, config.WALBudgetBytes = 1<<20, 64<<20
			}})
			groupIDs, node := c.CreateTopic("events", 6, metadata.TopicSettings{ReplicaCount: 3}).Groups, c.Nodes[2]
			c.WaitUntilBalanced()
			appendBytes := func(totalBytes int) {
				for index := range totalBytes / batchBytes {
					groupID := groupIDs[index%len(groupIDs)]
					require.NoError(t, c.WaitForLeader(groupID).Append(groupID, strings.Repeat("v", batchBytes)).Err)
				}
			}
			appendBytes(5_000_000)
			node.Kill()
			c.Simulator.RunFor(time.Second)
			appendBytes(test.missedBytes)
			c.Simulator.RunFor(5 * time.Second)
			if test.damagedFileIndex != 0 {
				names, err := node.FS.List(walDirectory)
				require.NoError(t, err)
				require.NoError(t, node.FS.FlipBit(walDirectory+names[(len(names)+test.damagedFileIndex)%len(names)], 500_000))
			}
			node.FS.LimitCapacity(node.FS.CountBytes(coretest.DataDirectory) + int64(test.freeBytes))
			node.Start()

			hasCaughtUp := c.Simulator.RunUntil(time.Minute, func() bool {
				return !slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
					status, _ := c.WaitForLeader(groupID).Host.GetStatus(groupID)
					return status.HealthyVoterCount < len(c.Nodes)
				})
			})
			check := func(t require.TestingT) { require.True(t, hasCaughtUp, "the node is still behind") }
			if test.expectFailure == nil {
				check(t)
			} else {
				test.expectFailure(t, "unwritten-segment-pins-wal", "the node is still behind", check)
			}
		}
		for _, seed := range append(test.extraSeeds, 1) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) { runWithSeed(t, seed) })
		}
	}
}
