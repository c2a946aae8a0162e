// Package timing shows where the time of a run goes. It records the timings of each node, and
// summarizes them by phase beside the latencies that clients measured.
package timing

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// pollTimeout abandons a poll of a stalled node. The next sample then covers its time too.
const pollTimeout = 5 * time.Second

// Sample is what one process did between Since and Time. Its totals cover only that period.
type Sample struct {
	Since time.Time `json:"since"`
	admin.Timings
}

// Source is the part of *admin.Client that Record uses.
type Source interface {
	GetLocalTimings(ctx context.Context, address string, afterNumber uint64) (admin.Timings, error)
}

// Record polls each address until ctx ends, and once more. The polls are at multiples of interval, so that
// no sample straddles a phase that starts at one. It follows an address through restarts and
// rebuilds, so only a process's last interval is lost. It calls addSample for one sample at a time.
// The error names the addresses that never answered.
func Record(ctx context.Context, source Source, addresses []string, interval time.Duration, addSample func(Sample)) error {
	var mutex sync.Mutex
	var polling sync.WaitGroup
	errs := make([]error, len(addresses))
	for index, address := range addresses {
		p := &poller{source: source, address: address, startTime: time.Now()}
		polling.Go(func() {
			for isLast := false; ; isLast = !wakeup.Sleep(ctx, time.Until(time.Now().Truncate(interval).Add(interval))) {
				sample, isNew, err := p.pollNode(context.WithoutCancel(ctx))
				if errs[index] = nil; p.previous.Time.IsZero() {
					errs[index] = fmt.Errorf("record the timings of %s: %w", address, err)
				}
				if isNew {
					mutex.Lock()
					addSample(sample)
					mutex.Unlock()
				}
				if isLast {
					return
				}
			}
		})
	}
	polling.Wait()
	return errors.Join(errs...)
}

type poller struct {
	source     Source
	address    string
	startTime  time.Time
	previous   admin.Timings
	lastNumber uint64 // of the slow requests of the previous process
}

// pollNode returns no sample for the first answer of a process that is older than the recording.
func (p *poller) pollNode(ctx context.Context) (sample Sample, isNew bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	current, err := p.source.GetLocalTimings(ctx, p.address, p.lastNumber)
	if err != nil {
		return Sample{}, false, err
	}
	previous := p.previous
	if !current.StartTime.Equal(previous.StartTime) {
		if p.lastNumber != 0 {
			p.lastNumber = 0
			return p.pollNode(ctx)
		}
		previous = admin.Timings{Time: current.StartTime, Counters: map[admin.Counter]float64{}}
		for _, counter := range []admin.Counter{admin.MachineSeconds, admin.MachineIdleSeconds, admin.MachineStealSeconds} {
			previous.Counters[counter] = current.Counters[counter] // these start with the machine
		}
	}
	p.previous = current
	for _, request := range current.SlowRequests {
		p.lastNumber = max(p.lastNumber, request.Number)
	}
	isFirst := previous.Time.Equal(current.StartTime)
	return subtractTimings(current, previous), !isFirst || !current.StartTime.Before(p.startTime), nil
}

func subtractTimings(current, previous admin.Timings) Sample {
	sample := Sample{Since: previous.Time, Timings: current}
	sample.Requests = map[stage.Kind]stage.Breakdown{}
	for kind, breakdown := range current.Requests {
		sample.Requests[kind] = breakdown.Subtract(previous.Requests[kind])
	}
	sample.Counters = subtractTotals(current.Counters, previous.Counters)
	sample.ActivitySeconds = subtractTotals(current.ActivitySeconds, previous.ActivitySeconds)
	return sample
}

func subtractTotals[Key comparable](current, previous map[Key]float64) map[Key]float64 {
	difference := maps.Clone(current)
	for key := range difference {
		difference[key] = max(difference[key]-previous[key], 0) // the wait for a core falls when a thread ends
	}
	return difference
}

// ReadSamples parses one Sample in JSON per line. It ignores a last line that its writer could not finish.
func ReadSamples(input io.Reader) (samples []Sample, err error) {
	reader := bufio.NewReader(input)
	for lineNumber := 1; ; lineNumber++ {
		line, readErr := reader.ReadBytes('\n')
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return nil, readErr
		}
		var sample Sample
		switch line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); {
		case len(line) == 0:
		case json.Unmarshal(line, &sample) == nil && sample.isValid():
			samples = append(samples, sample)
		case readErr == nil || len(samples) == 0:
			return nil, fmt.Errorf("line %d is %.40q, expected a sample of a node", lineNumber, line)
		}
		if readErr != nil {
			return samples, nil
		}
	}
}

func (s *Sample) isValid() bool {
	for _, breakdown := range s.Requests {
		for _, sum := range breakdown {
			if sum.Seconds == nil {
				return false
			}
		}
	}
	for _, request := range s.SlowRequests {
		if request.Seconds == nil {
			return false
		}
	}
	return s.Name != "" && !s.Since.IsZero() && !s.Time.Before(s.Since)
}
