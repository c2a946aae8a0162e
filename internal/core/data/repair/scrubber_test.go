package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestScrubFindsColdDamageAndThenRests(t *testing.T) {
	runWithFixture(t, 3, nil, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		f.flipBit(node, 0, 5) // the header, which no client reads
		require.NoError(t, node.FS.Remove(f.listPaths(node)[1]))
		f.WaitUntil("both files are repaired", func() bool { return node.Repair.GetStats().RepairedFileCount == 2 })
		f.requireEqualFiles(f.leader, node)

		expectedTime := node.Repair.GetStats().LastScrubTime
		require.NotZero(t, expectedTime)
		node.Kill()
		node.Start()
		f.Simulator.RunFor(2 * time.Minute)
		require.Zero(t, node.Repair.GetStats().ScrubbedBytes, "a restart began another pass")
		require.Equal(t, expectedTime, node.Repair.GetStats().LastScrubTime)

		node.Kill()
		require.NoError(t, node.FS.FlipBit(coretest.DataDirectory+"/scrub", 9))
		node.Start()
		f.WaitUntil("a pass replaces the damaged cursor", func() bool { return node.Repair.GetStats().ScrubPassCount == 1 })
	})
}

func TestScrubKeepsItsRateAndResumesAfterRestarts(t *testing.T) {
	const (
		bytesPerSecond = 32 << 10
		uptime         = 11 * time.Second // a pass takes 22 s
	)
	configure := func(config *core.Config) {
		config.ScrubInterval, config.ScrubBytesPerSecond, config.CatchUpChunkBytes = time.Second, bytesPerSecond, 256
	}
	runWithFixture(t, 3, configure, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		f.flipBit(node, 1, 100) // 16 s into the pass
		for restartCount := 0; node.Repair.GetStats().RepairedFileCount == 0; restartCount++ {
			require.Less(t, restartCount, 3)
			node.PowerOff()
			node.Start()
			f.Simulator.RunFor(uptime)
			require.Less(t, float64(node.Repair.GetStats().ScrubbedBytes), bytesPerSecond*uptime.Seconds())
		}
		f.requireEqualFiles(f.leader, node)
	})
}

func TestScrubOfFewBytesRunsBelowItsRateLimit(t *testing.T) {
	const (
		bytesPerSecond = 32 << 10
		maxSlowdown    = 16
		duration       = 20 * time.Second
	)
	configure := func(config *core.Config) { config.ScrubBytesPerSecond, config.CatchUpChunkBytes = bytesPerSecond, 256 }
	runWithFixture(t, 3, configure, func(t *testing.T, f *fixture) {
		service := f.followers[0].Repair
		f.WaitUntil("the pass starts", func() bool { return service.GetStats().ScrubbedBytes > 0 })
		startBytes := service.GetStats().ScrubbedBytes
		f.Simulator.RunFor(duration)
		require.InEpsilon(t, bytesPerSecond/maxSlowdown*duration.Seconds(), service.GetStats().ScrubbedBytes-startBytes, 0.1)
	})
}

func TestScrubYieldsWhileAppendsAreDelayed(t *testing.T) {
	const bytesPerSecond = 32 << 10
	configure := func(config *core.Config) {
		config.ScrubInterval, config.ScrubBytesPerSecond, config.CatchUpChunkBytes = time.Second, bytesPerSecond, 256
	}
	runWithFixture(t, 3, configure, func(t *testing.T, f *fixture) {
		measureRate := func() uint64 {
			f.Simulator.RunFor(500 * time.Millisecond)
			startBytes := f.leader.Repair.GetStats().ScrubbedBytes
			f.Simulator.RunFor(time.Second)
			return f.leader.Repair.GetStats().ScrubbedBytes - startBytes
		}
		f.StartWorkload(f.CreateTopic("load", 6, metadata.TopicSettings{ReplicaCount: 3}).Groups)
		require.Greater(t, measureRate(), uint64(bytesPerSecond*3/4))
		for _, follower := range f.followers {
			f.Fabric.SetDelay(f.leader.HostName, follower.HostName, 20*time.Millisecond)
		}
		require.InEpsilon(t, bytesPerSecond/2, measureRate(), 0.1)
	})
}
