package forward

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	// MaxReadBytes bounds the batches that one call of Router.Read returns, besides those of
	// Query.ReservedBytes. The first batch from a leader of an earlier release may exceed it.
	MaxReadBytes = 1 << 20
	// readTimeout is the time after which a read starts no further attempt.
	readTimeout = 3 * time.Second
)

// Query is what a Read asks of a partition, besides its offsets.
type Query struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// MaxBytes, if positive, asks for the batches from Offset on.
	Offset   int64 `cbor:"2,keyasint,omitempty"`
	MaxBytes int   `cbor:"3,keyasint,omitempty"`
	// TimestampMillis, if set, asks for the result of partition.Reader.FindOffsetByTime.
	TimestampMillis *int64 `cbor:"4,keyasint,omitempty"`
	// ReservedBytes, if positive, asks for only the batch at Offset, up to that size.
	ReservedBytes int `cbor:"5,keyasint,omitempty"`
	// FollowerID, unless 0, is the node whose replica supplies the records, and so needs each commit index at once.
	FollowerID identity.NodeID `cbor:"6,keyasint,omitempty"`
	// IsCommittedOnly limits the batches to the last stable offset, and asks for Read.Aborted.
	IsCommittedOnly bool `cbor:"80,keyasint,omitempty"`
}

// Read is a linearizable read of one partition. Router.Read sets all fields but Query.
type Read struct {
	Query
	// Err is nil if the remaining fields are valid.
	Err    error
	Leader replica.Leader
	// Offsets covers every append that was acknowledged before Router.Read was called.
	Offsets partition.Offsets
	// Reader is this node's replica, if it has the record at Offset. Otherwise Batches
	// has the leader's copy, as far as the limits allow.
	Reader  *partition.Reader
	Batches []byte
	// Aborted has the aborted transactions that overlap Batches. The records of Reader need its own list and last stable offset.
	Aborted []partition.AbortedRange
	// WithheldBytes is the size of the batch at Offset, if that needs Query.ReservedBytes.
	WithheldBytes int

	FoundOffset, FoundMillis int64

	// AppliedIndex is the leader's at the confirmation. Offsets and CleanedOffset can include later entries.
	AppliedIndex  raft.Index
	CleanedOffset int64

	generation  raft.Generation // of Reader
	destination destination
	// skipsLocalCopy is set once the leader has reported a compaction that Reader lacks.
	skipsLocalCopy bool
}

// readOperation is one call of Router.Read.
type readOperation struct {
	router       *Router
	pendingCount int
	deadline     time.Time
	done         func()
}

// Read has the leader of each partition confirm and execute its query, and calls done when
// every element of reads, which is not empty, has its outcome.
func (r *Router) Read(reads []Read, done func()) {
	operation := &readOperation{router: r, pendingCount: len(reads), deadline: r.config.Loop.Now().Add(readTimeout), done: done}
	pending := make([]*Read, len(reads))
	for index := range reads {
		pending[index] = &reads[index]
	}
	operation.sendReads(pending, MaxReadBytes)
}

// sendReads makes one request per destination, and divides maxBytes between them.
func (o *readOperation) sendReads(reads []*Read, maxBytes int) {
	readsByNode := map[identity.NodeID][]*Read{}
	for _, read := range reads {
		chosen := o.router.ensureLane(read.GroupID).chooseDestination()
		local, _ := o.router.config.Host.GetStatus(read.GroupID)
		*read = Read{Query: read.Query, generation: local.Term.GetGeneration(), destination: chosen, skipsLocalCopy: read.skipsLocalCopy}
		if !read.skipsLocalCopy {
			read.Reader = findLocalCopy(&local, read.Query)
		}
		readsByNode[chosen.nodeID] = append(readsByNode[chosen.nodeID], read)
	}
	for _, nodeID := range slices.Sorted(maps.Keys(readsByNode)) {
		o.sendRequest(nodeID, readsByNode[nodeID], maxBytes/len(readsByNode))
	}
}

// findLocalCopy returns the reader of a follower that has applied the first record of
// query, or nil. Applied records are committed, and so equal on all replicas of a generation.
func findLocalCopy(status *replica.Status, query Query) *partition.Reader {
	reader := partition.GetReader(status.Machine)
	if reader == nil || query.MaxBytes <= 0 || status.Role != raft.RoleFollower || status.IsRecovering {
		return nil
	}
	if offsets := reader.GetOffsets(); query.Offset < offsets.Start || query.Offset >= offsets.GetLimit(query.IsCommittedOnly) {
		return nil
	}
	return reader
}

