// Package relay forwards the peer protocol between numbered endpoints on loopback, and
// delays the Raft responses of one endpoint.
//
// A TCP proxy keeps bytes in order and loses them with their connection. A Relay is the
// worse transport that consensus must also tolerate: each frame of responses gets its own
// delay, and is delivered on the link that connects the two endpoints by then, even if
// that belongs to a later process. All methods are safe for concurrent use.
package relay

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
)

// Observer is called concurrently, and must not retain a message.
type Observer interface {
	// ObserveSend receives every message when it enters the Relay.
	ObserveSend(proxy.Route, *raft.Message)
	// ObserveLateDelivery receives a delayed response just before it is written to a link.
	ObserveLateDelivery(proxy.Route, *raft.Message)
}

// Config describes a Relay.
type Config struct {
	// MinDelay must be less than MaxDelay. Delays are uniform between the two.
	MinDelay, MaxDelay time.Duration
	// IdentifySource reads the first frame of a connection.
	IdentifySource proxy.SourceIdentifier
	Observer       Observer
}

// Relay is a set of listeners, one per endpoint.
type Relay struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex     sync.Mutex
	isDelayed map[int]bool             // by source endpoint
	links     map[proxy.Route]net.Conn // the socket that the route's destination has adopted
}

// New returns a Relay without endpoints. The caller must call Close.
func New(config Config) *Relay {
	ctx, cancel := context.WithCancel(context.Background())
	return &Relay{config: config, ctx: ctx, cancel: cancel, isDelayed: map[int]bool{}, links: map[proxy.Route]net.Conn{}}
}

// AddEndpoint returns the address to advertise for the endpoint that listens at targetAddress.
func (r *Relay) AddEndpoint(endpoint int, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(r.ctx, func() { listener.Close() })
	r.goroutines.Go(func() {
		for {
			dialer, err := listener.Accept()
			if err != nil {
				return
			}
			r.goroutines.Go(func() { r.serveConnection(dialer, endpoint, targetAddress) })
		}
	})
	return listener.Addr().String(), nil
}

// SetDelayed selects whether the responses that endpoint sends from now on are delayed.
func (r *Relay) SetDelayed(endpoint int, isDelayed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDelayed[endpoint] = isDelayed
}

// Close ends all connections, discards delayed responses and waits for all goroutines.
func (r *Relay) Close() {
	r.cancel()
	r.goroutines.Wait()
}

func (r *Relay) serveConnection(dialer net.Conn, destination int, targetAddress string) {
	defer dialer.Close()
	defer context.AfterFunc(r.ctx, func() { dialer.Close() })()
	hello, err := readFrame(dialer)
	if err != nil {
		return
	}
	source, err := r.config.IdentifySource(bytes.NewReader(hello))
	if err != nil {
		return
	}
	target, err := new(net.Dialer).DialContext(r.ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	defer context.AfterFunc(r.ctx, func() { target.Close() })()

	// The endpoints learn of any error from the end of their input.
	forwardDirection := func(route proxy.Route, input io.Reader, output net.Conn) {
		if hello.isLinkHello() {
			_ = r.forwardLink(route, bufio.NewReader(input), output)
		} else {
			_, _ = io.Copy(output, input)
		}
		_ = output.(*net.TCPConn).CloseWrite()
	}
	route := proxy.Route{Source: source, Destination: destination}
	var directions sync.WaitGroup
	directions.Go(func() { forwardDirection(route, io.MultiReader(bytes.NewReader(hello), dialer), target) })
	forwardDirection(route.Reverse(), target, dialer)
	directions.Wait()
}

// forwardLink writes each frame with one call, so that no late delivery splits it.
func (r *Relay) forwardLink(route proxy.Route, input io.Reader, output net.Conn) error {
	defer r.unregisterLink(route, output)
	for {
		next, err := readFrame(input)
		if err != nil {
			return err
		}
		kind, body := next.splitPayload()
		if kind == kindMessages {
			next = r.filterMessages(route, body)
		}
		if _, err := output.Write(next); err != nil {
			return err
		}
		if kind == kindSelect {
			r.registerLink(route, output)
		}
	}
}

// filterMessages schedules the delayed responses of body, and returns a frame with the rest.
func (r *Relay) filterMessages(route proxy.Route, body []byte) frame {
	r.mutex.Lock()
	isDelayed := r.isDelayed[route.Source]
	r.mutex.Unlock()
	var immediate, delayed []*raft.Message
	for reader := codec.NewReader(body); reader.Len() > 0 && reader.Err() == nil; {
		message := new(raft.Message)
		raft.ReadMessage(&reader, message)
		r.config.Observer.ObserveSend(route, message)
		if isDelayed && isResponse(message.Kind) {
			delayed = append(delayed, message)
		} else {
			immediate = append(immediate, message)
		}
	}
	if len(delayed) > 0 {
		r.goroutines.Go(func() { r.deliverAfterDelay(route, delayed) })
	}
	return encodeMessages(immediate)
}

func isResponse(kind raft.MessageKind) bool {
	return kind == raft.MessageAppendResponse || kind == raft.MessagePreVoteResponse || kind == raft.MessageVoteResponse ||
		kind == raft.MessageReadProbeResponse
}

// deliverAfterDelay drops responses if route has no link when they are due.
func (r *Relay) deliverAfterDelay(route proxy.Route, responses []*raft.Message) {
	select {
	case <-time.After(r.config.MinDelay + rand.N(r.config.MaxDelay-r.config.MinDelay)):
	case <-r.ctx.Done():
		return
	}
	r.mutex.Lock()
	output := r.links[route]
	r.mutex.Unlock()
	if output == nil {
		return
	}
	for _, response := range responses {
		r.config.Observer.ObserveLateDelivery(route, response)
	}
	_, _ = output.Write(encodeMessages(responses)) // forwardLink detects a failed socket
}

func (r *Relay) registerLink(route proxy.Route, output net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.links[route] = output
}

func (r *Relay) unregisterLink(route proxy.Route, output net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.links[route] == output {
		delete(r.links, route)
	}
}
