package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/idleread"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const idleReadInterval = 100 * time.Millisecond

var (
	countIdleRead     = newCounter("path.idle_read_confirmed")
	countLostIdleRead = newCounter("path.idle_read_lost")
)

// idleReadWorkload gives each process a consumer of all groups that it leads, which keeps the idle ones in an idleread.Set.
type idleReadWorkload struct {
	baseWorkload
	random    *rand.Rand
	consumers map[*process]*idleConsumer
}

type idleConsumer struct {
	set     *idleread.Set[struct{}]
	members map[identity.GroupID]*idleread.Member[struct{}]
	isBusy  bool
}

func newIdleReadWorkload(s *simulation) workload {
	return &idleReadWorkload{baseWorkload: baseWorkload{s}, random: s.newRandomStream("idle reads"), consumers: map[*process]*idleConsumer{}}
}

func (w *idleReadWorkload) start() {
	if s := w.simulation; drawBool(w.random, 0.5) {
		s.repeatActionWith(w.random, max(idleReadInterval, s.scenario.appendInterval), w.startRequest)
	}
}

func (w *idleReadWorkload) startRequest() {
	s := w.simulation
	processes := s.listProcesses()
	maps.DeleteFunc(w.consumers, func(p *process, _ *idleConsumer) bool { return !slices.Contains(processes, p) })
	p := chooseOne(w.random, processes...)
	if p == nil || s.isConverging {
		return
	}
	if w.consumers[p] == nil {
		w.consumers[p] = &idleConsumer{set: idleread.NewSet[struct{}](p.Host, func() {}), members: map[identity.GroupID]*idleread.Member[struct{}]{}}
	}
	c := w.consumers[p]
	p.postTask(func() {
		if c.isBusy {
			return
		}
		c.isBusy = true
		minIndexes := map[identity.GroupID]raft.Index{}
		for groupID := range c.members {
			minIndexes[groupID] = s.histories[groupID].getLastIndex()
		}
		confirm := func() {
			c.set.Confirm(chooseOne(w.random, requestTimeouts...), drawBool(w.random, 0.3), func() {
				w.checkMembers(p, c, minIndexes)
				w.addMembers(p, c)
			})
		}
		if drawBool(w.random, 0.5) {
			confirm()
			return
		}
		c.set.Defer()
		p.loop.PostAfter(drawDuration(w.random, maxLongPollWait/4), func() { p.postTask(confirm) })
	})
}

// checkMembers requires that no member that counts as confirmed lacks an entry that preceded the request.
func (w *idleReadWorkload) checkMembers(p *process, c *idleConsumer, minIndexes map[identity.GroupID]raft.Index) {
	s := w.simulation
	for _, member := range c.set.TakeChanged() {
		read := member.Read
		if status, _ := p.Host.GetStatus(read.GroupID); member.IsConfirmed() {
			read.AppliedIndex = status.AppliedIndex
			s.checkRead(&read, minIndexes[read.GroupID])
		} else {
			s.addCount(countLostIdleRead)
		}
		c.set.Remove(member)
		delete(c.members, read.GroupID)
	}
	for _, groupID := range slices.Sorted(maps.Keys(c.members)) {
		s.addCount(countIdleRead)
		s.checkRead(&c.members[groupID].Read, minIndexes[groupID])
	}
}

func (w *idleReadWorkload) addMembers(p *process, c *idleConsumer) {
	var reads []replica.Read
	for _, status := range p.Host.ListStatuses() {
		if status.IsServing && c.members[status.GroupID] == nil {
			reads = append(reads, replica.Read{GroupID: status.GroupID})
		}
	}
	p.Host.ConfirmReads(reads, chooseOne(w.random, requestTimeouts...), func() {
		for _, read := range reads {
			if read.Err == nil {
				c.members[read.GroupID] = &idleread.Member[struct{}]{Read: read}
				c.set.Add(c.members[read.GroupID])
			}
		}
		c.isBusy = false
	})
}
