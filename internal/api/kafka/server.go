// Package kafka serves the Kafka wire protocol on top of a node's replicas.
//
// Each connection has two coroutines on an eventloop.Strand. The reader receives requests and
// starts them in order: it validates a Produce request and proposes it without
// waiting for earlier ones. The writer answers requests in the same order, and
// executes every API other than Produce when its turn comes, so a request
// observes the appends that precede it on its connection.
//
// A strand runs on the core's loop or on another one, so it enters the core only through coreClient,
// and all state of the Server is safe for concurrent use. A small Produce request and a tailing
// Fetch request never leave the loops. Work that blocks or takes long is offloaded, and then uses
// only its own coroutine's state and what is safe for concurrent use.
//
// Memory is reserved before it is allocated, from server-wide budgets that are
// always acquired in this order, which excludes deadlock:
//
//	receive   the bytes of a request, until it is decoded and started
//	pending   a started request, until it is answered or becomes a long poll
//	forwarded the records that a Fetch request asks other nodes for
//	response  fetched records and metadata, until they are written
//
// A connection that waits for memory does not read its socket. A client that
// holds memory without making progress is disconnected.
//
// To add an API, add a row to a table in api_*.go, and its layout to package wire.
// Its handler must authorize each resource of a request; see authorize.go.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/churnlog/churnlog/internal/api/kafka/fairshare"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/api/kafka/ratelimit"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// maxListenAttemptCount lasts 5 s. A node must not lead partitions for longer without a listener.
	maxListenAttemptCount = 100
)

// Server answers Kafka clients. Its methods are safe for concurrent use.
type Server struct {
	config        Config
	apis          []*api
	core          *coreClient
	shards        shards
	views         viewSynchronizer
	leaderChanges leaderChanges
	offsetLookups offsetLookups
	elections     electionTracker
	// autoCreations has the automatic creations in progress, by topic name.
	autoCreations   singleflight.Group
	metadataCache   metadataCache
	omittedNodes    omittedNodes
	departure       departure
	formerBrokers   handover.FormerBrokers
	unusableBrokers *unusableBrokers
	quotas          ratelimit.Limiter
	shares          *fairshare.Scheduler

	startTime time.Time
	// joinDeadline is when requests stop waiting for this node to become a member.
	joinDeadline time.Time

	receiveMemory  *wire.Budget
	pendingMemory  *wire.Budget
	responseMemory *wire.Budget
	// longPollMemory is never waited for, so idle consumers cannot delay requests.
	longPollMemory  *wire.Pool
	forwardedMemory *wire.Pool
	// sessionMemory is never waited for either. A consumer without a share has no fetch session.
	sessionMemory *wire.Pool

	counters counters
	// hasReleasedBrokerID is set when MigrateClients starts on a retired node.
	hasReleasedBrokerID atomic.Bool
	// acceptQueueEmptyAt precedes the arrival of the connections that have not been accepted.
	acceptQueueEmptyAt atomic.Pointer[time.Time]

	// listenContext ends when the listeners close. It is a child of acceptContext.
	listenContext context.Context
	stopListening context.CancelFunc
	// unjoinedListenContext ends with the first errNotMember.
	unjoinedListenContext    context.Context
	stopListeningUntilJoined context.CancelFunc
	// acceptContext ends when Shutdown starts, and closeContext when it stops
	// waiting for responses. The first is a child of the second.
	acceptContext    context.Context
	stopAccepting    context.CancelFunc
	closeContext     context.Context
	closeConnections context.CancelFunc
	connectionGroup  sync.WaitGroup
	monitorGroup     sync.WaitGroup

	// mutex guards listeners, and orders the additions to connectionGroup before Shutdown.
	mutex     sync.Mutex
	listeners []*connlimit.Listener
}

