package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/compaction"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	// compactionProbability applies to the seeds without remote storage, whose checks expect the producers' batches.
	compactionProbability      = 0.45
	compactionOperatorInterval = 300 * time.Millisecond
	policyChangeProbability    = 0.05
	tombstoneProbability       = 0.2
	// nullKeyProbability stands for the records that precede the policy.
	nullKeyProbability = 0.03
)

// compactionWorkload gives the producers' records keys, and changes the cleanup policies of the topics.
// check_compaction.go has its checks.
type compactionWorkload struct {
	baseWorkload
	random *rand.Rand
	limits compaction.Limits
	// These apply to every compacted topic of the run.
	settings                    metadata.CompactionSettings
	segmentMillis, segmentBytes int64

	keyCount   int
	partitions map[identity.GroupID]*keyedPartition
}

func newCompactionWorkload(s *simulation) workload {
	random := s.newRandomStream("compaction")
	isRemote := func(other workload) bool { _, isRemote := other.(*remoteWorkload); return isRemote }
	if !drawBool(random, compactionProbability) || slices.ContainsFunc(s.workloads, isRemote) {
		return inactiveWorkload{}
	}
	w := &compactionWorkload{
		baseWorkload: baseWorkload{s}, random: random, keyCount: chooseOne(random, 3, 20, 200), partitions: map[identity.GroupID]*keyedPartition{},
		limits: compaction.Limits{KeyMapBytes: chooseOne(random, 256, 16<<10), ReadBytes: chooseOne(random, 2<<10, 64<<10), ChunkBytes: chooseOne(random, 1<<10, 16<<10)},
		settings: metadata.CompactionSettings{
			DeleteRetentionMillis: metadata.NewOverride(chooseOne[int64](random, 0, 1500, 5000)),
			MinLagMillis:          chooseOne[int64](random, 0, 0, 2000),
			MaxLagMillis:          chooseOne[int64](random, 2000, 6000),
			MinDirtyRatio:         metadata.NewOverride(chooseOne(random, 0, 0.5, 1)),
		},
		segmentMillis: chooseOne[int64](random, 0, 300),
		segmentBytes:  chooseOne[int64](random, 0, 2<<10, 32<<10),
	}
	w.limits.ReportBytes = chooseOne[int64](s.newRandomStream("compaction reports"), 0, 1, 8<<10)
	s.editBatch = w.addKeys
	return w
}

func (w *compactionWorkload) configureProcess(_ *process, _ *core.Environment, config *core.Config) {
	config.CompactionLimits = w.limits
}

func (w *compactionWorkload) start() {
	w.simulation.repeatActionWith(w.random, compactionOperatorInterval, w.changePolicy)
}

// addKeys makes a few keys far busier than the others.
func (w *compactionWorkload) addKeys(batch *recordbatchtest.Batch) {
	batch.Compression = chooseOne(w.random, recordbatch.CompressionNone, recordbatch.CompressionNone, recordbatch.CompressionSnappy)
	for index := range batch.Records {
		record := &batch.Records[index]
		if !drawBool(w.random, nullKeyProbability) {
			record.Key = fmt.Append(nil, w.random.IntN(w.keyCount)>>w.random.IntN(4))
		}
		if drawBool(w.random, tombstoneProbability) {
			record.Value = nil
		}
	}
}

// changePolicy soon makes each topic compacted, and rarely changes the policy of one that is.
func (w *compactionWorkload) changePolicy() {
	o := w.simulation.operator
	topic := chooseOne(w.random, o.listTopics()...)
	if o.request != nil || o.isConverging || len(topic.Groups) == 0 || topic.Settings.Compaction.Policy.Compacts() && !drawBool(w.random, policyChangeProbability) {
		return
	}
	policy, segmentMillis := chooseOne(w.random, metadata.CleanupCompact, metadata.CleanupCompact, metadata.CleanupCompactDelete, metadata.CleanupDelete), w.segmentMillis
	if !policy.Compacts() {
		segmentMillis = 0
	}
	o.request = &controller.Request{AlterTopic: &controller.AlterTopic{
		ID: topic.ID, RetentionTime: &topic.Settings.RetentionTime, RetentionBytes: &topic.Settings.RetentionBytes,
		SegmentMillis: &segmentMillis, SegmentBytes: &w.segmentBytes,
		Compaction: metadata.CompactionChange{
			Policy: &policy, DeleteRetentionMillis: &w.settings.DeleteRetentionMillis, MinDirtyRatio: &w.settings.MinDirtyRatio,
			MinLagMillis: &w.settings.MinLagMillis, MaxLagMillis: &w.settings.MaxLagMillis,
		},
	}}
}
