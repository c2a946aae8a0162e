package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// partitionBytes is an upper estimate of the state that a call has per partition.
	partitionBytes = 512
	// maxQueuedResponseBytes is the size of a session's send queue from which it refuses reads.
	maxQueuedResponseBytes = 16 << 20
)

// session serves the calls of one connection from another node.
type session struct {
	server       *server
	endpoint     *endpoint
	originBootID identity.BootID
	// stopWatches has the function that ends each unanswered watch, by call ID.
	stopWatches   map[uint64]func()
	responseCount uint64
	hasProposed   bool
	isClosed      bool
	// firstFrameTimeout is the remaining wait for the origin, whose handshake ends later.
	firstFrameTimeout time.Duration

	// lastProposals has the last proposal for each group, while it is unanswered or in
	// failures. The next one names it as Previous. So a proposal that was sent before the
	// origin knew of a failure is refused, even if the leadership has returned meanwhile.
	lastProposals map[identity.GroupID]*replica.Proposal
	failures      deque.Deque[failure]
}

// failure is a failed proposal whose response the origin may not have received.
type failure struct {
	proposal *replica.Proposal
	// responseCount includes that response.
	responseCount uint64
}

func newSession(s *server, conn transport.ForwardingConn) *session {
	return &session{
		server:            s,
		endpoint:          newEndpoint(s.config.Loop, conn),
		originBootID:      conn.GetRemoteBootID(),
		firstFrameTimeout: handshakeTimeout / 3,
		stopWatches:       map[uint64]func(){},
		lastProposals:     map[identity.GroupID]*replica.Proposal{},
	}
}

// HandleFrame implements network.Handler.
func (s *session) HandleFrame(frame []byte) {
	s.firstFrameTimeout = 0
	if err := visitMessages(frame, s.handleRequest); err != nil {
		s.HandleClose(err)
	}
}

// HandleClose implements network.Handler.
func (s *session) HandleClose(error) {
	s.isClosed = true
	s.endpoint.closeConnection()
	for _, callID := range slices.Sorted(maps.Keys(s.stopWatches)) {
		s.endWatch(callID)
	}
	s.server.sessions = slices.DeleteFunc(s.server.sessions, func(other *session) bool { return other == s })
}

func (s *session) runTick() {
	if s.firstFrameTimeout > 0 {
		s.firstFrameTimeout -= tickInterval
		s.endpoint.sendFrame()
		return
	}
	if err := s.endpoint.exchangeHeartbeats(); err != nil {
		s.HandleClose(err)
	}
}

func (s *session) handleRequest(m message) error {
	switch m.kind {
	case messagePropose:
		return serveDocument(m, s.serveProposal)
	case messageRead:
		return serveDocument(m, s.serveRead)
	case messageWatch:
		return serveDocument(m, s.serveWatch)
	case messageMethod:
		return serveDocument(m, s.serveMethod)
	case messageCancel:
		s.endWatch(m.callID)
		return nil
	default:
		return newMessageKindError(m.kind)
	}
}

func serveDocument[Request any](m message, serve func(message, Request)) error {
	request, err := codec.Unmarshal[Request](m.document)
	if err == nil {
		serve(m, request)
	}
	return err
}

func (s *session) sendResponse(callID uint64, response any) {
	if !s.isClosed {
		s.responseCount++
		s.endpoint.sendMessage(message{kind: messageResponse, callID: callID, document: codec.Marshal(response)})
	}
}

// closePredecessors closes the earlier sessions of the same process. That process has closed
// their connections, and a proposal that is delayed in one must not follow those of s.
func (s *session) closePredecessors() {
	for _, other := range slices.Clone(s.server.sessions) {
		if other == s {
			return
		}
		if other.originBootID == s.originBootID {
			other.HandleClose(errClosed)
		}
	}
}

