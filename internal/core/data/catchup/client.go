package catchup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	// clientIdleTimeout keeps streams open between rounds and between transfers.
	clientIdleTimeout = time.Second
	// A client opens another stream when each has streamWindowChunks unanswered. One TCP
	// connection carries only 1 to 3 MiB per round trip, which is 20 to 40 MB/s between
	// distant or saturated machines; see journal/catch-up.md.
	streamWindowChunks = 3
	maxStreamCount     = 1 + maxPendingChunks/streamWindowChunks
)

// client is the connection to one source node, which the rounds of all groups share.
type client struct {
	service       *Service
	nodeID        identity.NodeID
	streams       []*stream // never empty
	sources       []*source
	pending       map[uint64]pendingRequest // by request ID
	lastRequestID uint64
	idleCheck     *sched.Trigger
	stallCheck    *sched.Trigger // runs while requests are pending
	// loadBytes is the last manifest.LoadBytes of the node.
	loadBytes     int64
	loadCheckedAt time.Time
}

type stream struct {
	network.Conn
	pendingBytes int64 // of the ranges in client.pending
	checkedBytes int64 // GetReceivedBytes at the last stall check
	wasStalled   bool  // at that check
}

func (s *stream) isSilent() bool  { return s.GetReceivedBytes() == s.checkedBytes }
func (s *stream) isStalled() bool { return s.wasStalled && s.isSilent() }

type pendingRequest struct {
	stream      *stream
	encoded     []byte // nil once the request has been repeated
	sizeBytes   int64
	sentAt      time.Time
	windowBytes int64 // the node's unanswered bytes at sentAt, including sizeBytes
	done        func(result response, frame []byte)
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
	c := &client{service: s, nodeID: nodeID, pending: map[uint64]pendingRequest{}}
	if err := c.openStream(); err != nil {
		return nil, err
	}
	c.idleCheck = sched.NewTrigger(s.config.Loop, c.closeIfIdle)
	c.stallCheck = sched.NewTrigger(s.config.Loop, c.repeatStalledRequests)
	s.clients = append(s.clients, c)
	return c, nil
}

// countRounds returns the number of local transfers that copy from nodeID.
func (s *Service) countRounds(nodeID identity.NodeID) int {
	if c := s.findClient(nodeID); c != nil {
		return len(c.sources)
	}
	return 0
}

func (c *client) openStream() error {
	conn, err := c.service.config.Transport.OpenStream(c.nodeID, c)
	if err == nil {
		c.streams = append(c.streams, &stream{Conn: conn})
	}
	return err
}

// chooseStream returns the stream with the fewest unanswered bytes, which may be a new one.
// It uses only as many streams as the node's window can fill.
func (c *client) chooseStream() *stream {
	streamWindowBytes := streamWindowChunks * c.service.config.ChunkBytes
	maxCount := 1 + int(c.service.window.limitBytes/streamWindowBytes)
	usable := slices.DeleteFunc(slices.Clone(c.streams), (*stream).isStalled)
	usable = usable[:min(len(usable), maxCount)]
	hasRoom := slices.ContainsFunc(usable, func(open *stream) bool { return open.pendingBytes < streamWindowBytes })
	if !hasRoom && len(usable) < maxCount && len(c.streams) < maxStreamCount && c.openStream() == nil || len(usable) == 0 {
		return c.streams[len(c.streams)-1]
	}
	return slices.MinFunc(usable, func(left, right *stream) int { return cmp.Compare(left.pendingBytes, right.pendingBytes) })
}

// repeatStalledRequests moves requests off the streams that were silent for a whole interval
// although later requests were answered. TCP can take seconds to recover from repeated losses,
// and all later chunks of a round wait meanwhile. The first response to a request counts.
func (c *client) repeatStalledRequests() {
	window, now := &c.service.window, c.service.config.Loop.Now()
	for _, requestID := range slices.Sorted(maps.Keys(c.pending)) {
		request := c.pending[requestID]
		isLate := now.Sub(request.sentAt) >= window.getTargetResponseTime() && request.sentAt.Before(window.lastAnsweredSentAt)
		if request.encoded == nil || !request.stream.isSilent() || !isLate && !request.stream.wasStalled {
			continue
		}
		request.stream.wasStalled = true
		request.stream.pendingBytes -= request.sizeBytes
		request.stream = c.chooseStream()
		request.stream.pendingBytes += request.sizeBytes
		request.stream.Send(request.encoded)
		request.encoded = nil
		c.pending[requestID] = request
	}
	for _, open := range c.streams {
		open.wasStalled, open.checkedBytes = open.isStalled(), open.GetReceivedBytes()
	}
	if len(c.pending) > 0 {
		c.stallCheck.ScheduleAfter(window.getTargetResponseTime())
	}
}

func (c *client) countPendingBytes() (sizeBytes int64) {
	for _, open := range c.streams {
		sizeBytes += open.pendingBytes
	}
	return sizeBytes
}

// sendRequest assigns the request's ID and returns it.
func (c *client) sendRequest(request sourceRequest, done func(result response, frame []byte)) uint64 {
	pending := pendingRequest{stream: c.chooseStream(), sentAt: c.service.config.Loop.Now(), done: done}
	if request.Range != nil {
		pending.sizeBytes = request.Range.SizeBytes
	}
	if frame := c.service.spareFrames.takeBuffer(responseTrailerBytes + pending.sizeBytes); frame != nil {
		pending.stream.RecyclePayload(frame)
	}
	c.lastRequestID++
	request.ID, request.IsReserved = c.lastRequestID, !c.service.admission.ExceedsReservation()
	request.IsOverdue = c.service.isOverdue()
	pending.stream.pendingBytes += pending.sizeBytes
	c.service.window.pendingBytes += pending.sizeBytes
	pending.windowBytes = c.service.window.pendingBytes
	pending.encoded = codec.Marshal(request)
	c.pending[request.ID] = pending
	pending.stream.Send(pending.encoded)
	c.stallCheck.ScheduleAfter(c.service.window.getTargetResponseTime())
	return request.ID
}

// removeRequest makes the client ignore later responses to a pending request.
func (c *client) removeRequest(requestID uint64) {
	pending := c.pending[requestID]
	pending.stream.pendingBytes -= pending.sizeBytes
	c.service.window.pendingBytes -= pending.sizeBytes
	c.service.admission.trigger.Schedule()
	delete(c.pending, requestID)
}

// HandleFrame implements network.Handler.
func (c *client) HandleFrame(frame []byte) {
	result, err := decodeResponse(frame)
	if err != nil {
		c.HandleClose(err)
		return
	}
	if pending, exists := c.pending[result.requestID]; exists {
		c.service.window.recordResponse(pending, c.service.config.Loop.Now())
		c.removeRequest(result.requestID)
		pending.done(result, frame)
	}
}

// HandleClose implements network.Handler. A round ends with any of its streams, because
// a source that has restarted may no longer have the bytes of its manifest.
func (c *client) HandleClose(err error) {
	c.close()
	for len(c.sources) > 0 {
		c.sources[0].reportFailure(fmt.Errorf("stream closed: %w", err))
	}
}

func (c *client) closeIfIdle() {
	if len(c.sources) == 0 {
		c.close()
	}
}

func (c *client) close() {
	s := c.service
	c.idleCheck.Stop()
	c.stallCheck.Stop()
	for _, open := range c.streams {
		open.Close()
	}
	if s.clients = deleteElement(s.clients, c); len(s.clients) == 0 {
		s.spareFrames.clear()
		s.window.restart()
		s.avoidance, s.schedule = loadAvoidance{}, schedule{}
	}
}
