// Package load measures how much spare capacity each node has.
//
// A node turns its counters into a Sample for each report. The controller leader compares the samples of
// all nodes, and derives the Strain by which placement chooses leaders and targets. Only differences
// between nodes count, so equal machines are never strained, however busy they are.
package load

import "time"

// minEventCount is the number of events below which their mean duration is noise.
const minEventCount = 20

// Total is the summed duration of Count events.
type Total struct {
	Duration time.Duration
	Count    uint64
}

// getMeanSince returns 0 for too few events.
func (t Total) getMeanSince(earlier Total) time.Duration {
	if t.Count < earlier.Count+minEventCount {
		return 0
	}
	return (t.Duration - earlier.Duration) / time.Duration(t.Count-earlier.Count)
}

// MachineCounters are the totals that only the platform can measure. Those that it lacks stay zero.
type MachineCounters struct {
	// BusyTime is how long the event loop has worked.
	BusyTime time.Duration
	// WakeDelays are the loop's waits for a core.
	WakeDelays Total
	// StealTime is the part of CoreTime, the time of all cores, that the host has withheld from the machine.
	StealTime, CoreTime time.Duration
}

// Counters are the totals of a node at Time.
type Counters struct {
	Time time.Time
	MachineCounters
	// Appends last from their admission to their commit.
	Appends, Syncs Total
}

// Sample describes a node between two Counters. A duration is a mean, or 0 if it is unknown.
type Sample struct {
	ServiceTime   time.Duration `cbor:"1,keyasint,omitempty"`
	SyncTime      time.Duration `cbor:"2,keyasint,omitempty"`
	WakeDelay     time.Duration `cbor:"3,keyasint,omitempty"`
	BusyPermille  int           `cbor:"4,keyasint,omitempty"`
	StealPermille int           `cbor:"5,keyasint,omitempty"`
}

// NewSample returns the sample of the time from earlier to later.
func NewSample(earlier, later Counters) Sample {
	return Sample{
		ServiceTime:   later.Appends.getMeanSince(earlier.Appends),
		SyncTime:      later.Syncs.getMeanSince(earlier.Syncs),
		WakeDelay:     later.WakeDelays.getMeanSince(earlier.WakeDelays),
		BusyPermille:  computePermille(later.BusyTime-earlier.BusyTime, later.Time.Sub(earlier.Time)),
		StealPermille: computePermille(later.StealTime-earlier.StealTime, later.CoreTime-earlier.CoreTime),
	}
}

func computePermille(part, whole time.Duration) int {
	if whole <= 0 {
		return 0
	}
	return int(1000 * part.Seconds() / whole.Seconds())
}
