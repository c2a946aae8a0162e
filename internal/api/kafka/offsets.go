package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// timeLookup is the result of partition.Reader.FindOffsetByTime.
type timeLookup struct {
	offset, timestampMillis int64
	err                     error
}

// The special timestamps of ListOffsets.
const (
	latestTimestamp   = -1
	earliestTimestamp = -2
)

// remoteLookupTimeout bounds the wait of one request for remote segments. It is below the request timeouts of clients.
const remoteLookupTimeout = 9 * time.Second

func (c *connection) serveListOffsets(current *call, request *kmsg.ListOffsetsRequest) error {
	var set readSet
	var queries []forward.Query
	view := c.server.config.Cluster.GetView()
	for _, topic := range request.Topics {
		for _, requested := range topic.Partitions {
			set.addPartition(topicKey{name: topic.Topic}, requested.Partition, requested.CurrentLeaderEpoch)
			var query forward.Query
			if requested.Timestamp >= 0 || isSpecialLookup(view, requested.Timestamp) {
				query.TimestampMillis = new(requested.Timestamp)
			}
			queries = append(queries, query)
		}
	}
	if err := c.readOffsets(current, &set, func(index int) forward.Query { return queries[index] }); err != nil {
		return err
	}
	return c.respondOffloaded(current, func(ctx context.Context) kmsg.Response {
		set.findOffsetsByTime(ctx, queries)
		return c.server.listOffsets(request, &set, queries)
	})
}

// isSpecialLookup is false while a leader may run an earlier release, which would search for the negative timestamp.
func isSpecialLookup(view *metadata.View, timestampMillis int64) bool {
	return segment.LastRemoteOffset <= timestampMillis && timestampMillis <= segment.HighestTimestamp && view.Supports(version.SpecialLookups)
}

// findOffsetsByTime executes the queries for which this node leads.
func (s *readSet) findOffsetsByTime(ctx context.Context, queries []forward.Query) {
	chunkcache.RepeatReads(ctx, len(queries), func(index int) error {
		source, timestampMillis := &s.sources[index], queries[index].TimestampMillis
		if s.targets[index].errorCode != 0 || source.forwarded != nil || timestampMillis == nil {
			return nil
		}
		found := &timeLookup{}
		found.offset, found.timestampMillis, found.err = source.reader.FindOffsetByTime(*timestampMillis)
		source.lookup = found
		return found.err
	})
}

func (s *Server) listOffsets(request *kmsg.ListOffsetsRequest, set *readSet, queries []forward.Query) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ListOffsetsResponse)
	index := 0
	for _, topic := range request.Topics {
		listed := kmsg.ListOffsetsResponseTopic{Topic: topic.Topic}
		for _, requested := range topic.Partitions {
			found := s.findOffset(&set.targets[index], set.sources[index], requested.Timestamp, queries[index].TimestampMillis != nil)
			if request.IsolationLevel == readCommitted && found.ErrorCode == 0 {
				hideUnstableOffset(&found, set.sources[index].getOffsets().GetStable(), requested.Timestamp)
			}
			listed.Partitions = append(listed.Partitions, found)
			index++
		}
		response.Topics = append(response.Topics, listed)
	}
	return response
}

// hideUnstableOffset limits the result for timestampMillis to what read_committed may know.
func hideUnstableOffset(found *kmsg.ListOffsetsResponseTopicPartition, stableOffset, timestampMillis int64) {
	if timestampMillis == latestTimestamp && found.Offset > stableOffset {
		found.Offset, found.LeaderEpoch = stableOffset, noValue
	} else if (timestampMillis >= 0 || timestampMillis == segment.HighestTimestamp) && found.Offset >= stableOffset {
		found.Offset, found.Timestamp = noValue, noValue
	}
}

// respondOffloaded answers a lookup with the result of build, which may read files, and wait for remote segments until ctx ends.
func (c *connection) respondOffloaded(current *call, build func(ctx context.Context) kmsg.Response) (err error) {
	ctx, cancel := context.WithTimeout(c.closeContext, remoteLookupTimeout)
	defer cancel()
	c.writer.Offload(func() { err = c.output.WriteResponse(current.header, build(ctx)) })
	c.recordOffsetLookup()
	return err
}

