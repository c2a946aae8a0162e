package node

import "github.com/churnlog/churnlog/internal/core/data/compaction"

func (l *sampleList) addCompaction(stats compaction.Stats) {
	*l = append(*l,
		newGauge("compaction_due_partitions", stats.DueCount, "Partitions whose compaction runs on this node or waits for its turn."),
		newCounter("compaction_passes_total", stats.PassCount, "Compaction passes that have finished."),
		newCounter("compaction_interrupted_passes_total", stats.InterruptedPassCount, "Compaction passes that ended early, for example at a change of leader."),
		newCounter("compaction_failed_passes_total", stats.FailedPassCount, "Compaction passes that ended with an error, such as a damaged segment."),
		newCounter("compaction_read_bytes_total", stats.ReadBytes, "Bytes that compaction has read."),
		newCounter("compaction_written_bytes_total", stats.WrittenBytes, "Bytes that compaction has proposed to the Raft logs."),
	)
}
