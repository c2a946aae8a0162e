package bench

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"pgregory.net/rapid"
)

const (
	testRunID      = 7
	testValueBytes = 61
)

// scenario is a correct history that a test modifies before it calls check.
// Each of two partitions holds 12 records, of which the first 4 belong to the
// warm-up. The two producers alternate.
type scenario struct {
	workload     *workload
	generator    *generator
	appends      *appendRecorder
	dueCount     int64
	logs         [2][]*kgo.Record // what the reader receives
	fetchErr     error
	readsBacklog bool
}

func newTestWorkload() *workload {
	return &workload{
		schedule:       schedule{recordsPerSecond: 8, warmUp: time.Second},
		runID:          testRunID,
		topics:         newTopicSet([]string{"events"}, 2),
		partitionCount: 2,
		producerCount:  2,
		violations:     newViolationLog(),
	}
}

func newScenario() *scenario {
	s := &scenario{workload: newTestWorkload(), generator: newGenerator(testRunID, 1, testValueBytes), dueCount: 24}
	s.appends = newAppendRecorder(s.workload)
	for sequence := range s.dueCount {
		record := s.generator.buildRecord(sequence)
		s.appendToLog(int32(sequence/2%2), record)
		s.appends.addOutcome(record, nil, s.workload.getDueTime(sequence))
	}
	return s
}

func (s *scenario) appendToLog(partition int32, record *kgo.Record) {
	record.Partition, record.Offset = partition, int64(len(s.logs[partition]))
	s.logs[partition] = append(s.logs[partition], record)
}

// replaceLog gives copies of records dense offsets in partition 0.
func (s *scenario) replaceLog(records []*kgo.Record) {
	s.logs[0] = nil
	for _, record := range records {
		s.appendToLog(0, new(*record))
	}
}

func (s *scenario) check() CheckReport {
	reads := newReadRecorder(s.workload, "reader 0", []int64{0, 0}, s.readsBacklog)
	reads.addFetches(kgo.Fetches{{Topics: []kgo.FetchTopic{{Partitions: []kgo.FetchPartition{
		{Partition: 0, Records: s.logs[0], Err: s.fetchErr},
		{Partition: 1, Records: s.logs[1]},
	}}}}}, time.Minute)
	s.appends.close(s.dueCount)
	reads.compareWith(&s.appends.history)
	return s.workload.violations.buildReport()
}

func TestCheckClassifiesHistories(t *testing.T) {
	type kinds = []ViolationKind
	cases := map[string]struct {
		expected kinds
		modify   func(s *scenario)
	}{
		"correct":               {nil, func(*scenario) {}},
		"retriable fetch error": {nil, func(s *scenario) { s.fetchErr = kerr.NotLeaderForPartition }},
		"current end offsets":   {nil, func(s *scenario) { s.appends.checkEndOffsets([]int64{12, 13}) }},
		"foreign records": {nil, func(s *scenario) {
			s.appendToLog(0, newGenerator(testRunID+1, 1, testValueBytes).buildRecord(0))
			s.appendToLog(0, kgo.StringRecord("short"))
			s.appendToLog(0, &kgo.Record{})
		}},
		"backlog reader misses the warm-up": {nil, func(s *scenario) { s.readsBacklog, s.logs[0] = true, s.logs[0][4:] }},

		"failed send": {kinds{FailedSend}, func(s *scenario) {
			s.appends.addOutcome(s.generator.buildRecord(s.dueCount), kerr.MessageTooLarge, time.Minute)
			s.dueCount++
		}},
		"unanswered send":           {kinds{FailedSend}, func(s *scenario) { s.dueCount++ }},
		"non-retriable fetch error": {kinds{FetchError}, func(s *scenario) { s.fetchErr = kerr.OffsetOutOfRange }},
		"truncation":                {kinds{FetchError}, func(s *scenario) { s.fetchErr = &kgo.ErrDataLoss{} }},
		"undecodable batch":         {kinds{FetchError}, func(s *scenario) { s.fetchErr = errors.New("invalid CRC") }},
		"stale end offset":          {kinds{StaleEndOffset}, func(s *scenario) { s.appends.checkEndOffsets([]int64{12, 11}) }},
		"lost suffix":               {kinds{MissingRecord}, func(s *scenario) { s.logs[0] = s.logs[0][:11] }},
		"lost warm-up record":       {kinds{MissingRecord, OffsetGap}, func(s *scenario) { s.logs[0] = s.logs[0][1:] }},
		"overwritten record":        {kinds{MissingRecord}, func(s *scenario) { s.logs[0][5].Value = []byte("foreign") }},
		"retry appended twice":      {kinds{DuplicateRecord}, func(s *scenario) { s.appendToLog(0, new(*s.logs[0][10])) }},
		"old record appended twice": {kinds{OutOfOrderRecord, UnknownRecord}, func(s *scenario) { s.appendToLog(0, new(*s.logs[0][5])) }},
		"offset delivered twice":    {kinds{DuplicateRecord, OffsetGap}, func(s *scenario) { s.logs[0] = append(s.logs[0], s.logs[0][11]) }},
		"unacknowledged record":     {kinds{UnknownRecord}, func(s *scenario) { s.appendToLog(0, s.generator.buildRecord(99)) }},
		"damaged value":             {kinds{CorruptRecord, MissingRecord}, func(s *scenario) { s.logs[0][5].Value[testValueBytes-1]++ }},
		"damaged key":               {kinds{CorruptRecord, MissingRecord}, func(s *scenario) { s.logs[0][5].Key[0]++ }},
		"shortened value":           {kinds{CorruptRecord, MissingRecord}, func(s *scenario) { s.logs[0][5].Value = s.logs[0][5].Value[:30] }},
		"sparse acknowledged offset": {kinds{OffsetGap}, func(s *scenario) {
			record := s.generator.buildRecord(s.dueCount)
			s.appendToLog(0, record)
			record.Offset++
			s.appends.addOutcome(record, nil, time.Minute)
		}},
		"offset acknowledged twice": {kinds{OutOfOrderRecord, MissingRecord}, func(s *scenario) {
			record := s.generator.buildRecord(s.dueCount)
			record.Offset = 10
			s.appends.addOutcome(record, nil, time.Minute)
		}},
		"one producer's records swapped": {kinds{OutOfOrderRecord, OffsetMismatch}, func(s *scenario) {
			slices.Reverse(s.logs[0][4:7])
			s.replaceLog(s.logs[0])
		}},
		"two producers' records swapped": {kinds{OffsetMismatch}, func(s *scenario) {
			slices.Reverse(s.logs[0][4:6])
			s.replaceLog(s.logs[0])
		}},
		"record in another partition": {kinds{MissingRecord, UnknownRecord}, func(s *scenario) {
			s.appendToLog(0, s.logs[1][11])
			s.logs[1] = s.logs[1][:11]
		}},
		"backlog reader misses a measured prefix": {kinds{MissingRecord}, func(s *scenario) {
			s.readsBacklog, s.logs[0] = true, s.logs[0][5:]
		}},
		"backlog reader skips a measured record": {kinds{MissingRecord, OffsetGap}, func(s *scenario) {
			s.readsBacklog, s.logs[0] = true, slices.Delete(s.logs[0], 6, 7)
		}},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			testCase.modify(s)
			actual := s.check()
			require.ElementsMatch(t, testCase.expected, slices.Collect(maps.Keys(actual.ViolationCounts)), actual.Violations)
			require.Equal(t, len(testCase.expected) == 0, actual.HasPassed)
		})
	}
}

func TestCheckPassesOnlyIfLogIsUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newScenario()
		original, edited := s.logs[0], slices.Clone(s.logs[0])
		for range rapid.IntRange(0, 3).Draw(t, "editCount") {
			start := rapid.IntRange(0, len(edited)-1).Draw(t, "start")
			end := rapid.IntRange(start, start+1).Draw(t, "end")
			edited = slices.Replace(edited, start, end, rapid.SliceOfN(rapid.SampledFrom(original), 0, 1).Draw(t, "records")...)
		}
		s.replaceLog(edited)
		require.Equal(t, slices.Equal(original, edited), s.check().HasPassed)
	})
}

func TestCheckDetectsEveryFlippedBit(t *testing.T) {
	for bitIndex := range testValueBytes * 8 {
		s := newScenario()
		s.logs[0][5].Value[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.False(t, s.check().HasPassed, "bit %d", bitIndex)
	}
}

func TestCheckCountsAllViolationsAndDescribesFew(t *testing.T) {
	s := newScenario()
	for _, record := range s.logs[0] {
		record.Key = bytes.ToUpper(record.Key)
	}
	actual := s.check()
	require.Equal(t, map[ViolationKind]int64{CorruptRecord: 12, MissingRecord: 12}, actual.ViolationCounts)
	require.Equal(t, []Violation{
		{MissingRecord, "reader 0, partition 0, producer 0: 6 records were acknowledged, 0 were read"},
		{MissingRecord, "reader 0, partition 0, producer 1: 6 records were acknowledged, 0 were read"},
	}, actual.Violations[maxViolationsPerKind:])
}

// BenchmarkRecord measures what a record costs outside franz-go, with three readers.
func BenchmarkRecord(b *testing.B) {
	workload := newTestWorkload()
	workload.recordsPerSecond = 60_000
	generator, appends := newGenerator(testRunID, 1, 1024), newAppendRecorder(workload)
	var readers [3]*readRecorder
	for index := range readers {
		readers[index] = newReadRecorder(workload, "reader", []int64{0, 0}, false)
	}
	b.ReportAllocs()
	for sequence := int64(0); b.Loop(); sequence++ {
		record, now := generator.buildRecord(sequence), workload.getDueTime(sequence+100)
		record.Offset = sequence
		appends.addOutcome(record, nil, now)
		for _, reader := range readers {
			reader.addRecord(record, now)
		}
		generator.recycleRecord(record)
	}
	require.Zero(b, workload.violations.getCount())
}