func (o *readOperation) sendRequest(nodeID identity.NodeID, reads []*Read, maxBytes int) {
	r := o.router
	request := readRequest{Queries: make([]Query, len(reads)), MaxBytes: maxBytes, IsLimitStrict: true}
	for index, read := range reads {
		if request.Queries[index] = read.Query; read.Reader != nil {
			request.Queries[index].MaxBytes = 0
		}
	}
	if r.isLocal(nodeID) {
		r.server.executeRead(request, func(results []readResult) { o.handleResults(reads, results, maxBytes) })
		return
	}
	r.stats.ForwardedReadCount += uint64(len(reads))
	startCall(r.ensureChannel(nodeID), messageRead, request, nil, func(results []readResult, err error) {
		if err == nil {
			err = checkResults(results, len(reads))
		}
		if err != nil { // a read has no effect, so its outcome is never unknown
			results = refuseQueries(len(reads), err)
		}
		o.handleResults(reads, results, maxBytes)
	})
}

func checkResults(results []readResult, expectedCount int) (err error) {
	if len(results) != expectedCount {
		return fmt.Errorf("expected %d read results, actual %d", expectedCount, len(results))
	}
	for _, result := range results {
		_, splitErr := recordbatch.Split(result.Batches)
		err = errors.Join(err, splitErr)
	}
	return err
}

func refuseQueries(count int, cause error) []readResult {
	refusal := errcode.From(fmt.Errorf("%w: %w", errcode.ErrUnavailable, cause))
	return slices.Repeat([]readResult{{Err: refusal}}, count)
}

func (o *readOperation) handleResults(reads []*Read, results []readResult, maxBytes int) {
	loop := o.router.config.Loop
	var retries []*Read
	var retryDelay time.Duration
	for index, read := range reads {
		read.setResult(&results[index])
		o.router.config.Cluster.ObserveNewNode(read.Leader.NodeID, results[index].LeaderAddresses)
		maxBytes -= len(read.Batches)
		l := o.router.ensureLane(read.GroupID)
		if results[index].IsStoreError { // no other member could serve it, and the lane keeps its leader
			l.recordOutcome(read.destination, read.Leader, nil)
			continue
		}
		l.recordOutcome(read.destination, read.Leader, read.Err)
		if read.Err == nil && read.Reader != nil && read.LacksCompaction(read.Reader) {
			read.skipsLocalCopy, retries = true, append(retries, read)
		}
		if !isRefusal(read.Err) || sched.IsDue(o.deadline, loop.Now()) {
			continue
		}
		if delay, isRetried := l.planRetry(); isRetried {
			retries, retryDelay = append(retries, read), max(retryDelay, delay)
		}
	}
	if len(retries) > 0 {
		loop.PostAfter(retryDelay, func() { o.sendReads(retries, maxBytes) })
	}
	if o.pendingCount -= len(reads) - len(retries); o.pendingCount == 0 {
		o.done()
	}
}

// LacksCompaction reports whether local may have a record at Offset that the leader has removed. A consumer that read
// such a value from a replica that was away could find its tombstone expired, and keep a deleted key.
func (r *Read) LacksCompaction(local *partition.Reader) bool {
	return max(r.Offset, local.GetCleanedOffset()) < r.CleanedOffset
}

func (r *Read) setResult(result *readResult) {
	r.Err, r.Leader, r.AppliedIndex, r.CleanedOffset = decodeError(result.Err), result.Leader, result.AppliedIndex, result.CleanedOffset
	r.Offsets, r.Aborted, r.WithheldBytes = result.getOffsets(), result.Aborted, result.WithheldBytes
	r.Batches, r.FoundOffset, r.FoundMillis = result.Batches, result.FoundOffset, result.FoundMillis
	if r.Err == nil && r.Reader != nil && r.generation != r.Leader.Term.GetGeneration() {
		r.Err = fmt.Errorf("the local replica of group %d precedes a disaster recovery: %w", r.GroupID, errcode.ErrUnavailable)
	}
}
