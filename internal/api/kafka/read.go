package kafka

import (
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
)

const (
	// confirmTimeout is how long a partition without a quorum delays the others of its request.
	// Replicas.ConfirmReads adds the round trips to a quorum that is reachable.
	confirmTimeout = 250 * time.Millisecond
	// slowConfirmTimeout applies to a second attempt after every partition has timed
	// out, so that a brief stall of the followers fails no request.
	slowConfirmTimeout = 3 * time.Second
)

// readSet is the partitions of one Fetch, ListOffsets or OffsetForLeaderEpoch
// request. targets and sources are parallel and in request order.
type readSet struct {
	targets []target
	sources []readSource
	// reads has one element per target that had no error when confirmReads began.
	reads []replica.Read
	// unconfirmedIndexes lists the targets whose element of reads has failed.
	unconfirmedIndexes []int
	// forwardedReads is parallel to unconfirmedIndexes after forwardReads, and otherwise empty.
	forwardedReads []forward.Read
	// hasIdlePartitions means that the request has further partitions, in a fetchSession.
	hasIdlePartitions bool
}

type readSource struct {
	clientEpoch int32 // the leader epoch that the client knows, or noValue
	omitsHint   bool
	// preferredReplica, unless 0, is the broker that the response names instead of the error.
	preferredReplica int32
	leader           replica.Leader
	// If the target has no error, forwarded is the answer of another node that leads
	// the partition, or else reader is set. With both, reader supplies the records.
	reader    *partition.Reader
	forwarded *forward.Read
	// followed replaces forwarded for a follower in the client's zone, whose reader has a long poll of its own.
	followed *zoneread.Read
	// isInZone keeps the client at this node, even if the leader supplies the records.
	isInZone bool
	// lookup is set by findOffsetsByTime.
	lookup *timeLookup
}

func (s *readSource) getOffsets() partition.Offsets {
	switch {
	case s.forwarded != nil:
		return s.forwarded.Offsets
	case s.followed != nil:
		return s.followed.GetOffsets()
	default:
		return s.reader.GetOffsets()
	}
}

// isLeader reports whether this node has confirmed the read.
func (s *readSource) isLeader() bool { return s.forwarded == nil && s.followed == nil }

// checkEpoch fences an older epoch only if it precedes a disaster recovery. Nothing else
// truncates a record that a client has read.
func (s *readSource) checkEpoch(t *target) (errorCode int16) {
	switch {
	case s.clientEpoch > getLeaderEpoch(s.leader):
		return kerr.UnknownLeaderEpoch.Code
	case s.precedesRecovery(t, s.clientEpoch):
		return kerr.FencedLeaderEpoch.Code
	default:
		return 0
	}
}

// refuseOffset returns the error for an offset that leader lacks. A request with an older epoch may have waited here
// while its client read on elsewhere, and librdkafka would reset that newer position. Its retry gets the final answer.
func (s *readSource) refuseOffset(leader replica.Leader) (errorCode int16) {
	if s.clientEpoch >= 0 && s.clientEpoch < getLeaderEpoch(leader) {
		return kerr.FencedLeaderEpoch.Code
	}
	return kerr.OffsetOutOfRange.Code
}

// precedesRecovery includes the epochs that the leader's generation has skipped, which belong to another fork.
func (s *readSource) precedesRecovery(t *target, epoch int32) bool {
	generation := s.leader.Term.GetGeneration()
	firstTerm := generation.GetFirstTerm()
	if skippedTerm := firstTerm + raft.Term(t.skippedTermCount); s.leader.Term > skippedTerm {
		firstTerm = skippedTerm
	}
	return generation > 0 && epoch >= 0 && epoch < firstTerm.GetLeaderEpoch()
}

func (s *readSet) addPartition(topic topicKey, partitionIndex, clientEpoch int32) {
	s.targets = append(s.targets, target{topic: topic, partitionIndex: partitionIndex})
	s.sources = append(s.sources, readSource{clientEpoch: clientEpoch})
}

func (s *readSet) hasError() bool {
	return slices.ContainsFunc(s.targets, func(t target) bool { return t.errorCode != 0 })
}

// confirmReads gives each resolved target of set an error, or a machine that reflects
// every append acknowledged before the call. It fails only if the connection closes.
func (c *connection) confirmReads(set *readSet) error {
	return c.submitReads(set, func(int) replica.Read { return replica.Read{} })
}

// submitReads is confirmReads with the options that buildRead returns for each index of set.targets.
func (c *connection) submitReads(set *readSet, buildRead func(index int) replica.Read) error {
	set.reads, set.unconfirmedIndexes, set.forwardedReads = emptySlice(set.reads), nil, nil
	for index := range set.targets {
		if t := &set.targets[index]; t.errorCode == 0 {
			read := buildRead(index)
			read.GroupID = t.groupID
			set.reads = append(set.reads, read)
		}
	}
	if len(set.reads) == 0 {
		return nil
	}
	err := c.server.core.confirmReads(c.closeContext, c.writer, set.reads, confirmTimeout)
	if err == nil && !set.hasIdlePartitions && !slices.ContainsFunc(set.reads, isReadDecided) {
		err = c.server.core.confirmReads(c.closeContext, c.writer, set.reads, slowConfirmTimeout)
	}
	if err == nil {
		set.applyReads()
	}
	return err
}

func isReadDecided(read replica.Read) bool { return !errors.Is(read.Err, errcode.ErrUnavailable) }

func (s *readSet) applyReads() {
	remaining := s.reads
	for index := range s.targets {
		t, source := &s.targets[index], &s.sources[index]
		if t.errorCode != 0 {
			continue
		}
		read := &remaining[0]
		remaining = remaining[1:]
		reader := partition.GetReader(read.Machine)
		if read.Err == nil && reader.IsSealed() {
			read.Err = errcode.ErrNotLeader // a stale view can lead to a deleted topic whose name belongs to a new one
		}
		source.leader, source.reader, source.forwarded, source.followed, source.isInZone = read.Leader, nil, nil, nil, false
		if read.Err != nil {
			// Java and kafka-python throw the other retriable codes to the application.
			t.errorCode = kerr.NotLeaderForPartition.Code
			s.unconfirmedIndexes = append(s.unconfirmedIndexes, index)
		} else {
			t.errorCode, source.reader = source.checkEpoch(t), reader
		}
	}
}

// translateReadError returns the error code for a failed read from the machine of t.
func (s *Server) translateReadError(t *target, source *readSource, err error) int16 {
	if errors.Is(err, partition.ErrOffsetOutOfRange) {
		return source.refuseOffset(source.leader)
	}
	if !errors.Is(err, partition.ErrClosed) {
		s.config.Logger.Warn("reading a partition failed", "group_id", t.groupID, "error", err)
	}
	return kerr.NotLeaderForPartition.Code
}
