package kafka

import (
	"net"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/codec"
)

const (
	minFetchEndpointsVersion = 16
	currentLeaderTag         = 1
	nodeEndpointsTag         = 0
	// maxFetchPartitionBytes bounds the encoded size of a partition without its records.
	maxFetchPartitionBytes = 64
)

// fetchEncoder writes a Fetch response that references the record batches. It takes
// the place of kmsg.FetchResponse, which would copy them.
type fetchEncoder struct {
	codec.Gather
	version    int16
	isFlexible bool
	hints      leaderHints
}

func (f *fetch) writeResponse() error {
	c := f.connection
	// Tail receives the framing and the small batches, and grows if this is too little.
	tail := wire.AllocateBuffer((f.countResponsePartitions()+1)*maxFetchPartitionBytes + min(f.recordBytes, wire.MaxSmallBytes))
	defer tail.Release()
	e := fetchEncoder{version: f.request.Version, isFlexible: f.request.IsFlexible(), hints: leaderHints{cluster: c.server.config.Cluster}}
	e.Tail = f.call.header.AppendTo(tail.Bytes[:0])
	e.appendBody(f)

	frameBytes := e.Len()
	parts := net.Buffers(e.TakeBuffers())
	wire.SetSizePrefix(parts[0], frameBytes)
	return c.output.WriteParts(parts)
}

func (e *fetchEncoder) appendBody(f *fetch) {
	e.Tail = kbin.AppendInt32(e.Tail, int32(f.throttle.duration.Milliseconds()))
	if e.version >= 7 {
		e.Tail = kbin.AppendInt16(e.Tail, 0) // error code
		e.Tail = kbin.AppendInt32(e.Tail, f.session.getID())
	}
	if f.session != nil && f.session.IsIncremental() {
		e.appendChangedTopics(f)
	} else {
		e.appendRequestedTopics(f)
	}
	e.appendResponseTags()
}

func (e *fetchEncoder) appendRequestedTopics(f *fetch) {
	e.appendLength(len(f.request.Topics))
	index := 0
	for _, topic := range f.request.Topics {
		e.appendTopicHeader(fetchsession.Topic{Name: topic.Topic, ID: topic.TopicID}, len(topic.Partitions))
		for range topic.Partitions {
			if f.session == nil {
				e.appendActivePartition(f, index)
			} else if p := f.session.ListRequested()[index]; p.IsIdle() {
				var fetched fetchedPartition
				fetched.offsets.Start, fetched.offsets.End = p.GetOffsets()
				e.appendPartition(&target{partitionIndex: p.Index}, &fetched, noValue)
				e.appendEmptyTags()
			} else {
				e.appendActivePartition(f, p.State.targetIndex)
			}
			index++
		}
		e.appendEmptyTags()
	}
}

// appendChangedTopics repeats a topic whose partitions are not adjacent, as Kafka does.
func (e *fetchEncoder) appendChangedTopics(f *fetch) {
	var runs [][]int // of indexes with one topic
	active := f.session.ListActive()
	for index, p := range active {
		if !p.HasNews(f.getOutcome(index)) {
			continue
		}
		if len(runs) == 0 || active[runs[len(runs)-1][0]].Topic != p.Topic {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], index)
	}
	e.appendLength(len(runs))
	for _, indexes := range runs {
		e.appendTopicHeader(active[indexes[0]].Topic, len(indexes))
		for _, index := range indexes {
			e.appendActivePartition(f, index)
		}
		e.appendEmptyTags()
	}
}

func (e *fetchEncoder) appendTopicHeader(topic fetchsession.Topic, partitionCount int) {
	switch {
	case e.version >= wire.MinFetchTopicIDVersion:
		e.Tail = kbin.AppendUuid(e.Tail, topic.ID)
	case e.isFlexible:
		e.Tail = kbin.AppendCompactString(e.Tail, topic.Name)
	default:
		e.Tail = kbin.AppendString(e.Tail, topic.Name)
	}
	e.appendLength(partitionCount)
}

