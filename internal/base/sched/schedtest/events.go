package schedtest

import "time"

type event struct {
	dueAt    time.Duration // since startTime
	sequence uint64
	action   func()
}

func (e event) precedes(other event) bool {
	return e.dueAt < other.dueAt || e.dueAt == other.dueAt && e.sequence < other.sequence
}

// eventHeap is a binary heap, earliest event first. It avoids container/heap, which
// allocates twice per event.
type eventHeap []event

func (h *eventHeap) push(added event) {
	*h = append(*h, added)
	events, index := *h, len(*h)-1
	for ; index > 0 && added.precedes(events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = added
}

func (h *eventHeap) pop() event {
	events, lastIndex := *h, len(*h)-1
	first, last, index := events[0], events[lastIndex], 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && events[child+1].precedes(events[child]) {
			child++
		}
		if last.precedes(events[child]) {
			break
		}
		events[index], index = events[child], child
	}
	events[index], events[lastIndex] = last, event{}
	*h = events[:lastIndex]
	return first
}
