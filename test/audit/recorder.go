package audit

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	firstTimestamp = 1_700_000_000_000
	// idsPerKeyRange IDs share a few keys, which no later record has. So some keys stay deleted.
	idsPerKeyRange     = 2000
	maxErrorNameLength = 160
)

var numberPattern = regexp.MustCompile(`\d+`)

// recorder collects the history of a run. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	log       io.Writer
	lastID    atomic.Int64
	// writeGate is locked while no client may write.
	writeGate sync.RWMutex

	mutex      sync.Mutex
	history    history.History
	violations history.Violations
	counts     map[string]int
	// endOffsets follow the highest acknowledged offsets.
	endOffsets map[history.Partition]int64
}

func newRecorder(log io.Writer) *recorder {
	return &recorder{startTime: time.Now(), log: log, violations: history.Violations{}, counts: map[string]int{}, endOffsets: map[history.Partition]int64{}}
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) endInterval(start time.Duration) history.Interval {
	return history.Interval{Start: start, End: r.getTime()}
}

func (r *recorder) logf(format string, arguments ...any) {
	fmt.Fprintf(r.log, "%s %7.2fs %s\n", time.Now().UTC().Format("15:04:05.000"), r.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *recorder) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name] += count
}

// countError counts an error that the manual permits, by its text without numbers.
func (r *recorder) countError(operation string, err error) {
	text := numberPattern.ReplaceAllString(err.Error(), "N")
	r.addCount("error: "+operation+": "+text[:min(len(text), maxErrorNameLength)], 1)
}

func (r *recorder) addViolation(kind, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations.Add(kind, "at %v: %s", r.getTime(), fmt.Sprintf(format, arguments...))
	if violation := r.violations[kind]; violation.Count == len(violation.Examples) {
		r.logf("VIOLATION %s %s", kind, violation.Examples[violation.Count-1])
	}
}

// addEvent appends event to a list of r.history, and counts it under name.
func addEvent[Event any](r *recorder, name string, events *[]Event, event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*events = append(*events, event)
	r.counts[name]++
}

func (r *recorder) addAppend(name string, event history.Append) {
	addEvent(r, name+" append "+string(event.Outcome), &r.history.Appends, event)
	if event.Outcome == history.Succeeded {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.endOffsets[event.Partition] = max(r.endOffsets[event.Partition], event.Offset+1)
	}
}

func (r *recorder) addRead(name string, read history.Read) {
	addEvent(r, name+" reads", &r.history.Reads, read)
	r.addCount(name+" records", len(read.Records))
}

// addExit records a node's exit, which has ended now.
func (r *recorder) addExit(start time.Duration) {
	addEvent(r, "exits", &r.history.Exits, r.endInterval(start))
}

func (r *recorder) getEndOffset(partition history.Partition) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.endOffsets[partition]
}

// newWriteID waits while writes are suspended.
func (r *recorder) newWriteID() int64 {
	r.writeGate.RLock()
	defer r.writeGate.RUnlock()
	return r.lastID.Add(1)
}

// newRecord returns a record with a new ID, and its Append without an Interval or Outcome.
func (r *recorder) newRecord(partition history.Partition) (client.Record, history.Append) {
	id := r.newWriteID()
	record := buildRecord(id)
	record.Topic, record.Partition = partition.Topic, partition.Index
	event := history.Append{Partition: partition, ID: id, Key: record.Key, IsTombstone: record.Value == "", Timestamp: record.Timestamp}
	if isFloodTopic(record.Topic) {
		record.Value, event.IsTombstone, event.Bytes = getFloodValue(id), false, floodValueBytes+maxBatchOverheadBytes
	}
	return record, event
}

// buildRecord derives the whole content from id, so that a reader can check every byte.
func buildRecord(id int64) client.Record {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	record := client.Record{Header: strconv.FormatInt(id, 10), Timestamp: firstTimestamp + id + random.Int64N(1000)}
	if record.Key = fmt.Sprintf("key-%d-%d", id/idsPerKeyRange, random.IntN(10)); random.IntN(4) == 0 {
		record.Key = fmt.Sprint("hot-", random.IntN(4))
	}
	repeatCount := 1 + random.IntN(40)
	if random.IntN(1000) == 0 {
		repeatCount *= 100
	}
	if random.IntN(5) != 0 {
		record.Value = strings.Repeat(strconv.FormatUint(random.Uint64(), 36), repeatCount)
	}
	return record
}

func identifyRecord(actual client.Record) history.Record {
	id, _ := strconv.ParseInt(actual.Header, 10, 64) // the comparison fails for a wrong ID
	expected := buildRecord(id)
	expected.Topic, expected.Partition, expected.Offset = actual.Topic, actual.Partition, actual.Offset
	if isFloodTopic(actual.Topic) {
		expected.Value = getFloodValue(id)
	}
	if actual != expected {
		id = 0
	}
	return history.Record{Offset: actual.Offset, ID: id}
}