func (s *session) serveProposal(m message, request proposeRequest) {
	if !s.hasProposed { // a session without a request may stem from a delayed, abandoned dial
		s.hasProposed = true
		s.closePredecessors()
	}
	for s.failures.Len() > 0 && s.failures.Front().responseCount <= request.ResponseCount {
		s.forgetProposal(s.failures.PopFront().proposal)
	}
	proposal := &replica.Proposal{GroupID: request.GroupID, Command: m.command, IgnoresDiskLimit: request.IgnoresDiskLimit}
	proposal.Previous, s.lastProposals[request.GroupID] = s.lastProposals[request.GroupID], proposal
	if proposal.Err = s.admitProposal(request.GroupID); proposal.Err != nil {
		s.answerProposal(m.callID, proposal)
		return
	}
	sizeBytes := partitionBytes + len(m.command)
	s.server.servedBytes += sizeBytes
	s.server.config.Host.Propose([]*replica.Proposal{proposal}, request.Timeout, func() {
		s.server.servedBytes -= sizeBytes
		s.answerProposal(m.callID, proposal)
	})
}

// admitProposal keeps the origin, which may be retired, away from the internal groups.
func (s *session) admitProposal(groupID identity.GroupID) error {
	status, exists := s.server.config.Host.GetStatus(groupID)
	if exists && partition.GetReader(status.Machine) == nil {
		return errNotPartition
	}
	if s.server.servedBytes >= maxServedBytes {
		return errOverloaded
	}
	return nil
}

func (s *session) answerProposal(callID uint64, proposal *replica.Proposal) {
	leader, addresses := s.server.addHint(proposal.GroupID, proposal.Leader, proposal.Err)
	s.sendResponse(callID, proposeResponse{
		Leader:          leader,
		LeaderAddresses: addresses,
		Err:             encodeError(proposal.Err),
		ResultValue:     proposal.Result.Value,
		IsDuplicate:     proposal.Result.IsDuplicate,
		ResultErr:       encodeError(proposal.Result.Err),
	})
	if proposal.Err == nil {
		s.forgetProposal(proposal)
		return
	}
	proposal.Command, proposal.Previous = nil, nil
	s.failures.PushBack(failure{proposal, s.responseCount})
}

func (s *session) forgetProposal(proposal *replica.Proposal) {
	if s.lastProposals[proposal.GroupID] == proposal {
		delete(s.lastProposals, proposal.GroupID)
	}
}

func (s *session) serveRead(m message, request readRequest) {
	if s.server.servedBytes >= maxServedBytes || s.endpoint.conn.GetQueuedBytes() >= maxQueuedResponseBytes {
		s.sendResponse(m.callID, refuseQueries(len(request.Queries), errOverloaded))
		return
	}
	sizeBytes := (1 + len(request.Queries)) * partitionBytes
	s.server.servedBytes += sizeBytes
	s.server.executeRead(request, func(results []readResult) {
		s.server.servedBytes -= sizeBytes
		if slices.ContainsFunc(results, func(result readResult) bool { return len(result.Batches) > 0 }) && !s.canQueueBatches() {
			results = refuseQueries(len(results), errOverloaded)
		}
		s.sendResponse(m.callID, results)
	})
}

// canQueueBatches bounds the send queues, which reads that arrive together all find empty.
func (s *session) canQueueBatches() bool {
	totalBytes := 0
	for _, open := range s.server.sessions {
		totalBytes += open.endpoint.conn.GetQueuedBytes()
	}
	return totalBytes < maxServedBytes
}

func (s *session) serveMethod(m message, name string) {
	callID := m.callID // the closure must not pin the frame
	s.server.executeMethod(name, m.command, func(response methodResponse) { s.sendResponse(callID, response) })
}

// serveWatch answers at once above half of maxServedBytes, so that idle consumers
// cannot displace proposals.
func (s *session) serveWatch(m message, groups []watchedGroup) {
	callID := m.callID // the closures must not pin the frame
	s.endWatch(callID)
	if s.server.servedBytes >= maxServedBytes/2 {
		s.sendResponse(callID, struct{}{})
		return
	}
	sizeBytes := (1 + len(groups)) * partitionBytes
	s.server.servedBytes += sizeBytes
	answer := sched.NewTrigger(s.server.config.Loop, func() {
		s.endWatch(callID)
		s.sendResponse(callID, struct{}{})
	})
	watch := watchHost(s.server.config.Host, groups, answer.Schedule)
	s.stopWatches[callID] = func() {
		s.server.servedBytes -= sizeBytes
		answer.Stop()
		watch.Stop()
	}
}

func (s *session) endWatch(callID uint64) {
	if stop := s.stopWatches[callID]; stop != nil {
		delete(s.stopWatches, callID)
		stop()
	}
}
