package bench

import (
	"errors"
	"fmt"
	"math"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Share is the part of a run that one of Count processes carries: all appends to and
// reads of every Count-th partition, or with Config.TopicsPerGroup of a range of topics. Together the shares have the keys, rate, producers
// and readers per record of the whole run, and each checks and times its own records
// with its own clock. The zero value is the whole run.
type Share struct {
	// Number counts from 1.
	Number int `json:"number"`
	Count  int `json:"count"`
}

// String returns NUMBER/COUNT.
func (s Share) String() string { return fmt.Sprintf("%d/%d", max(s.Number, 1), max(s.Count, 1)) }

func (s Share) isPartial() bool { return s.Count > 1 }

func (s Share) includesPartition(partition int) bool {
	return !s.isPartial() || partition%s.Count == s.Number-1
}

func (c *Config) validateShare() error {
	switch {
	case c.Share == Share{}:
		return nil
	case c.Share.isPartial() && c.UsesGroups && c.TopicsPerGroup == 0:
		return fmt.Errorf("share %s reads only some partitions, and a consumer group reads all, unless its topics are limited: %w",
			c.Share, errcode.ErrInvalidArgument)
	case c.TopicsPerGroup > 0 && c.Share.Count > c.TopicCount:
		return fmt.Errorf("share %s consists of whole topics, and there are only %d: %w", c.Share, c.TopicCount, errcode.ErrInvalidArgument)
	case c.Share.isPartial() && c.StartTime.IsZero():
		return fmt.Errorf("share %s needs the start time that all shares use: %w", c.Share, errcode.ErrInvalidArgument)
	}
	return errors.Join(
		checkRange("share count, which the producer count limits,", c.Share.Count, 1, c.ProducerCount),
		checkRange("share number", c.Share.Number, 1, c.Share.Count))
}

// dividePart returns the range of the elements from 0 to count that belongs to s.
func (s Share) dividePart(count int) (start, end int) {
	if !s.isPartial() {
		return 0, count
	}
	return count * (s.Number - 1) / s.Count, count * s.Number / s.Count
}

// restrictToShare reduces the workload of a whole run to config.Share.
func (w *workload) restrictToShare(config *Config) error {
	if config.TopicsPerGroup == 0 {
		w.endTopicIndex, w.dividesPartitions = len(w.topics.names), true
		return w.restrictKeys(config.Share, config.SkippedKeyCount)
	}
	err := w.restrictKeys(Share{}, config.SkippedKeyCount)
	w.share = config.Share
	w.startTopicIndex, w.endTopicIndex = w.share.dividePart(len(w.topics.names))
	w.topicsPerProducer = min(w.topicsPerProducer, len(w.listTopics()))
	start, end := w.share.dividePart(w.producerCount)
	w.producerCount = end - start
	start, end = w.share.dividePart(int(w.recordsPerSecond))
	if w.recordsPerSecond = int64(end - start); w.recordsPerSecond == 0 {
		return fmt.Errorf("share %s has less than one record per second: %w", w.share, errcode.ErrInvalidArgument)
	}
	return err
}

// restrictKeys reduces the workload of a whole run to share, without its skippedKeyCount most frequent keys.
func (w *workload) restrictKeys(share Share, skippedKeyCount int) error {
	if !share.isPartial() && skippedKeyCount == 0 {
		return nil
	}
	w.share, w.isKeyExcluded = share, make([]bool, keyCount)
	var record kgo.Record
	var totalWeight, includedWeight float64
	partitioner := newPartitioner()
	for keyIndex := range keyCount {
		if keyIndex < skippedKeyCount {
			w.isKeyExcluded[keyIndex] = true
			continue
		}
		record.Key = formatKey(record.Key, uint64(keyIndex))
		weight := math.Pow(float64(keyIndex+1), -zipfExponent)
		totalWeight += weight
		if share.includesPartition(partitioner.Partition(&record, w.topics.partitionCount)) {
			includedWeight += weight
		} else {
			w.isKeyExcluded[keyIndex] = true
		}
	}
	if share.isPartial() {
		w.producerCount = (w.producerCount + share.Count - share.Number) / share.Count
	}
	w.recordsPerSecond = int64(math.Round(float64(w.recordsPerSecond) * includedWeight / totalWeight))
	if w.recordsPerSecond == 0 {
		return fmt.Errorf("share %s of %d partitions has less than one record per second: %w", share, w.topics.partitionCount, errcode.ErrInvalidArgument)
	}
	return nil
}
