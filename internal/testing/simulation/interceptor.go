package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// interceptor stands between a transport and its Host. It is a worse network than TCP:
// it loses, duplicates and reorders single Raft messages, and routes late ones by
// machine, so that they cross restarts and rebuilds at both ends.
type interceptor struct {
	*replica.Host
	process *process
}

// envelope is one Raft message in transit.
type envelope struct {
	message raft.Message
	encoded []byte
	sender  *machine // nil if a node without replicas answers a read probe
	// recipient is the process for which the message was meant.
	recipient *process
}

// HandleMessages implements transport.Receiver.
func (i *interceptor) HandleMessages(from identity.NodeID, payload []byte) {
	s := i.process.machine.simulation
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		e, start := envelope{recipient: i.process}, len(payload)-reader.Len()
		raft.ReadMessage(&reader, &e.message)
		if err := reader.Err(); err != nil {
			reportViolation(checkOrder, "node %d sent a malformed message: %v", from, err)
		}
		e.message.From.NodeID, e.encoded = from, payload[start:len(payload)-reader.Len()]
		e.sender = s.hosts[from]
		s.routeMessage(&e)
	}
}

func (s *simulation) routeMessage(e *envelope) {
	switch {
	case !s.isInjectingFaults, e.sender == nil:
	case s.getMutedTime(e) > 0, drawBool(s.random, s.scenario.delayProbability):
		s.addCount(countDelayedMessage)
		s.delayMessage(*e)
		return
	case drawBool(s.random, s.scenario.lossProbability):
		s.addCount(countLostMessage)
		return
	case drawBool(s.random, s.scenario.duplicationProbability):
		s.addCount(countDuplicatedMessage)
		s.delayMessage(*e)
	}
	s.deliverMessage(e.recipient, e)
}

// getMutedTime returns the remaining delay that muting imposes on e, which may be negative.
func (s *simulation) getMutedTime(e *envelope) time.Duration {
	if kind := e.message.Kind; !s.scenario.mutesProbes && (kind == raft.MessageReadProbe || kind == raft.MessageReadProbeResponse) {
		return 0
	}
	return max(e.sender.mutedUntil, e.recipient.machine.mutedUntil) - s.getTime()
}

func (s *simulation) delayMessage(e envelope) {
	s.simulator.Schedule(max(s.drawFaultDuration(), s.getMutedTime(&e)), func() {
		p := e.recipient.machine.process
		if p == nil {
			return
		}
		if p != e.recipient {
			s.addCount(countLaterProcess)
		}
		if sender := e.sender.process; sender != nil && sender.Agent.GetNodeID() > e.message.From.NodeID {
			s.addCount(countLaterNode)
			e.message.From.NodeID = sender.Agent.GetNodeID()
		}
		p.postTask(func() { s.deliverMessage(p, &e) })
	})
}
