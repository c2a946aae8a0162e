package eventloop

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// strandsPerWorker lets any number of active workers have nearly equal shares.
const strandsPerWorker = 3

// Pool is a main loop, worker loops, and the strands that they run. While no worker is active, all
// strands run on the main loop, which saves two wake-ups of a thread for each request.
// journal/io-loops.md has the measurements.
type Pool struct {
	main    *Loop
	workers []*Loop
	strands []*Strand
	// scaleTimer belongs to the main loop. It is nil before FollowLoad.
	scaleTimer sched.Timer
}

// NewPool starts workerCount loops, of which none is active. The caller must close the Pool before main.
func NewPool(main *Loop, workerCount int) (*Pool, error) {
	p := &Pool{main: main}
	for range workerCount {
		worker, err := newLoop("io")
		if err != nil {
			p.Close()
			return nil, err
		}
		p.workers = append(p.workers, worker)
	}
	for range max(workerCount*strandsPerWorker, 1) {
		p.strands = append(p.strands, newStrand(main))
	}
	return p, nil
}

// GetMain returns the main loop.
func (p *Pool) GetMain() *Loop { return p.main }

// ListLoops returns the main loop and then the workers.
func (p *Pool) ListLoops() []*Loop { return slices.Concat([]*Loop{p.main}, p.workers) }

// ListStrands returns the strands, over which the caller spreads its work evenly.
func (p *Pool) ListStrands() []*Strand { return slices.Clone(p.strands) }

// ActivateWorkers assigns the strands to the first activeCount workers, or for 0 to the main loop.
// It is safe for concurrent use.
func (p *Pool) ActivateWorkers(activeCount int) {
	for index, strand := range p.strands {
		if activeCount == 0 {
			strand.loop.Store(p.main)
		} else {
			strand.loop.Store(p.workers[index%activeCount])
		}
	}
}

// HasActiveWorkers reports whether the strands have left the main loop. It is safe for concurrent use.
func (p *Pool) HasActiveWorkers() bool { return p.strands[0].getLoop() != p.main }

// Close ends the workers. The coroutines of the strands must have ended, and later tasks may be dropped.
func (p *Pool) Close() {
	p.main.Post(func() {
		if p.scaleTimer != nil {
			p.scaleTimer.Stop()
		}
	})
	for _, worker := range p.workers {
		worker.Close()
	}
}
