package tlsconn

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	evictionPollInterval = 10 * time.Millisecond
	// maxBurstLoginInterval is the longest time between two authentications of one burst.
	maxBurstLoginInterval = 100 * time.Millisecond
)

// limits bounds the connections of one Listener that have not authenticated.
type limits struct {
	maxCount      int
	maxInputBytes int
	timeout       time.Duration
	// protectedCount is the number of the oldest connections to which only timeout and helloTimeout apply.
	// Logins that are all slower than the other timeouts would otherwise evict each other forever.
	protectedCount int
	// contendedTimeout replaces timeout for the oldest other connection while a new one
	// waits to be admitted. Evicting at once would make a burst of clients evict each other.
	contendedTimeout time.Duration
	// helloTimeout replaces contendedTimeout for a connection whose ClientHello is awaited. That
	// follows the TCP handshake at once, so the timeout needs no allowance for round trips.
	helloTimeout time.Duration
	// silenceTimeout limits each later wait for input likewise, unless other connections are
	// authenticating: the clients of a burst may compete for one machine's CPU.
	silenceTimeout time.Duration
}

var defaultLimits = limits{
	maxCount: 1024, protectedCount: 512, maxInputBytes: 32 << 10, timeout: 10 * time.Second,
	contendedTimeout: 3 * time.Second, helloTimeout: 200 * time.Millisecond, silenceTimeout: time.Second,
}

// Listener accepts Conns. Until MarkAuthenticated, it limits their rate, number, input
// and lifetime. Connections above the rate or the number wait in the kernel's backlog.
type Listener struct {
	net.Listener
	config         *tls.Config
	plaintextReply string
	limits         limits
	ctx            context.Context // ends at Close
	cancel         context.CancelFunc
	released       wakeup.Signal
	pacer          *acceptPacer

	mutex      sync.Mutex
	admissions list.List // of *admission, oldest first
	// lastLoginTime is that of the latest MarkAuthenticated.
	lastLoginTime time.Time
}

// NewListener wraps a connlimit.Listener. A client that does not start with a TLS handshake
// is sent plaintextReply, and its connection fails with ErrPeerUsesPlaintext.
func NewListener(tcp net.Listener, config *tls.Config, plaintextReply string) *Listener {
	l := &Listener{Listener: tcp, config: config, plaintextReply: plaintextReply, limits: defaultLimits, released: wakeup.NewSignal()}
	l.pacer = newAcceptPacer(runtime.GOMAXPROCS(0))
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// Accept returns a *Conn before its handshake. It is not safe for concurrent use.
func (l *Listener) Accept() (net.Conn, error) {
	l.pacer.waitForTurn(l.ctx)
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.waitForCapacity()
	admitted := &admission{listener: l, tcp: accepted.(tcpSocket), startTime: time.Now()}
	l.mutex.Lock()
	admitted.element = l.admissions.PushBack(admitted)
	admitted.timer = time.AfterFunc(l.limits.timeout, admitted.evict)
	l.mutex.Unlock()
	socket := newBufferedSocket(admitted.tcp, admitted)
	return &Conn{tls.Server(socket, l.config), socket}, nil
}

// Close closes the listening socket. Accepted connections stay open.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *Listener) waitForCapacity() {
	for expired, isFull := l.selectEviction(); isFull; expired, isFull = l.selectEviction() {
		if expired != nil {
			expired.evict()
			continue
		}
		ctx, cancel := context.WithTimeout(l.ctx, evictionPollInterval)
		l.released.Wait(ctx)
		cancel()
	}
}

// selectEviction returns the oldest connection of a full listener that has exceeded its timeout, or nil.
func (l *Listener) selectEviction() (expired *admission, isFull bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admissions.Len() < l.limits.maxCount {
		return nil, false
	}
	now, isClosed := time.Now(), l.ctx.Err() != nil
	for index, element := 0, l.admissions.Front(); element != nil; index, element = index+1, element.Next() {
		admitted := element.Value.(*admission)
		isProtected := index < l.limits.protectedCount && !admitted.isAwaitingHello()
		if isClosed || !isProtected && l.isExpired(admitted, now) {
			return admitted, true
		}
	}
	return nil, true
}

func (l *Listener) isExpired(admitted *admission, now time.Time) bool {
	switch age, read := now.Sub(admitted.startTime), admitted.currentRead.Load(); {
	case age >= l.limits.contendedTimeout:
		return true
	case read == nil:
		return false
	case read.writtenBytes == 0:
		return age >= l.limits.helloTimeout
	default:
		return now.Sub(read.startTime) >= l.limits.silenceTimeout && now.Sub(l.lastLoginTime) > maxBurstLoginInterval
	}
}

// pendingRead is a wait for the input of a connection that has not authenticated.
type pendingRead struct {
	// startTime is that of the first read since the server wrote writtenBytes, so a partial message does not restart it.
	startTime    time.Time
	writtenBytes int64
}

// admission is the state of a connection that has not authenticated.
type admission struct {
	listener   *Listener
	tcp        tcpSocket
	startTime  time.Time
	inputBytes int // only the reader uses it
	// currentRead is nil between reads.
	currentRead atomic.Pointer[pendingRead]
	lastRead    *pendingRead // only the reader uses it

	// The listener's mutex guards the remaining fields.
	element *list.Element // nil after release
	timer   *time.Timer
}

func (a *admission) isAwaitingHello() bool {
	read := a.currentRead.Load()
	return read != nil && read.writtenBytes == 0
}

// release reports whether this call was the first.
func (a *admission) release() bool {
	a.listener.mutex.Lock()
	defer a.listener.mutex.Unlock()
	if a.element == nil {
		return false
	}
	a.timer.Stop()
	a.listener.admissions.Remove(a.element)
	a.element = nil
	a.listener.released.Notify()
	return true
}

func (a *admission) recordLogin() {
	a.listener.mutex.Lock()
	defer a.listener.mutex.Unlock()
	a.listener.lastLoginTime = time.Now()
}

func (a *admission) evict() {
	if a.release() {
		connlimit.Evict(a.tcp)
	}
}

func (a *admission) readLimited(destination []byte) (int, error) {
	maxInputBytes := a.listener.limits.maxInputBytes
	if a.inputBytes == maxInputBytes {
		return 0, fmt.Errorf("the client sent %d bytes without authenticating", maxInputBytes)
	}
	isFirst := a.inputBytes == 0
	if writtenBytes := eventloop.FindSocket(a.tcp).GetWrittenBytes(); a.lastRead == nil || a.lastRead.writtenBytes != writtenBytes {
		a.lastRead = &pendingRead{startTime: time.Now(), writtenBytes: writtenBytes}
	}
	a.currentRead.Store(a.lastRead)
	readBytes, err := a.tcp.Read(destination[:min(len(destination), maxInputBytes-a.inputBytes)])
	a.currentRead.Store(nil)
	a.inputBytes += readBytes
	if isFirst && readBytes > 0 && destination[0] != handshakePrefix[0] {
		sendLastReply(a.tcp, a.listener.plaintextReply)
		return 0, ErrPeerUsesPlaintext
	}
	return readBytes, err
}
