package kafka

import (
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// maxPipelinedRequestCount bounds the unanswered requests of one connection.
const maxPipelinedRequestCount = 256

// call is one request from its start to its response.
type call struct {
	authorizer
	header wire.ResponseHeader
	// clientID is valid only while the call is prepared.
	clientID []byte
	key      kmsg.Key
	// startPosition is that of wire.Frame.
	startPosition int64
	// precedingBytes is the size of the pipeline when the request began to arrive.
	precedingBytes int
	// memory covers the decoded request and a response that is proportional to it.
	memory wire.Reservation
	// start runs on the strand when the call joins the pipeline, and arranges for markReady.
	// If it is nil, the call is ready at once.
	start func()
	// respond writes the response, if the request has one. It runs on the writer, and
	// an error closes the connection.
	respond func() error
	trace   tracing.Trace

	// The pipeline owns the remaining fields.
	sizeBytes int
	isReady   atomic.Bool
	next      *call
}

// pipeline is the queue of a connection's unanswered calls. It belongs to the connection's strand.
type pipeline struct {
	wakeWriter func() // a call became ready, or the pipeline was closed
	wakeReader func() // the pipeline is no longer full

	first, last *call
	callCount   int
	sizeBytes   int // the sum over the calls
	isClosed    bool
}

func (p *pipeline) push(added *call) {
	if p.last == nil {
		p.first = added
	} else {
		p.last.next = added
	}
	p.last = added
	added.sizeBytes = added.memory.GetSizeBytes()
	p.callCount++
	p.sizeBytes += added.sizeBytes
}

// markReady lets the writer run ready.respond once the earlier calls are answered. It is safe for concurrent use.
func (p *pipeline) markReady(ready *call) {
	ready.isReady.Store(true)
	p.wakeWriter()
}

// getFirstReady returns the first call if it is ready. isFinished means that the
// pipeline is closed and empty.
func (p *pipeline) getFirstReady() (ready *call, isFinished bool) {
	if p.first != nil && p.first.isReady.Load() {
		return p.first, false
	}
	return nil, p.first == nil && p.isClosed
}

// removeFirst releases the first call.
func (p *pipeline) removeFirst() {
	removed := p.first
	p.first, removed.next = removed.next, nil
	if p.first == nil {
		p.last = nil
	}
	if p.callCount == maxPipelinedRequestCount {
		p.wakeReader()
	}
	p.callCount--
	p.sizeBytes -= removed.sizeBytes
	removed.memory.Release()
}

// close announces that no call will be pushed.
func (p *pipeline) close() {
	p.isClosed = true
	p.wakeWriter()
}
