package audit

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// burstTopic gets the bursts. Only `verify` reads it.
	burstTopic = "bursts"
	// A burst exceeds the 64 MiB after which a replica is checkpointed.
	burstRecordCount, burstRecordBytes = 300, 256 << 10
	// minIdleDuration exceeds the 3 s after which a node checkpoints all replicas of an idle WAL.
	minIdleDuration = 4 * time.Second
)

// suspendWrites makes checkpoints and the deletion of files meet the other faults.
func (i *injection) suspendWrites() error {
	i.writeGate.Lock()
	defer i.writeGate.Unlock()
	wakeup.Sleep(i.ctx, minIdleDuration+i.chooseDuration()/2)
	return nil
}

// appendBurst causes backpressure, and makes a node that is away copy files.
func (i *injection) appendBurst() error {
	producer, err := i.testbed.endpoint.NewClient(kgo.DefaultProduceTopic(burstTopic), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.StopProducerOnDataLossDetected())
	if err != nil {
		return err
	}
	defer producer.Close()
	value := make([]byte, burstRecordBytes)
	_, _ = rand.Read(value) // never fails
	records := make([]*kgo.Record, burstRecordCount)
	for index := range records {
		records[index] = kgo.SliceRecord(value)
	}
	return callWithTimeout(func(ctx context.Context) error {
		defer context.AfterFunc(ctx, producer.Close)() // an idempotent batch in flight ignores ctx
		return producer.ProduceSync(ctx, records...).FirstErr()
	})
}

// lowerDiskLimit makes every disk that is used above 1% count as full.
func (i *injection) lowerDiskLimit() error {
	if err := i.testbed.runCommands(i.ctx, "config set disk-limit=1%"); err != nil {
		return err
	}
	i.sleepForFault()
	return i.testbed.runCommands(i.ctx, "config set disk-limit=95%")
}
