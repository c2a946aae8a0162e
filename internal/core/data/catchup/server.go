package catchup

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	// No read starts while this much is unsent, for one receiver or for all. The
	// source's memory is bounded by the latter plus one response per read queue.
	sessionUnsentChunks = 4
	serverUnsentChunks  = 32
	// maxQueuedRequests is far above what one receiver's windows allow.
	maxQueuedRequests = 1 << 17
	// sessionTimeout closes a stream on which no response could be sent for that long.
	sessionTimeout = time.Minute
)

// server is the source side. It serves its receivers in turn, one request each.
type server struct {
	config       *Config
	stats        *Stats
	readers      *sched.Pool
	sessions     []*session // least recently served first
	unsentBytes  int64      // of all sessions
	spareBuffers bufferPool // empty while there are no sessions
}

// session is the stream of one receiver.
type session struct {
	server      *server
	stream      network.Conn
	requests    deque.Deque[sourceRequest]
	unsentBytes int64
	progressAt  time.Time // when unsentBytes last left 0 or decreased
	stallCheck  *sched.Trigger
	isClosed    bool
}

func (s *server) acceptStream(stream network.Conn) network.Handler {
	stream.SetFrameLimit(maxRequestBytes)
	accepted := &session{server: s, stream: stream}
	accepted.stallCheck = sched.NewTrigger(s.config.Loop, accepted.closeIfStalled)
	s.sessions = append(s.sessions, accepted)
	return accepted
}

func (s *server) serveRequests() {
	for s.readers.CanStart() && s.unsentBytes < serverUnsentChunks*s.config.ChunkBytes {
		index := slices.IndexFunc(s.sessions, (*session).canServe)
		if index < 0 {
			return
		}
		next := s.sessions[index]
		s.sessions = append(slices.Delete(s.sessions, index, index+1), next)
		if request := next.requests.PopFront(); request.Range == nil {
			next.serveManifest(request)
		} else {
			next.serveRange(request)
		}
	}
}

func (s *server) close() {
	for _, open := range slices.Clone(s.sessions) {
		open.close()
	}
	s.readers.Close()
}

// HandleFrame implements network.Handler.
func (s *session) HandleFrame(frame []byte) {
	request, err := codec.Unmarshal[sourceRequest](frame)
	if err != nil || s.requests.Len() >= maxQueuedRequests {
		s.server.config.Logger.Warn("closed a catch-up stream that violated the protocol",
			"queued_request_count", s.requests.Len(), "error", err)
		s.close()
	} else {
		s.requests.PushBack(request)
	}
	s.server.serveRequests()
}

// HandleClose implements network.Handler.
func (s *session) HandleClose(error) {
	s.close()
	s.server.serveRequests()
}

func (s *session) canServe() bool {
	return s.requests.Len() > 0 && s.unsentBytes < sessionUnsentChunks*s.server.config.ChunkBytes
}

// sendResponse takes ownership of result.body.
func (s *session) sendResponse(result response) {
	if s.isClosed {
		return
	}
	body, trailer := encodeResponse(result)
	sizeBytes := int64(len(body) + len(trailer))
	s.addUnsentBytes(sizeBytes)
	s.stream.Send(body, trailer)
	s.stream.NotifySent(func() {
		s.addUnsentBytes(-sizeBytes)
		s.server.spareBuffers.recycleBuffer(body)
		s.server.serveRequests()
	})
}

func (s *session) addUnsentBytes(deltaBytes int64) {
	if s.unsentBytes == 0 || deltaBytes < 0 {
		s.progressAt = s.server.config.Loop.Now()
		s.stallCheck.ScheduleAfter(sessionTimeout)
	}
	s.unsentBytes += deltaBytes
	s.server.unsentBytes += deltaBytes
}

// closeIfStalled keeps a receiver that does not read from holding the server's budget.
func (s *session) closeIfStalled() {
	switch stallTime := s.server.config.Loop.Now().Sub(s.progressAt); {
	case s.unsentBytes == 0:
	case stallTime < sessionTimeout:
		s.stallCheck.ScheduleAfter(sessionTimeout - stallTime)
	default:
		s.HandleClose(nil)
	}
}

func (s *session) close() {
	owner := s.server
	s.isClosed = true
	s.stallCheck.Stop()
	s.stream.Close()
	s.addUnsentBytes(-s.unsentBytes)
	if owner.sessions = deleteElement(owner.sessions, s); len(owner.sessions) == 0 {
		owner.spareBuffers.clear()
	}
}
