package catchup

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/network"
	"github.com/churnlog/churnlog/internal/sched"
)

// clientIdleTimeout keeps a stream open between rounds and between transfers.
const clientIdleTimeout = time.Second

// client is the stream to one source node, which the rounds of all groups share.
type client struct {
	service       *Service
	nodeID        identity.NodeID
	stream        network.Conn
	rounds        []*round
	pending       map[uint64]func(result response, frame []byte) // by request ID
	lastRequestID uint64
	idleCheck     *sched.Trigger
}

func (s *Service) findClient(nodeID identity.NodeID) *client {
	if index := slices.IndexFunc(s.clients, func(c *client) bool { return c.nodeID == nodeID }); index >= 0 {
		return s.clients[index]
	}
	return nil
}

func (s *Service) ensureClient(nodeID identity.NodeID) (*client, error) {
	if c := s.findClient(nodeID); c != nil {
		return c, nil
	}
	c := &client{service: s, nodeID: nodeID, pending: map[uint64]func(response, []byte){}}
	stream, err := s.config.Transport.OpenStream(nodeID, c)
	if err != nil {
		return nil, err
	}
	c.stream = stream
	c.idleCheck = sched.NewTrigger(s.config.Loop, c.closeIfIdle)
	s.clients = append(s.clients, c)
	return c, nil
}

// countRounds returns the number of local transfers that copy from nodeID.
func (s *Service) countRounds(nodeID identity.NodeID) int {
	if c := s.findClient(nodeID); c != nil {
		return len(c.rounds)
	}
	return 0
}

// sendRequest assigns the request's ID and returns it.
func (c *client) sendRequest(request sourceRequest, done func(result response, frame []byte)) uint64 {
	c.lastRequestID++
	request.ID = c.lastRequestID
	c.pending[request.ID] = done
	c.stream.Send(codec.Marshal(request))
	return request.ID
}

// detachRound makes the client ignore the outstanding responses of r.
func (c *client) detachRound(r *round) {
	for _, requestID := range r.requestIDs {
		delete(c.pending, requestID)
	}
	c.rounds = deleteElement(c.rounds, r)
	c.idleCheck.ScheduleAfter(clientIdleTimeout)
}

// HandleFrame implements network.Handler.
func (c *client) HandleFrame(frame []byte) {
	result, err := decodeResponse(frame)
	if err != nil {
		c.HandleClose(err)
		return
	}
	if done := c.pending[result.requestID]; done != nil {
		delete(c.pending, result.requestID)
		done(result, frame)
	}
}

// HandleClose implements network.Handler. A round ends with its stream, because
// a source that has restarted may no longer have the bytes of the round's manifest.
func (c *client) HandleClose(err error) {
	c.close()
	for _, r := range slices.Clone(c.rounds) {
		r.transfer.handleSourceFailure(fmt.Errorf("stream closed: %w", err))
	}
}

func (c *client) closeIfIdle() {
	if len(c.rounds) == 0 {
		c.close()
	}
}

func (c *client) close() {
	c.idleCheck.Stop()
	c.stream.Close()
	c.service.clients = deleteElement(c.service.clients, c)
}
