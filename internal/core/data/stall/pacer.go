package stall

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// A step starts at most transfersPerStep, which share their frames and syncs.
	transfersPerStep = 32
	// The time between two steps grows with the square of the loop's busy fraction, so a saturated node starts 128 transfers a second.
	minStepInterval = 25 * time.Millisecond
	maxStepInterval = 250 * time.Millisecond
	// maxVisitsPerStep bounds the work for groups that no longer need their turn.
	maxVisitsPerStep = 512
)

// pacer spreads the leader transfers of a node over time. Thousands at once delay each other until they time out, while their
// partitions hold requests. They also move the whole load before any node has measured the effect of a part.
type pacer struct {
	loop sched.Queue
	step *sched.Trigger
	// waiting has the arguments of Balancer.RequestTurn, about one for each led group.
	waiting      deque.Deque[func() bool]
	stepInterval time.Duration
	stepEndTime  time.Time
	startedCount int // in the current step
}

func newPacer(loop sched.Queue) *pacer {
	p := &pacer{loop: loop}
	p.step = sched.NewTrigger(loop, p.grantTurns)
	return p
}

// setLoad takes false for a node without traffic, whose transfers delay no client.
func (p *pacer) setLoad(hasTraffic bool, busyFraction float64) {
	if p.stepInterval = 0; hasTraffic {
		p.stepInterval = minStepInterval + time.Duration(min(busyFraction*busyFraction, 1)*float64(maxStepInterval-minStepInterval))
	}
}

// hasTurn reports whether the current step can start another transfer.
func (p *pacer) hasTurn() bool {
	// A step also ends if the clock has gone back.
	if now := p.loop.Now(); !now.Before(p.stepEndTime) || p.stepEndTime.Sub(now) > maxStepInterval {
		p.stepEndTime, p.startedCount = now.Add(p.stepInterval), 0
	}
	return p.startedCount < transfersPerStep
}

func (p *pacer) requestTurn(useTurn func() bool) (hasTurn bool) {
	if p.waiting.Len() == 0 && p.hasTurn() {
		p.startedCount++
		return true
	}
	p.waiting.PushBack(useTurn)
	p.scheduleStep()
	return false
}

func (p *pacer) grantTurns() {
	for visitCount := 0; p.waiting.Len() > 0 && visitCount < maxVisitsPerStep && p.hasTurn(); visitCount++ {
		if p.waiting.PopFront()() {
			p.startedCount++
		}
	}
	if p.waiting.Len() > 0 {
		p.scheduleStep()
	}
}

func (p *pacer) scheduleStep() { p.step.ScheduleAfter(p.stepEndTime.Sub(p.loop.Now())) }
