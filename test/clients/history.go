package clients

import (
	"iter"
	"time"
)

// schedule gives each record the time at which it is due. Keys count from 0.
type schedule struct {
	startTime time.Time
	interval  time.Duration
}

func (s schedule) getSendTime(key int) time.Time {
	return s.startTime.Add(time.Duration(key) * s.interval)
}

// getNextKey returns the first key that is due after now.
func (s schedule) getNextKey(now time.Time) int { return int(now.Sub(s.startTime)/s.interval) + 1 }

// topicLog has the key of each record of a topic, by partition and offset.
type topicLog [][]int

// getKey returns notReported if the log has no record at that position.
func (l topicLog) getKey(at position) int {
	if at.partition < 0 || at.partition >= len(l) || at.offset < 0 || at.offset >= len(l[at.partition]) {
		return notReported
	}
	return l[at.partition][at.offset]
}

// iterateRecords yields the position and key of each record.
func (l topicLog) iterateRecords() iter.Seq2[position, int] {
	return func(yield func(position, int) bool) {
		for partition, keys := range l {
			for offset, key := range keys {
				if !yield(position{partition, offset}, key) {
					return
				}
			}
		}
	}
}

// history is what happened to one client in one run.
type history struct {
	schedule
	layout    layout
	sentCount int
	// firstKey is the first record after the warm-up, in which the group forms. Most
	// consumers start at the end of the log, so they may skip earlier records.
	firstKey int

	producerEvents []event
	// consumerEvents has the events of each member of the group.
	consumerEvents [][]event
	// log is read by the harness after the producer has exited.
	log topicLog
	// The coordinator's generation after the warm-up and at the end.
	firstGeneration, lastGeneration int32
}

// iterateAcknowledgements yields the producer's events of kind acknowledged. If the
// client reports no key, it is taken from the log.
func (h *history) iterateAcknowledgements() iter.Seq[event] {
	return func(yield func(event) bool) {
		for event := range filterEvents(acknowledged, h.producerEvents) {
			if event.key == notReported {
				event.key = h.log.getKey(event.position)
			}
			if !yield(event) {
				return
			}
		}
	}
}

func filterEvents(kind eventKind, eventLists ...[]event) iter.Seq[event] {
	return func(yield func(event) bool) {
		for _, events := range eventLists {
			for _, event := range events {
				if event.kind == kind && !yield(event) {
					return
				}
			}
		}
	}
}
