package cluster

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// maxViewWaitTime is below probeTimeout, so a live node always answers.
const maxViewWaitTime = 10 * time.Second

// awaitViewMethod is a probe that a node without a view answers only when it has one,
// or after at most maxViewWaitTime.
var awaitViewMethod = transport.Method[struct{}, probeResponse]{Name: "cluster.await_view"}

// viewWaiters holds the calls of awaitViewMethod. Each has a connection, which bounds them.
type viewWaiters struct {
	agent      *Agent
	responders []func(probeResponse, error)
	expiry     *sched.Trigger
}

func newViewWaiters(a *Agent) *viewWaiters {
	w := &viewWaiters{agent: a}
	w.expiry = a.newTrigger(w.answerAll)
	awaitViewMethod.Handle(a.config.Transport, func(_ identity.NodeID, _ struct{}, respond func(probeResponse, error)) {
		w.responders = append(w.responders, respond)
		if a.GetView() != nil {
			w.answerAll()
		} else {
			w.expiry.ScheduleAfter(maxViewWaitTime)
		}
	})
	return w
}

func (w *viewWaiters) answerAll() {
	for _, respond := range w.responders {
		w.agent.handleProbe(0, softUpdate{}, respond)
	}
	w.responders = nil
}

// awaitView replaces the probes of address with a call of awaitViewMethod, unless
// there is one already or joinProbeCount are pending.
func (p *seedProber) awaitView(address string, handle func(address string, response probeResponse, err error)) {
	if p.awaited[address] || len(p.awaited) == joinProbeCount {
		return
	}
	p.awaited[address] = true
	awaitViewMethod.CallAddress(p.agent.config.Transport, address, struct{}{}, probeTimeout, func(response probeResponse, err error) {
		delete(p.awaited, address)
		handle(address, response, err)
	})
}
