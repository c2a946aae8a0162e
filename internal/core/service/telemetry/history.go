package telemetry

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// Retention is the length of the history.
	Retention     = 30 * time.Minute
	maxPointCount = int(Retention / Interval)
	maxEventCount = 300
)

// Point describes the Produce requests that all nodes answered in one Interval. RequestCount
// and the latencies omit requests that appended nothing.
type Point struct {
	// UnixMillis is the end of the interval.
	UnixMillis   int64  `cbor:"1,keyasint" json:"time_ms"`
	RequestCount uint64 `cbor:"2,keyasint" json:"request_count"`
	Bytes        uint64 `cbor:"3,keyasint" json:"bytes"`
	P50Micros    int32  `cbor:"4,keyasint" json:"p50_us"`
	P99Micros    int32  `cbor:"5,keyasint" json:"p99_us"`
	P999Micros   int32  `cbor:"6,keyasint" json:"p999_us"`
	MaxMicros    int32  `cbor:"7,keyasint" json:"max_us"`
	// SlowestNode is the name of the node that served the slowest request.
	SlowestNode string `cbor:"8,keyasint" json:"slowest_node"`
	// RefusedBatchCount is that of Appends.
	RefusedBatchCount uint64 `cbor:"9,keyasint,omitempty" json:"refused_batch_count"`
}

// Event is a change of one node.
type Event struct {
	// UnixMillis is the end of the interval in which the change was observed.
	UnixMillis int64 `cbor:"1,keyasint" json:"time_ms"`
	// Kind is "joined", "retired", "unreachable", "reachable" or the node's new state.
	Kind   string          `cbor:"2,keyasint" json:"kind"`
	NodeID identity.NodeID `cbor:"3,keyasint" json:"node_id"`
	Name   string          `cbor:"4,keyasint" json:"name"`
}

func (e *Event) getProperty() string {
	switch e.Kind {
	case "joined", "retired":
		return e.Kind
	case "reachable", "unreachable":
		return "liveness"
	default:
		return "state"
	}
}

// History is the recent past, oldest first. An interval without Produce requests has no Point.
type History struct {
	Points []Point `cbor:"1,keyasint"`
	Events []Event `cbor:"2,keyasint"`
	// ObservedSinceUnixMillis precedes all Events. It is 0 if nothing has been observed.
	ObservedSinceUnixMillis int64        `cbor:"3,keyasint"`
	Usage                   usageWindows `cbor:"4,keyasint,omitempty"`
}

func (h *History) getLastSlot() (last slot) {
	if len(h.Points) > 0 {
		last = findSlot(time.UnixMilli(h.Points[len(h.Points)-1].UnixMillis))
	}
	if len(h.Usage) > 0 {
		last = max(last, h.Usage[len(h.Usage)-1].LastSlot)
	}
	return last
}

// merge adds the points and usage that h lacks. Each holder observes events by itself, so it adds
// only the events from before its own observations.
func (h *History) merge(other History) {
	h.Usage.merge(other.Usage)
	for _, point := range other.Points {
		index, exists := slices.BinarySearchFunc(h.Points, point, func(a, b Point) int { return cmp.Compare(a.UnixMillis, b.UnixMillis) })
		if !exists {
			h.Points = slices.Insert(h.Points, index, point)
		}
	}
	if other.ObservedSinceUnixMillis != 0 && other.ObservedSinceUnixMillis < h.ObservedSinceUnixMillis {
		earlier := slices.DeleteFunc(slices.Clone(other.Events), func(event Event) bool { return event.UnixMillis > h.ObservedSinceUnixMillis })
		h.Events, h.ObservedSinceUnixMillis = slices.Concat(earlier, h.Events), other.ObservedSinceUnixMillis
	}
}

// addEvents inserts events in the order of time. Holders can observe one change in different intervals,
// so it drops an event that repeats the last one about the same property of its node.
func (h *History) addEvents(events []Event) {
	if len(events) == 0 {
		return
	}
	type subject struct {
		nodeID   identity.NodeID
		property string
	}
	lastKinds := map[subject]string{}
	all := slices.Concat(h.Events, events)
	slices.SortStableFunc(all, func(a, b Event) int { return cmp.Compare(a.UnixMillis, b.UnixMillis) })
	h.Events = nil
	for _, event := range all {
		if changed := (subject{event.NodeID, event.getProperty()}); lastKinds[changed] != event.Kind && !slices.Contains(h.Events, event) {
			h.Events, lastKinds[changed] = append(h.Events, event), event.Kind
		}
	}
}

// dropExpired enforces the bounds of h.
func (h *History) dropExpired(now time.Time) {
	expiredMillis := now.Add(-Retention).UnixMilli()
	for len(h.Points) > maxPointCount || len(h.Points) > 0 && h.Points[0].UnixMillis <= expiredMillis {
		h.Points = h.Points[1:]
	}
	for len(h.Events) > maxEventCount || len(h.Events) > 0 && h.Events[0].UnixMillis <= expiredMillis {
		h.Events = h.Events[1:]
	}
}
