package kafka

import (
	"sync"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// maxPipelinedRequestCount bounds the unanswered requests of one connection.
const maxPipelinedRequestCount = 256

// call is one request from its start to its response.
type call struct {
	header responseHeader
	// clientID is valid only while the request starts.
	clientID []byte
	// memory covers the decoded request and a response that is proportional to it.
	memory reservation
	// respond writes the response, if the request has one. It runs on the writer, and
	// an error closes the connection.
	respond func() error

	// The pipeline's mutex guards the remaining fields.
	sizeBytes int
	isReady   bool
	next      *call
}

// pipeline is the queue of a connection's unanswered calls. The writer is woken
// only when the first call is ready, so a Produce request costs it one wakeup.
type pipeline struct {
	writerSignal wakeup.Signal // the first call became ready, or the pipeline was closed
	readerSignal wakeup.Signal // the pipeline is no longer full

	mutex       sync.Mutex
	first, last *call
	callCount   int
	sizeBytes   int // the sum over the calls
	isClosed    bool
}

func newPipeline() *pipeline {
	return &pipeline{writerSignal: wakeup.NewSignal(), readerSignal: wakeup.NewSignal()}
}

func (p *pipeline) push(added *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.last == nil {
		p.first = added
	} else {
		p.last.next = added
	}
	p.last = added
	added.sizeBytes = added.memory.sizeBytes
	p.callCount++
	p.sizeBytes += added.sizeBytes
}

// markReady lets the writer run ready.respond once the earlier calls are answered.
func (p *pipeline) markReady(ready *call) {
	p.mutex.Lock()
	ready.isReady = true
	isFirst := ready == p.first
	p.mutex.Unlock()
	if isFirst {
		p.writerSignal.Notify()
	}
}

// getFirstReady returns the first call if it is ready. isFinished means that the
// pipeline is closed and empty.
func (p *pipeline) getFirstReady() (ready *call, isFinished bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.first != nil && p.first.isReady {
		return p.first, false
	}
	return nil, p.first == nil && p.isClosed
}

// removeFirst releases the first call.
func (p *pipeline) removeFirst() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	removed := p.first
	p.first, removed.next = removed.next, nil
	if p.first == nil {
		p.last = nil
	}
	if p.callCount == maxPipelinedRequestCount {
		p.readerSignal.Notify()
	}
	p.callCount--
	p.sizeBytes -= removed.sizeBytes
	removed.memory.release()
}

func (p *pipeline) getSize() (callCount, sizeBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.callCount, p.sizeBytes
}

// close announces that no call will be pushed.
func (p *pipeline) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.writerSignal.Notify()
}
