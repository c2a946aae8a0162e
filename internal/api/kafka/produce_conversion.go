package kafka

import (
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// maxConversionGrowthBytes bounds by how much the compression.type of its topics may enlarge one request.
const maxConversionGrowthBytes = 32 << 20

// getRecordTime returns the time by which timestamps are set or judged. commandTime is zero while the cluster has agreed on none.
func getRecordTime(commandTime time.Time) (unixMillis int64) {
	if commandTime.IsZero() {
		return time.Now().UnixMilli()
	}
	return commandTime.UnixMilli()
}

// getTimestampRange returns nil unless settings bound the timestamps of producers.
func getTimestampRange(settings *metadata.RecordSettings, commandTime time.Time) *recordbatch.TimeRange {
	before, after := settings.MaxMillisBefore, settings.MaxMillisAfter
	if settings.UsesAppendTime || !before.IsSet && !after.IsSet {
		return nil
	}
	nowMillis, permitted := getRecordTime(commandTime), recordbatch.TimeRange{MinMillis: math.MinInt64, MaxMillis: math.MaxInt64}
	if before.IsSet {
		permitted.MinMillis = nowMillis - before.Value
	}
	if after.IsSet {
		permitted.MaxMillis = nowMillis + min(after.Value, math.MaxInt64-nowMillis)
	}
	return &permitted
}

// convertBatch gives the valid batch of t the codec and the timestamps of its topic. It changes nothing unless isDecided.
func (p *produce) convertBatch(batch *producedBatch, t *target, commandTime time.Time, budget *recordbatch.Budget) (refused refusal, isDecided bool) {
	compression := recordbatch.Compression(t.records.Compression - 1)
	if t.records.Compression != metadata.CompressionOfProducer && compression != recordbatch.Header(t.batch).GetCompression() {
		converted, err := recordbatch.Recompress(t.batch, compression, min(t.maxBatchBytes, len(t.batch)+maxConversionGrowthBytes-p.growthBytes), budget)
		if err != nil {
			return translateError(err, batchErrorCodes, kerr.InvalidRecord), !errors.Is(err, recordbatch.ErrOverBudget)
		}
		p.growthBytes, t.batch = p.growthBytes+max(len(converted)-len(t.batch), 0), converted
	}
	if t.records.UsesAppendTime {
		batch.result.LogAppendTime = getRecordTime(commandTime)
		recordbatch.Header(t.batch).SetAppendTime(batch.result.LogAppendTime)
	}
	return refusal{}, true
}

// reserveGrowth extends the memory of the call to its converted batches. A call that waits holds none, or two could wait for each other.
func (p *produce) reserveGrowth() {
	if p.growthBytes > 0 {
		sizeBytes := p.call.memory.GetSizeBytes() + p.growthBytes
		p.call.memory.Release()
		_ = p.connection.reserveCall(p.call, sizeBytes) // fails only once the connection reads no further request
	}
}
