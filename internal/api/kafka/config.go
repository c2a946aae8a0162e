package kafka

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/idleread"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

const (
	// ConnectionBytes is about the memory of a busy TLS connection.
	ConnectionBytes = 50 << 10
	// DefaultMaxConnectionCount suits the smallest machine.
	DefaultMaxConnectionCount = 10_240
)

// Proposer commits proposals. It is called on the core loop.
type Proposer interface {
	Propose(proposals []*replica.Proposal, timeout time.Duration, done func())
}

// Router is the part of *forward.Router that the server uses. Its methods are called on the core loop.
type Router interface {
	Proposer
	ProposeUnlessAbandoned(proposals []*replica.Proposal, timeout time.Duration, isAbandoned func() bool, done func())
	Read(reads []forward.Read, done func())
	Watch(reads []forward.Read, notify func()) (stop func())
	ListAddedPartitions(topics []metadata.Topic, timeout time.Duration, done func(forward.AddedPartitions, error))
}

// Replicas is the part of *replica.Host that the server uses. Its methods are
// called on the core loop.
type Replicas interface {
	Proposer
	idleread.Host
	// IsStalling, TryConfirmReads and Watch are safe for concurrent use.
	IsStalling() bool
	TryConfirmReads(reads []replica.Read) (isDone bool, wait *replica.ProbeWait)
	Watch(reads []replica.Read, notify func()) *replica.Watch
	AwaitProbes(wait *replica.ProbeWait, done func())
	ListStatuses() []replica.Status
	ObserveTransfer(exceedsReservation bool) (delaysAppends bool)
}

// Cluster is the part of *cluster.Agent that the server uses. Methods that take
// a callback are called on the core loop, and the others on any goroutine.
type Cluster interface {
	GetNodeID() identity.NodeID
	GetView() *metadata.View
	GetLeader(identity.GroupID) replica.Leader
	CountLeaders(identity.NodeID) int
	GetAddresses(identity.NodeID) network.Addresses
	IsLive(identity.NodeID) bool
	IsDeparting(identity.NodeID) bool
	IsRetired() bool
	HasControllerContact() bool
	HasPlausibleLeader(identity.GroupID) bool
	GetSoftVersion() uint64

	SyncView(done func(*metadata.View, error))
	AwaitFailureDetection(nodeIDs []identity.NodeID, done func())
	RefreshLeaders(groupIDs []identity.GroupID, done func())
	Submit(request controller.Request, done func(*metadata.View, error))
}

// Config holds the dependencies and limits of a Server. Every dependency but
// Authenticator and Traces is required, and a zero limit selects the default.
type Config struct {
	// Loops runs the connections. Its main loop is that of the core.
	Loops        *eventloop.Pool
	Replicas     Replicas
	Router       Router
	ZoneReads    ZoneReads
	Cluster      Cluster
	Groups       Groups
	Transactions Transactions
	Logger       *slog.Logger
	// Traces receives the stages of Produce and Fetch requests.
	Traces *tracing.Collector
	// GetCommandTime is clustertime.Clock.GetCommandTime.
	GetCommandTime func() time.Time
	// Authenticator makes clients use TLS and SASL. If it is nil, they use plaintext and
	// may do everything.
	Authenticator *auth.Authenticator
	// AccessPolicy decides what each user may do. The default is access.CheckPermission.
	AccessPolicy access.Policy
	// ListNodesThatLoseResponses is that of health.Monitor, and is called on the core loop. The default lists none.
	ListNodesThatLoseResponses func() []identity.NodeID
	// DataDirectory and GetDiskUsage, which is called on any goroutine, are only reported to clients.
	DataDirectory string
	GetDiskUsage  func() vfs.Usage
	// IsRestart is true if an earlier process had this node's ID. Cluster cannot tell, because a join may precede NewServer.
	IsRestart bool

	// MaxConnectionCount is the limit of each connlimit.Listener.
	MaxConnectionCount int
	// BufferScale multiplies the default of the next two fields. Its own default is 1.
	BufferScale int
	// RequestMemoryBytes bounds the requests that are being received or await their
	// response. The default is 192 MiB.
	RequestMemoryBytes int
	// ResponseMemoryBytes bounds the Fetch and Metadata responses that are being
	// built or written. The default is 96 MiB.
	ResponseMemoryBytes int
	// StallTimeout is how long a client may take to send or receive 256 KiB of a
	// request or response. The default is 30 s. While other connections wait for
	// memory, the limit is at most 1 s.
	StallTimeout time.Duration
	// IdleTimeout is how long a connection may last without a request. The default
	// is 10 min.
	IdleTimeout time.Duration
}

func (c *Config) applyDefaults() {
	if c.AccessPolicy == nil {
		c.AccessPolicy = access.CheckPermission
	}
	if c.ListNodesThatLoseResponses == nil {
		c.ListNodesThatLoseResponses = func() []identity.NodeID { return nil }
	}
	c.Traces = cmp.Or(c.Traces, &tracing.Collector{})
	c.MaxConnectionCount = cmp.Or(c.MaxConnectionCount, DefaultMaxConnectionCount)
	c.RequestMemoryBytes = cmp.Or(c.RequestMemoryBytes, max(c.BufferScale, 1)*192<<20)
	c.ResponseMemoryBytes = cmp.Or(c.ResponseMemoryBytes, max(c.BufferScale, 1)*96<<20)
	c.StallTimeout = cmp.Or(c.StallTimeout, 30*time.Second)
	c.IdleTimeout = cmp.Or(c.IdleTimeout, 10*time.Minute)
}
