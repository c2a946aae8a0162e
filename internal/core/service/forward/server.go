package forward

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// maxServedBytes is the memory of unanswered calls from which further ones are refused.
	maxServedBytes = 96 << 20
	// maxQueuedReadCount is the number of requests on the read queue from which further
	// ones are refused. Their batches are allocated one request at a time.
	maxQueuedReadCount = 1024
	// confirmTimeout is how long a read waits for a quorum.
	confirmTimeout = time.Second
)

var (
	errOverloaded   = fmt.Errorf("too many forwarded requests: %w", errcode.ErrUnavailable)
	errNotPartition = fmt.Errorf("only partitions accept forwarded requests: %w", errcode.ErrInvalidArgument)
)

// server executes requests on the replicas of this node.
type server struct {
	config         Config
	sessions       []*session
	methodHandlers map[string]methodHandler
	// servedBytes includes the proposals and reads of closed sessions until they finish.
	servedBytes int

	// readQueue runs the reads of segment files, which may block.
	readQueue       sched.ReadQueue
	queuedReadCount int
}

func newServer(config Config, onAccept func()) *server {
	s := &server{config: config, methodHandlers: map[string]methodHandler{}, readQueue: config.Scheduler.NewReadQueue("forwarded-reads")}
	config.Transport.HandleForwarding(func(conn transport.ForwardingConn) network.Handler {
		accepted := newSession(s, conn)
		s.sessions = append(s.sessions, accepted)
		onAccept()
		return accepted
	})
	return s
}

func (s *server) close() {
	for _, open := range slices.Clone(s.sessions) {
		open.endpoint.sendFrame()
		open.HandleClose(errClosed)
	}
	s.readQueue.Close()
}

// addHint replaces the leader of a failed request with a newer one, if this node knows one.
// It also returns its addresses, which a retired origin has no other way to learn.
func (s *server) addHint(groupID identity.GroupID, observed replica.Leader, err error) (replica.Leader, network.Addresses) {
	if err == nil {
		return observed, network.Addresses{}
	}
	if known := s.config.Cluster.GetLeader(groupID); observed.NodeID == 0 || known.Term > observed.Term {
		observed = known
	}
	return observed, s.config.Cluster.GetAddresses(observed.NodeID)
}

// executeRead calls done, in a later task, with one result per query.
func (s *server) executeRead(request readRequest, done func([]readResult)) {
	reads := make([]replica.Read, len(request.Queries))
	for index, query := range request.Queries {
		if reads[index].GroupID = query.GroupID; query.FollowerID != 0 {
			s.config.Host.ExpediteCommits(query.GroupID, query.FollowerID)
		}
	}
	s.config.Host.ConfirmReads(reads, confirmTimeout, func() {
		results := make([]readResult, len(reads))
		var fileReads []fileRead
		for index, query := range request.Queries {
			result := &results[index]
			if reader := s.describePartition(&reads[index], result); reader != nil && query.needsFiles(result) {
				fileReads = append(fileReads, fileRead{reader: reader, query: query, result: result})
			}
		}
		switch {
		case len(fileReads) == 0:
			done(results)
		case s.queuedReadCount >= maxQueuedReadCount:
			done(refuseQueries(len(reads), errOverloaded))
		default:
			operation := &fileOperation{server: s, maxBytes: min(request.MaxBytes, MaxReadBytes), isLimitStrict: request.IsLimitStrict}
			operation.start(fileReads, func() { done(results) })
		}
	})
}

// describePartition sets the fields of result that need no file. It returns nil after an error.
func (s *server) describePartition(read *replica.Read, result *readResult) *partition.Reader {
	result.Leader, result.LeaderAddresses = s.addHint(read.GroupID, read.Leader, read.Err)
	switch reader := partition.GetReader(read.Machine); {
	case read.Err != nil:
		result.Err = encodeError(read.Err)
	case reader == nil:
		result.Err = encodeError(errNotPartition)
	case reader.IsSealed(): // the name of its topic may belong to a new one
		result.Err = partition.ErrSealed
	default:
		offsets := reader.GetOffsets()
		result.AppliedIndex, result.StartOffset, result.EndOffset = read.AppliedIndex, offsets.Start, offsets.End
		result.CleanedOffset, result.UnstableCount = reader.GetCleanedOffset(), offsets.UnstableCount
		return reader
	}
	return nil
}

func (q Query) needsFiles(result *readResult) bool {
	return q.TimestampMillis != nil || q.needsBatches(result)
}

func (q Query) needsBatches(result *readResult) bool {
	return q.MaxBytes > 0 && result.StartOffset <= q.Offset && q.Offset < result.getOffsets().GetLimit(q.IsCommittedOnly)
}