// NewServer returns a server without a listener. The caller must call Shutdown.
func NewServer(config Config) *Server {
	config.applyDefaults()
	unusable := &unusableBrokers{Cluster: config.Cluster}
	config.Cluster = unusable
	loop := config.Loops.GetMain()
	s := &Server{
		core:            &coreClient{loop: loop, replicas: config.Replicas, router: config.Router, groups: config.Groups, cluster: config.Cluster},
		shards:          newShards(config.Loops, config.Traces),
		config:          config,
		apis:            listAPIs(),
		unusableBrokers: unusable,
		shares:          fairshare.NewScheduler(max(config.BufferScale, 1)),
		views:           viewSynchronizer{loop: loop, cluster: config.Cluster},
		receiveMemory:   wire.NewBudget(config.RequestMemoryBytes / 8 * 3),
		pendingMemory:   wire.NewBudget(config.RequestMemoryBytes / 8 * 3),
		longPollMemory:  wire.NewPool(config.RequestMemoryBytes / 8 * 2),
		sessionMemory:   wire.NewPool(config.RequestMemoryBytes / 8 * 2),
		forwardedMemory: wire.NewPool(forwardedMemoryBytes),
		responseMemory:  wire.NewBudget(config.ResponseMemoryBytes),

		startTime:    time.Now(),
		joinDeadline: time.Now().Add(maxJoinWait),
	}
	s.acceptQueueEmptyAt.Store(&s.startTime)
	s.closeContext, s.closeConnections = context.WithCancel(context.Background())
	s.acceptContext, s.stopAccepting = context.WithCancel(s.closeContext)
	s.listenContext, s.stopListening = context.WithCancel(s.acceptContext)
	s.unjoinedListenContext, s.stopListeningUntilJoined = context.WithCancel(context.Background())
	s.monitorGroup.Add(1)
	loop.Go(s.monitorConnections)
	return s
}

// Serve accepts connections until MigrateClients or Shutdown closes listener, and
// then returns nil. It returns an error if something else closes listener.
//
// Once a node has refused a client because it has not joined a cluster, Serve closes listener, and
// listens again after the join. Some clients try their next address only if they cannot connect.
func (s *Server) Serve(listener net.Listener) error {
	closed := make(chan struct{})
	cancelClose := context.AfterFunc(s.unjoinedListenContext, func() {
		defer close(closed)
		listener.Close()
	})
	err := s.acceptConnections(listener)
	if cancelClose() || err == nil {
		return err
	}
	for s.config.Cluster.GetView() == nil {
		if !wakeup.Sleep(s.listenContext, viewPollInterval) {
			return nil
		}
	}
	<-closed
	return s.listenAgain(listener.Addr().String())
}

// listenAgain retries, because an outgoing connection may have taken the port since its listener was closed.
func (s *Server) listenAgain(address string) error {
	for attemptCount := 1; ; attemptCount++ {
		switch listener, err := Listen(address); {
		case err == nil:
			return s.acceptConnections(listener)
		case attemptCount == maxListenAttemptCount:
			return fmt.Errorf("listen for Kafka clients after the join, in %d attempts: %w", attemptCount, err)
		case !wakeup.Sleep(s.listenContext, acceptRetryDelay):
			return nil
		}
	}
}

func (s *Server) acceptConnections(listener net.Listener) error {
	listener = s.limitConnections(listener)
	if s.config.Authenticator != nil {
		listener = tlsconn.NewListener(listener, s.config.Authenticator.NewKafkaTLSConfig(), tlsRequiredReply)
	}
	cancelClose := context.AfterFunc(s.listenContext, func() { listener.Close() })
	defer cancelClose()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.listenContext.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept Kafka connection on %s: %w", listener.Addr(), err)
		default: // for example, the process has no free file descriptor
			s.config.Logger.Warn("accepting a Kafka connection failed", "error", err)
			wakeup.Sleep(s.acceptContext, acceptRetryDelay)
		}
	}
}

func (s *Server) limitConnections(tcp net.Listener) net.Listener {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limited := connlimit.NewListener(tcp, s.config.MaxConnectionCount)
	s.listeners = append(s.listeners, limited)
	return limited
}

func (s *Server) startConnection(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.acceptContext.Err() != nil {
		socket.Close()
		return
	}
	s.connectionGroup.Add(1)
	owner := s.shards.findLeastLoaded()
	owner.connectionCount.Add(1)
	owner.Post(newConnection(s, owner, socket).start)
}

func (s *Server) removeConnection(c *connection) {
	delete(c.shard.connections, c)
	c.shard.checks.removeConnection(c)
	c.shard.connectionCount.Add(-1)
	s.connectionGroup.Done()
}

// Shutdown stops accepting connections and requests, ends long polls, answers the
// requests that have started, and closes each connection. If ctx ends first, it
// closes the remaining connections at once and returns the cause. No coroutine
// is left when it returns.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.stopAccepting()
	s.mutex.Unlock()

	cancelClose := context.AfterFunc(ctx, s.closeConnections)
	s.connectionGroup.Wait()
	isGraceful := cancelClose()
	s.closeConnections()
	s.monitorGroup.Wait()
	if !isGraceful {
		return fmt.Errorf("shut down Kafka server: %w", context.Cause(ctx))
	}
	return nil
}
