package audit

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	// fetchTimeout exceeds the time for which a node that is cut off holds a Fetch.
	fetchTimeout                       = 6 * time.Second
	earliestTimestamp, latestTimestamp = -2, -1
	// A record batch has its length at batchLengthPosition, and its checksum at batchChecksumPosition.
	batchLengthPosition, batchChecksumPosition = 8, 17
)

var (
	committedGroups    = []string{"offsets-1", "offsets-2", "offsets-3"}
	committedPartition = history.Partition{Topic: inputTopic}
)

// startProbes starts two probers for each node, with old and with new protocol versions.
func (r *run) startProbes(writers *workers) {
	for index := range 2 * r.NodeCount {
		r.startProber(writers, r.testbed.endpoint, index%2 == 0, 60*time.Millisecond, func(p *prober) {
			p.nodeIndex = index / 2
			// Each probe records its outcome.
			switch partition := choosePartition(chooseOne(topics).name); rand.IntN(6) {
			case 0:
				_ = p.appendRecord(partition)
			case 1, 2:
				_ = p.fetchRecords(partition)
			case 3, 4:
				_ = p.listOffset(partition)
			default:
				_ = p.fetchCommittedOffset(chooseOne(committedGroups))
			}
		})
	}
	// A follower learns of a commit only milliseconds after the producer.
	r.startProber(writers, r.testbed.endpoint, false, 60*time.Millisecond, func(p *prober) {
		partition := chooseAnyPartition()
		if slices.ContainsFunc(rand.Perm(r.NodeCount), func(index int) bool {
			p.nodeIndex = index
			return p.appendRecord(partition) == nil
		}) {
			p.nodeIndex = rand.IntN(r.NodeCount)
			_ = p.fetchRecords(partition)
		}
	})
}

// newProduceRequest returns a request for one record. batch has the producer's fields.
func newProduceRequest(record client.Record, batch kmsg.RecordBatch) *kmsg.ProduceRequest {
	encoded := kmsg.Record{Key: []byte(record.Key), Headers: []kmsg.Header{{Key: "id", Value: []byte(record.Header)}}}
	if record.Value != "" {
		encoded.Value = []byte(record.Value)
	}
	encoded.Length = int32(len(encoded.AppendTo(nil)) - 1) // without the one byte of the length 0
	batch.Magic, batch.NumRecords, batch.Records, batch.FirstTimestamp, batch.MaxTimestamp = 2, 1, encoded.AppendTo(nil), record.Timestamp, record.Timestamp
	content := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(content[batchLengthPosition:], uint32(len(content)-batchLengthPosition-4))
	binary.BigEndian.PutUint32(content[batchChecksumPosition:], crc32.Checksum(content[batchChecksumPosition+4:], crc32.MakeTable(crc32.Castagnoli)))
	return &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 5000, Topics: []kmsg.ProduceRequestTopic{{
		Topic: record.Topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: record.Partition, Records: content}},
	}}}
}

func (r *run) newUnsequencedRequest(partition history.Partition) (*kmsg.ProduceRequest, history.Append) {
	record, event := r.newRecord(partition)
	request := newProduceRequest(record, kmsg.RecordBatch{ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1})
	event.Bytes = int64(len(request.Topics[0].Partitions[0].Records))
	return request, event
}

func (p *prober) appendRecord(partition history.Partition) error {
	return p.sendProduce(p.run.newUnsequencedRequest(partition))
}

func (p *prober) sendProduce(request *kmsg.ProduceRequest, event history.Append) error {
	start := p.run.getTime()
	response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.ProduceResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	event.Interval, event.Producer = p.run.endInterval(start), fmt.Sprint("probe-", event.ID)
	if event.Outcome = getOutcome(err, kerr.NotLeaderForPartition, kerr.NotEnoughReplicas); err == nil {
		event.Offset = response.Topics[0].Partitions[0].BaseOffset
	} else if event.Outcome == history.Unknown {
		event.Error = err.Error()
	}
	p.run.addAppend("probe", event)
	return err
}

func (p *prober) addOffsetRead(interval history.Interval, register history.Register, offset int64) {
	addEvent(p.run.recorder, "probe "+string(register.Kind)+" offsets", &p.run.history.OffsetReads, history.OffsetRead{Interval: interval, Register: register, Offset: offset})
}

