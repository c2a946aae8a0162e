package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	nodePollInterval = 500 * time.Millisecond
	nodePollTimeout  = 2 * time.Second
	// maxEventCount ends the polling.
	maxEventCount = 100_000
)

// Event is a change of the cluster during a run.
type Event struct {
	Time        time.Time `json:"time"`
	Description string    `json:"description"`
}

// NodeLister returns the state of each node, such as "draining", by its name.
type NodeLister func(context.Context) (map[string]string, error)

// WatchNodes polls listNodes until stop is called, which returns the changes. A state
// that lasts less than half a second, or only while listNodes fails, may be missed.
func WatchNodes(listNodes NodeLister) (stop func() []Event) {
	ctx, cancel := context.WithCancel(context.Background())
	var events []Event
	var polling sync.WaitGroup
	polling.Go(func() {
		var previous map[string]string
		for isActive := true; isActive && len(events) < maxEventCount; isActive = wakeup.Sleep(ctx, nodePollInterval) {
			pollCtx, cancelPoll := context.WithTimeout(ctx, nodePollTimeout)
			current, err := listNodes(pollCtx)
			cancelPoll()
			if err != nil {
				continue
			}
			if previous != nil {
				events = append(events, listChanges(previous, current, time.Now())...)
			}
			previous = current
		}
	})
	return func() []Event {
		cancel()
		polling.Wait()
		return events
	}
}

func listChanges(previous, current map[string]string, now time.Time) (events []Event) {
	for _, name := range slices.Sorted(maps.Keys(previous)) {
		if _, isListed := current[name]; !isListed {
			events = append(events, Event{now, name + " left"})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(current)) {
		if state, wasListed := previous[name]; !wasListed {
			events = append(events, Event{now, name + " joined"})
		} else if state != current[name] {
			events = append(events, Event{now, name + " " + current[name]})
		}
	}
	return events
}
