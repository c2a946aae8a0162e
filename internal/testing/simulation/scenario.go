package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/core/raft"
)

// scenario holds the settings that stay fixed during a run.
type scenario struct {
	// The operator adds machines while fewer than nodeCount nodes are active, and
	// never leaves fewer than minActiveCount.
	nodeCount, minActiveCount int
	initialNodeCount          int
	zoneCount                 int
	maxClockOffset            time.Duration
	maxDiskLatency            time.Duration

	deadNodeTimeout   time.Duration
	maxTailAge        time.Duration
	scrubInterval     time.Duration
	walFileBytes      int64
	walBudgetBytes    int64
	catchUpChunkBytes int64
	raftLimits        raft.Limits

	producerCount  int
	appendInterval time.Duration // of each producer
	maxValueBytes  int
	churnInterval  time.Duration
	churnWeights   weights // of churnOperations

	warmUpTime, faultTime time.Duration
	faultInterval         time.Duration
	faultWeights          weights // of faultKinds
	// triggerProbability applies to each rare step of a replica, after which its machine gets a fault.
	triggerProbability float64
	// These apply to each Raft message.
	lossProbability, duplicationProbability, delayProbability float64
	// mutesProbes is false if read probes still reach a muted leader that its groups have replaced.
	mutesProbes bool
}

func drawScenario(random *rand.Rand) scenario {
	const millisecond = time.Millisecond
	drawn := scenario{
		nodeCount:      chooseOne(random, 1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 6, 6, 7, 7, 8, 9),
		zoneCount:      chooseOne(random, 1, 1, 2, 3),
		maxClockOffset: chooseOne(random, millisecond, 5*time.Second),
		maxDiskLatency: chooseOne(random, millisecond, 10*millisecond, 100*millisecond),

		deadNodeTimeout:   chooseOne(random, 2*time.Second, 5*time.Second, 5*time.Minute),
		maxTailAge:        chooseOne(random, 50*millisecond, time.Second, 10*time.Second, 10*time.Second),
		scrubInterval:     chooseOne(random, 3*time.Second, 15*time.Second),
		walFileBytes:      chooseOne[int64](random, 4<<10, 8<<10, 16<<10),
		catchUpChunkBytes: chooseOne[int64](random, 1<<10, 4<<10, 64<<10),
		raftLimits:        *raft.DefaultLimits(),

		producerCount:  drawInt(random, 1, 5),
		appendInterval: chooseOne(random, 40*millisecond, 150*millisecond, time.Second),
		maxValueBytes:  chooseOne(random, 32, 32, 512, 512, 8<<10),
		churnInterval:  chooseOne(random, 300*millisecond, time.Second, 3*time.Second),
		churnWeights:   drawWeights(random, len(churnOperations)),

		warmUpTime:             chooseOne(random, 0, 3*time.Second, 3*time.Second),
		faultTime:              chooseOne(random, 10*time.Second, 30*time.Second, time.Minute),
		faultInterval:          chooseOne(random, 400*millisecond, time.Second, 3*time.Second),
		faultWeights:           drawWeights(random, len(faultKinds)),
		triggerProbability:     chooseOne(random, 0, 0.005, 0.03),
		lossProbability:        chooseOne(random, 0, 0.01, 0.15),
		duplicationProbability: chooseOne(random, 0, 0.01, 0.15),
		delayProbability:       chooseOne(random, 0, 0.01, 0.15, 0.5),
	}
	drawn.minActiveCount = min(drawn.nodeCount, chooseOne(random, 1, 3, 3, 3, 5, 5, 5))
	drawn.initialNodeCount = drawn.nodeCount
	if drawBool(random, 0.1) {
		drawn.initialNodeCount = 1
	}
	drawn.walBudgetBytes = drawn.walFileBytes * chooseOne[int64](random, 2, 4)
	if drawBool(random, 0.5) {
		drawn.raftLimits.MaxMessageBytes = chooseOne[int64](random, 1, 1<<10)
		drawn.raftLimits.MaxInflightBytes = chooseOne[int64](random, 512, 8<<10)
		drawn.raftLimits.MaxLagBytes = chooseOne[int64](random, 512, 8<<10)
	}
	drawn.mutesProbes = drawBool(random, 0.3)
	return drawn
}

// mayOverloadLearner reports whether the known issue slow-learner-never-finishes can occur: a reduced flow
// control window may admit only one entry per sync, and the producers append more than one per maxDiskLatency.
func (s *scenario) mayOverloadLearner() bool {
	return s.raftLimits.MaxInflightBytes < raft.DefaultLimits().MaxInflightBytes && s.appendInterval < time.Duration(s.producerCount)*s.maxDiskLatency
}