// fetchRecords reads at any acknowledged offset, and half of the time near the end. Of wideTopic it
// reads the end of every partition, as a tailing consumer does.
func (p *prober) fetchRecords(partition history.Partition) error {
	endOffset := p.run.getEndOffset(partition)
	offsets := map[int32]int64{partition.Index: chooseOne([]int64{rand.Int64N(endOffset + 1), max(0, endOffset-rand.Int64N(50))})}
	if partition.Topic == wideTopic && rand.IntN(2) == 0 {
		for index, endOffset := range p.run.listEndOffsets(wideTopic) {
			offsets[int32(index)] = endOffset
		}
	}
	request := kmsg.NewPtrFetchRequest()
	request.ReplicaID, request.MaxWaitMillis, request.MinBytes, request.IsolationLevel = -1, rand.Int32N(50), 1, int8(rand.IntN(2))
	request.Rack, request.Topics = chooseOne([]string{p.run.chooseZone(), p.run.getZone(p.nodeIndex)}), []kmsg.FetchRequestTopic{{Topic: partition.Topic}}
	for index, offset := range offsets {
		fetched := kmsg.NewFetchRequestTopicPartition()
		fetched.Partition, fetched.FetchOffset, fetched.PartitionMaxBytes = index, offset, 1+rand.Int32N(64<<10)
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, fetched)
	}
	start := p.run.getTime()
	response, err := sendAttempt(p, request, fetchTimeout, func(r *kmsg.FetchResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	if response == nil {
		return err
	}
	interval := p.run.endInterval(start)
	for _, result := range response.Topics[0].Partitions {
		partition.Index = result.Partition
		p.addFetchResult(history.Read{Interval: interval, Partition: partition, FromOffset: offsets[result.Partition], IsReadCommitted: request.IsolationLevel == 1}, &result)
	}
	return err
}

func (p *prober) addFetchResult(read history.Read, result *kmsg.FetchResponseTopicPartition) {
	if result.ErrorCode == kerr.OffsetOutOfRange.Code {
		// The offset is at most the end, so the answer claims that the start offset has passed it.
		read.ToOffset = read.FromOffset + 1
		p.run.addRead("probe out-of-range", read)
	}
	if result.ErrorCode != 0 {
		return
	}
	if result.PreferredReadReplica >= 0 {
		p.run.addCount("probe redirections", 1)
	}
	partition := read.Partition
	options := kgo.ProcessFetchPartitionOpts{Offset: read.FromOffset, Topic: partition.Topic, Partition: partition.Index}
	if read.IsReadCommitted {
		options.IsolationLevel = kgo.ReadCommitted()
	}
	parsed, nextOffset := kgo.ProcessFetchPartition(options, result, kgo.DefaultDecompressor(), nil)
	limit := result.HighWatermark
	if read.IsReadCommitted {
		limit = result.LastStableOffset
	}
	if parsed.Err != nil || nextOffset > max(limit, read.FromOffset) || result.LastStableOffset > result.HighWatermark {
		p.run.addViolation("invalid-fetch", "%+v continues at %d with the high watermark %d and the last stable offset %d: %v",
			read, nextOffset, result.HighWatermark, result.LastStableOffset, parsed.Err)
	}
	for _, record := range client.ConvertRecords(parsed.Records) {
		read.Records = append(read.Records, identifyRecord(record))
	}
	read.ToOffset = nextOffset
	p.run.addRead("probe", read)
	for kind, offset := range map[history.OffsetKind]int64{
		history.StartOffset: result.LogStartOffset, history.StableOffset: result.LastStableOffset, history.EndOffset: result.HighWatermark,
	} {
		if offset != -1 || result.PreferredReadReplica < 0 { // a redirection may omit the offsets
			p.addOffsetRead(read.Interval, history.Register{Partition: partition, Kind: kind}, offset)
		}
	}
}

func (p *prober) listOffset(partition history.Partition) error {
	listed, request := kmsg.NewListOffsetsRequestTopicPartition(), kmsg.NewPtrListOffsetsRequest()
	kind := chooseOne([]history.OffsetKind{history.StartOffset, history.StableOffset, history.EndOffset, ""})
	switch listed.Partition, listed.Timestamp = partition.Index, latestTimestamp; kind {
	case history.StartOffset:
		listed.Timestamp = earliestTimestamp
	case history.StableOffset:
		request.IsolationLevel = 1
	case history.EndOffset:
	default:
		listed.Timestamp = firstTimestamp + rand.Int64N(p.run.lastID.Load()+2000)
	}
	request.ReplicaID, request.Topics = -1, []kmsg.ListOffsetsRequestTopic{{Topic: partition.Topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{listed}}}
	start := p.run.getTime()
	response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.ListOffsetsResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	if err != nil {
		return err
	}
	if interval, offset := p.run.endInterval(start), response.Topics[0].Partitions[0].Offset; kind == "" {
		addEvent(p.run.recorder, "probe time lookups", &p.run.history.TimeLookups, history.TimeLookup{Interval: interval, Partition: partition, Timestamp: listed.Timestamp, Offset: offset})
	} else {
		p.addOffsetRead(interval, history.Register{Partition: partition, Kind: kind}, offset)
	}
	return nil
}

func (p *prober) commitOffset(group string) error {
	committed := kmsg.NewOffsetCommitRequestTopicPartition()
	committed.Offset = p.run.newWriteID()
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = group, []kmsg.OffsetCommitRequestTopic{{Topic: inputTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{committed}}}
	start := p.run.getTime()
	_, err := sendAttempt(p, request, chooseTimeout(), func(r *kmsg.OffsetCommitResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	write := history.OffsetWrite{Outcome: getOutcome(err), OffsetRead: history.OffsetRead{
		Interval: p.run.endInterval(start), Register: history.Register{Partition: committedPartition, Kind: history.CommittedOffset, Group: group}, Offset: committed.Offset,
	}}
	addEvent(p.run.recorder, "commit "+string(write.Outcome), &p.run.history.OffsetWrites, write)
	return err
}

func (p *prober) fetchCommittedOffset(group string) error {
	start := p.run.getTime()
	offset, err := p.getCommittedOffset(group, committedPartition)
	if err == nil {
		p.addOffsetRead(p.run.endInterval(start), history.Register{Partition: committedPartition, Kind: history.CommittedOffset, Group: group}, offset)
	}
	return err
}

func (p *prober) getCommittedOffset(group string, partition history.Partition) (int64, error) {
	request := &kmsg.OffsetFetchRequest{Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: partition.Topic, Partitions: []int32{partition.Index}}}}
	response, err := sendAttempt(p, request, attemptTimeout, func(r *kmsg.OffsetFetchResponse) int16 {
		if r.ErrorCode != 0 {
			return r.ErrorCode
		}
		return r.Topics[0].Partitions[0].ErrorCode
	})
	if err != nil {
		return 0, err
	}
	return response.Topics[0].Partitions[0].Offset, nil
}