func (e *fetchEncoder) appendActivePartition(f *fetch, index int) {
	if brokerID := f.sources[index].preferredReplica; brokerID != 0 {
		e.appendPartition(&target{partitionIndex: f.targets[index].partitionIndex}, &f.partitions[index], brokerID)
		e.appendEmptyTags()
		return
	}
	e.appendPartition(&f.targets[index], &f.partitions[index], f.findPreferredReplica(index))
	e.appendPartitionTags(&f.targets[index], &f.sources[index])
	if f.targets[index].errorCode != 0 {
		f.connection.server.counters.fetchErrorCount.Add(1)
	}
}

// findPreferredReplica returns the broker to which the partition at index is redirected, or noValue.
func (f *fetch) findPreferredReplica(index int) (brokerID int32) {
	cluster, source := f.connection.server.config.Cluster, &f.sources[index]
	if f.policy == clientprofile.FetchRedirected && source.forwarded != nil && !source.isInZone && source.leader.NodeID != cluster.GetNodeID() {
		if node, exists := cluster.GetView().GetNode(source.leader.NodeID); exists {
			return int32(node.BrokerID)
		}
	}
	return noValue
}

func (e *fetchEncoder) appendPartition(t *target, fetched *fetchedPartition, preferredReplica int32) {
	e.Tail = kbin.AppendInt32(e.Tail, t.partitionIndex)
	e.Tail = kbin.AppendInt16(e.Tail, t.errorCode)
	e.Tail = kbin.AppendInt64(e.Tail, fetched.offsets.End) // high watermark
	e.Tail = kbin.AppendInt64(e.Tail, fetched.offsets.GetStable())
	if e.version >= 5 {
		e.Tail = kbin.AppendInt64(e.Tail, fetched.offsets.Start)
	}
	e.appendLength(len(fetched.aborted))
	for _, aborted := range fetched.aborted {
		e.Tail = kbin.AppendInt64(kbin.AppendInt64(e.Tail, aborted.ProducerID), aborted.FirstOffset)
		e.appendEmptyTags()
	}
	if e.version >= 11 {
		e.Tail = kbin.AppendInt32(e.Tail, preferredReplica)
	}
	e.appendLength(len(fetched.batches))
	e.AppendShared(fetched.batches)
}

func (e *fetchEncoder) appendPartitionTags(t *target, source *readSource) {
	if e.version >= minFetchEndpointsVersion && t.errorCode == kerr.NotLeaderForPartition.Code && !source.omitsHint {
		if brokerID, epoch := e.hints.addHint(t.groupID, source.leader); brokerID != noValue {
			leader := kbin.AppendInt32(kbin.AppendInt32(nil, brokerID), epoch)
			e.appendSingleTag(currentLeaderTag, kbin.AppendUvarint(leader, 0))
			return
		}
	}
	e.appendEmptyTags()
}

func (e *fetchEncoder) appendResponseTags() {
	if len(e.hints.brokers) == 0 {
		e.appendEmptyTags()
		return
	}
	endpoints := kbin.AppendCompactArrayLen(nil, len(e.hints.brokers))
	for _, broker := range e.hints.brokers {
		endpoints = kbin.AppendInt32(endpoints, broker.NodeID)
		endpoints = kbin.AppendCompactString(endpoints, broker.Host)
		endpoints = kbin.AppendInt32(endpoints, broker.Port)
		endpoints = kbin.AppendCompactNullableString(endpoints, broker.Rack)
		endpoints = kbin.AppendUvarint(endpoints, 0)
	}
	e.appendSingleTag(nodeEndpointsTag, endpoints)
}

// appendLength appends the length of an array or byte string.
func (e *fetchEncoder) appendLength(length int) {
	if e.isFlexible {
		e.Tail = kbin.AppendCompactArrayLen(e.Tail, length)
	} else {
		e.Tail = kbin.AppendArrayLen(e.Tail, length)
	}
}

func (e *fetchEncoder) appendEmptyTags() {
	if e.isFlexible {
		e.Tail = kbin.AppendUvarint(e.Tail, 0)
	}
}

func (e *fetchEncoder) appendSingleTag(tag uint32, value []byte) {
	e.Tail = kbin.AppendUvarint(e.Tail, 1)
	e.Tail = kbin.AppendUvarint(e.Tail, tag)
	e.Tail = kbin.AppendUvarint(e.Tail, uint32(len(value)))
	e.Tail = append(e.Tail, value...)
}
