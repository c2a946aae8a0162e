package lineage

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// probeWaitTime is how long an unanswered probe delays a new lineage. A later answer still counts.
	probeWaitTime = 1500 * time.Millisecond
	// watchInterval separates the probes of a watched address.
	watchInterval = 500 * time.Millisecond
	// maxProbeCount bounds the unanswered probes.
	maxProbeCount = 8
)

// hasPrecedence orders two processes of one node. A pending lineage has the rank of its
// parent, so a copy yields to its original and to every later lineage. The precedence of a
// process never falls, so two processes cannot each yield to the other.
func hasPrecedence(first, second transport.Process) bool {
	switch a, b := first.Lineage, second.Lineage; {
	case a.Rank != b.Rank:
		return a.Rank > b.Rank
	case a.IsPending != b.IsPending:
		return b.IsPending
	case a.HasMoved != b.HasMoved:
		return b.HasMoved
	default:
		return first.BootID > second.BootID
	}
}

// rivalProber looks for other processes of the local node. Only the answer to its own probe
// proves that one runs: a hello or a link may be the delayed traffic of a predecessor.
type rivalProber struct {
	loop     sched.Queue
	identify func(address string, done func(transport.Process, error))
	onAnswer func(transport.Process)
	// onSettled is called when isWaiting becomes false.
	onSettled func()

	// isAwaited has the addresses of unanswered probes. A value is true for probeWaitTime.
	isAwaited      map[string]bool
	watchedAddress string
	watch          *sched.Trigger
	isStopped      bool
}

func newRivalProber(
	loop sched.Queue, identify func(string, func(transport.Process, error)), onAnswer func(transport.Process), onSettled func(),
) *rivalProber {
	p := &rivalProber{loop: loop, identify: identify, onAnswer: onAnswer, onSettled: onSettled, isAwaited: map[string]bool{}}
	p.watch = sched.NewTrigger(loop, func() {
		p.probeAddress(p.watchedAddress)
		p.watchAddress(p.watchedAddress, watchInterval)
	})
	return p
}

func (p *rivalProber) stop() {
	p.isStopped = true
	p.watch.Stop()
}

func (p *rivalProber) isWaiting() bool {
	return slices.Contains(slices.Collect(maps.Values(p.isAwaited)), true)
}

// watchAddress probes address from delay on, until the next call. An empty address ends that.
func (p *rivalProber) watchAddress(address string, delay time.Duration) {
	if p.watchedAddress = address; address != "" {
		p.watch.ScheduleAfter(delay)
	}
}

// probeAddress ignores an empty address.
func (p *rivalProber) probeAddress(address string) {
	if _, isProbing := p.isAwaited[address]; isProbing || address == "" || p.isStopped || len(p.isAwaited) == maxProbeCount {
		return
	}
	p.isAwaited[address] = true
	timer := p.loop.PostAfter(probeWaitTime, func() { p.stopWaiting(address) })
	p.identify(address, func(process transport.Process, err error) {
		timer.Stop()
		if err == nil && !p.isStopped {
			p.onAnswer(process)
		}
		p.stopWaiting(address)
		delete(p.isAwaited, address)
	})
}

func (p *rivalProber) stopWaiting(address string) {
	wasAwaited := p.isAwaited[address]
	if p.isAwaited[address] = false; wasAwaited && !p.isStopped && !p.isWaiting() {
		p.onSettled()
	}
}