// readOffsets forwards in every version, because these APIs have no leader hints.
func (c *connection) readOffsets(current *call, set *readSet, buildQuery func(index int) forward.Query) error {
	c.resolveTargets(c.writer, current, set.targets)
	if err := c.confirmReads(set); err != nil {
		return err
	}
	return c.forwardReads(set, buildQuery)
}

// findOffset reports a leader epoch only for the latest offset. The current epoch would
// be wrong for an earlier record, and clients order their positions by epoch.
func (s *Server) findOffset(t *target, source readSource, timestampMillis int64, hasLookup bool) kmsg.ListOffsetsResponseTopicPartition {
	result := kmsg.NewListOffsetsResponseTopicPartition()
	result.Partition, result.ErrorCode = t.partitionIndex, t.errorCode
	switch {
	case t.errorCode != 0:
	case timestampMillis == latestTimestamp:
		result.Offset, result.LeaderEpoch = source.getOffsets().End, getLeaderEpoch(source.leader)
	case timestampMillis == earliestTimestamp:
		result.Offset = source.getOffsets().Start
	case !hasLookup: // a special timestamp of a later version of the API or the cluster
		result.ErrorCode = kerr.UnsupportedVersion.Code
	case source.forwarded != nil:
		result.Offset, result.Timestamp = source.forwarded.FoundOffset, source.forwarded.FoundMillis
	case source.lookup.err != nil:
		result.ErrorCode = s.translateReadError(t, &source, source.lookup.err)
	case source.lookup.offset != noValue:
		result.Offset, result.Timestamp = source.lookup.offset, source.lookup.timestampMillis
	}
	return result
}

func (c *connection) serveOffsetForLeaderEpoch(current *call, request *kmsg.OffsetForLeaderEpochRequest) error {
	var set readSet
	for _, topic := range request.Topics {
		for _, requested := range topic.Partitions {
			set.addPartition(topicKey{name: topic.Topic}, requested.Partition, requested.CurrentLeaderEpoch)
		}
	}
	if err := c.readOffsets(current, &set, func(int) forward.Query { return forward.Query{} }); err != nil {
		return err
	}
	return c.respondOffloaded(current, func(ctx context.Context) kmsg.Response { return c.server.listEpochEnds(ctx, request, &set) })
}

func (s *Server) listEpochEnds(ctx context.Context, request *kmsg.OffsetForLeaderEpochRequest, set *readSet) kmsg.Response {
	response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
	index := 0
	for _, topic := range request.Topics {
		listed := kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic}
		for _, requested := range topic.Partitions {
			listed.Partitions = append(listed.Partitions, s.findEpochEnd(ctx, &set.targets[index], set.sources[index], requested.LeaderEpoch))
			index++
		}
		response.Topics = append(response.Topics, listed)
	}
	return response
}

// findEpochEnd returns the high watermark as the end of every epoch since the last disaster
// recovery. Clients ask only to detect truncation, which nothing else causes.
func (s *Server) findEpochEnd(ctx context.Context, t *target, source readSource, epoch int32) kmsg.OffsetForLeaderEpochResponseTopicPartition {
	result := kmsg.NewOffsetForLeaderEpochResponseTopicPartition()
	result.Partition, result.ErrorCode = t.partitionIndex, t.errorCode
	switch {
	case t.errorCode != 0 || epoch < 0 || epoch > getLeaderEpoch(source.leader):
	case epoch > 0 && epoch < t.initialLeaderEpoch: // the client's position is in a deleted topic
		result.LeaderEpoch, result.EndOffset = epoch, 0
	case !source.precedesRecovery(t, epoch):
		result.LeaderEpoch, result.EndOffset = epoch, source.getOffsets().End
	case source.forwarded != nil:
		result.ErrorCode = kerr.NotLeaderForPartition.Code
	default:
		endOffset, hasEpoch, err := source.reader.FindEpochEnd(ctx, epoch)
		if err != nil {
			result.ErrorCode = s.translateReadError(t, &source, err)
			break
		}
		if !hasEpoch { // a record of epoch proves that its leader had the same log up to there
			group, _ := s.config.Cluster.GetView().GetGroup(t.groupID)
			// The leader of a skipped epoch may have replaced the tail too.
			tailEpoch := min(epoch, source.leader.Term.GetGeneration().GetFirstTerm().GetLeaderEpoch()-1)
			endOffset = max(group.LimitEpochEnd(endOffset, tailEpoch), source.getOffsets().Start)
		}
		result.LeaderEpoch, result.EndOffset = epoch, endOffset
	}
	return result
}
