package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var events = Partition{Topic: "events"}

func newInterval(startSeconds, endSeconds float64) Interval {
	return Interval{time.Duration(startSeconds * float64(time.Second)), time.Duration(endSeconds * float64(time.Second))}
}

func newOffsetRead(kind OffsetKind, seconds float64, offset int64) OffsetRead {
	return OffsetRead{Interval: newInterval(seconds, seconds+0.1), Register: Register{Partition: events, Kind: kind}, Offset: offset}
}

// newValidHistory has the record with the ID N at offset N-1, appended in second N. The IDs 1 and 2 are a value and
// its tombstone, 3 and 4 a committed transaction, and 5 an aborted one. One read_committed reader gets the rest.
func newValidHistory() *History {
	h := &History{
		Transactions: []Transaction{{Interval: newInterval(7, 8), ID: 1, Outcome: Succeeded}},
		Reads: []Read{{
			Interval: newInterval(20, 21), Partition: events, Reader: "reader", IsReadCommitted: true, ToOffset: 6,
			Records: []Record{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {5, 6}},
		}},
		Grants:    []Grant{{newInterval(1, 2), "read", true, Succeeded}, {newInterval(5, 6), "read", false, Succeeded}},
		Connected: []Interval{newInterval(0, 7), newInterval(10, 20)},
	}
	for index, key := range []string{"a", "a", "b", "c", "b", "d"} {
		h.Appends = append(h.Appends, Append{
			Interval: newInterval(float64(index+1), float64(index)+1.5), Partition: events, Producer: "producer", ID: int64(index + 1), Key: key,
			IsTombstone: index == 1, Timestamp: int64(10 * index), TransactionID: []int64{0, 0, 1, 1, 2, 0}[index], Outcome: Succeeded, Offset: int64(index),
		})
	}
	return h
}

type change func(*History)

// overtakeRecord makes the second record the earlier one of a producer without idempotence.
func overtakeRecord(exit Interval) change {
	return func(h *History) {
		h.Appends[0].ID, h.Appends[1].ID, h.Appends[1].MayBeOvertaken = 2, 1, true
		h.Reads, h.Exits = nil, []Interval{exit}
	}
}

func omitOffsets(offsets ...int64) change {
	return func(h *History) {
		h.Reads[0].Records = slices.DeleteFunc(h.Reads[0].Records, func(r Record) bool { return slices.Contains(offsets, r.Offset) })
	}
}

func addPolicy(seconds float64, outcome Outcome, retentionTime, tombstoneTime time.Duration) change {
	return func(h *History) {
		h.Policies = append(h.Policies, Policy{newInterval(seconds, seconds+0.1), events.Topic, retentionTime, tombstoneTime, outcome, 0})
	}
}

// limitSize gives each record a batch of 100 bytes.
func limitSize(retentionBytes int64) change {
	return func(h *History) {
		h.Policies = append(h.Policies, Policy{Topic: events.Topic, Outcome: Succeeded, RetentionBytes: retentionBytes})
		for index := range h.Appends {
			h.Appends[index].Bytes = 100
		}
	}
}

// overtakeUnknownAppend stores the last record, whose outcome is unknown, after a later one of its producer.
func overtakeUnknownAppend(isPipelined bool) change {
	return func(h *History) {
		h.Appends[4].ID, h.Appends[5].Outcome, h.Appends[5].IsPipelined = 7, Unknown, isPipelined
	}
}

func readOffset(kind OffsetKind, seconds float64, offset int64) change {
	return func(h *History) { h.OffsetReads = append(h.OffsetReads, newOffsetRead(kind, seconds, offset)) }
}

func writeOffset(kind OffsetKind, seconds float64, offset int64, outcome Outcome) change {
	return func(h *History) {
		h.OffsetWrites = append(h.OffsetWrites, OffsetWrite{newOffsetRead(kind, seconds, offset), outcome})
	}
}

func lookUpTime(timestamp, offset int64) change {
	return func(h *History) { h.TimeLookups = []TimeLookup{{newInterval(10, 11), events, timestamp, offset}} }
}

func requestAccess(subject string, seconds float64, isAllowed bool) change {
	return func(h *History) {
		h.Accesses = []Access{{Interval: newInterval(seconds, seconds+0.1), Subject: subject, IsAllowed: isAllowed}}
	}
}

// logIn uses a credential that expires after 10 s.
func logIn(seconds float64, defect string, isAccepted bool) change {
	return func(h *History) {
		h.Logins = append(h.Logins, Login{Interval: newInterval(seconds, seconds+0.1), Defect: defect, Expiry: 10 * time.Second, IsAccepted: isAccepted})
	}
}

// transferBytes sends batches of up to 50 bytes for 9 s, under a quota of 100 bytes/s.
func transferBytes(byteCount int64) change {
	return func(h *History) {
		h.Transfers = []Transfer{{Interval: newInterval(1, 10), Bytes: byteCount, LargestBytes: 50, BytesPerSecond: 100}}
	}
}

func ownPartition(startSeconds, endSeconds float64) change {
	return func(h *History) {
		h.Ownerships = append(h.Ownerships, Ownership{Interval: newInterval(startSeconds, endSeconds), Partition: events})
	}
}

func forkAt(seconds time.Duration) change {
	return func(h *History) { h.Reads[0].BackupTime = seconds * time.Second }
}

// processInputs commits one output for each of inputIDs.
func processInputs(inputIDs ...int64) change {
	return func(h *History) {
		h.PipelineInput, h.Transactions = events.Topic, append(h.Transactions, Transaction{Interval: newInterval(31, 32), ID: 3, Outcome: Succeeded})
		for index, inputID := range inputIDs {
			h.Appends = append(h.Appends, Append{
				Interval: newInterval(30, 31), Partition: Partition{Topic: "output"}, ID: int64(10 + index), TransactionID: 3, InputID: inputID, Outcome: Succeeded, Offset: int64(index),
			})
		}
	}
}

func TestCheckReportsExactlyTheExpectedViolation(t *testing.T) {
	compact, inGroup := addPolicy(0, Succeeded, 0, 10*time.Second), func(h *History) { h.Reads[0].Reader, h.Reads[0].Group = "", "group" }
	expire, loseCommitResponse := addPolicy(0, Succeeded, 10*time.Second, 0), func(h *History) { h.Transactions[0].Outcome = Unknown }
	for name, test := range map[string]struct {
		expectedKind string
		changes      []change
	}{
		"valid":                          {"", nil},
		"lost record":                    {"missing-record", []change{omitOffsets(5)}},
		"record skipped by a group":      {"missing-record", []change{inGroup, omitOffsets(0)}},
		"complete group":                 {"", []change{inGroup}},
		"two records at one offset":      {"divergence", []change{func(h *History) { h.Appends[4].Offset = 3 }}},
		"record at two offsets":          {"duplicate", []change{func(h *History) { h.Reads[0].Records = append(h.Reads[0].Records, Record{6, 6}) }}},
		"record received twice":          {"repeated-offset", []change{func(h *History) { h.Reads[0].Records = append(h.Reads[0].Records, Record{5, 6}) }}},
		"altered content":                {"unknown-record", []change{func(h *History) { h.Reads[0].Records = append(h.Reads[0].Records, Record{6, 0}) }}},
		"refused record":                 {"refused-write", []change{func(h *History) { h.Appends[5].Outcome = Refused }}},
		"order against real time":        {"reordering", []change{func(h *History) { h.Appends[5].Interval = newInterval(0, 0.5) }}},
		"order against the producer's":   {"reordering", []change{func(h *History) { h.Appends[4].ID = 7 }}},
		"unknown append of a library":    {"", []change{overtakeUnknownAppend(false)}},
		"unknown append of a connection": {"reordering", []change{overtakeUnknownAppend(true)}},
		"beyond the size limit":          {"", []change{limitSize(400), omitOffsets(0, 1), readOffset(StartOffset, 6.1, 2)}},
		"within the size limit":          {"missing-record", []change{limitSize(401), omitOffsets(0, 1)}},
		"before the size limit is met":   {"early-deletion", []change{limitSize(400), readOffset(StartOffset, 5.5, 2)}},
		"trimmed":                        {"", []change{writeOffset(StartOffset, 10, 1, Unknown), omitOffsets(0)}},
		"beyond the trim":                {"missing-record", []change{writeOffset(StartOffset, 10, 1, Succeeded), omitOffsets(0, 1)}},
		"refused trim":                   {"missing-record", []change{writeOffset(StartOffset, 10, 1, Refused), omitOffsets(0)}},
		"undone trim":                    {"stale-start-offset", []change{writeOffset(StartOffset, 10, 1, Succeeded), readOffset(StartOffset, 11, 0)}},
		"expired":                        {"", []change{expire, omitOffsets(0), readOffset(StartOffset, 12, 1)}},
		"expired early":                  {"early-deletion", []change{expire, readOffset(StartOffset, 9, 1)}},
		"expired by a removed limit":     {"missing-record", []change{expire, addPolicy(0.5, Succeeded, 0, 0), omitOffsets(0)}},
		"expired despite an attempt":     {"", []change{expire, addPolicy(0.5, Unknown, 0, 0), omitOffsets(0)}},
		"superseded":                     {"", []change{compact, omitOffsets(0)}},
		"superseded without the policy":  {"missing-record", []change{omitOffsets(0)}},
		"superseded by an aborted value": {"missing-record", []change{compact, omitOffsets(2)}},
		"expired tombstone":              {"", []change{compact, omitOffsets(0, 1)}},
		"young tombstone":                {"missing-record", []change{addPolicy(0, Succeeded, 0, time.Minute), omitOffsets(0, 1)}},
		"value without its tombstone":    {"resurrected-key", []change{compact, omitOffsets(1)}},
		"overtaken at an exit":           {"", []change{overtakeRecord(newInterval(2.4, 3))}},
		"overtaken before an exit":       {"reordering", []change{overtakeRecord(newInterval(2.6, 3))}},
		"current end":                    {"", []change{readOffset(EndOffset, 2.6, 2)}},
		"stale end":                      {"stale-end-offset", []change{readOffset(EndOffset, 2.6, 1)}},
		"end beyond the sent records":    {"future-end-offset", []change{readOffset(EndOffset, 2.6, 3)}},
		"late commit": {"stale-committed-offset", []change{
			writeOffset(CommittedOffset, 1, 5, Unknown), writeOffset(CommittedOffset, 2, 6, Succeeded), readOffset(CommittedOffset, 3, 5),
		}},
		"refused commit":                  {"unknown-offset", []change{writeOffset(CommittedOffset, 1, 5, Refused), readOffset(CommittedOffset, 3, 5)}},
		"first record at a time":          {"", []change{lookUpTime(15, 2)}},
		"second record at a time":         {"wrong-time-lookup", []change{lookUpTime(15, 3)}},
		"record before a time":            {"wrong-time-lookup", []change{lookUpTime(15, 1)}},
		"no record at a time":             {"wrong-time-lookup", []change{lookUpTime(50, -1)}},
		"fork without a later record":     {"", []change{forkAt(5), omitOffsets(2, 3, 5)}},
		"fork without an earlier record":  {"missing-record", []change{forkAt(7), omitOffsets(5)}},
		"aborted record":                  {"aborted-read", []change{func(h *History) { h.Reads[0].Records = slices.Insert(h.Reads[0].Records, 4, Record{4, 5}) }}},
		"record before its commit":        {"aborted-read", []change{func(h *History) { h.Transactions[0].Interval = newInterval(30, 31) }}},
		"lost commit":                     {"missing-record", []change{omitOffsets(2, 3)}},
		"unknown commit without effect":   {"", []change{loseCommitResponse, omitOffsets(2, 3)}},
		"torn unknown commit":             {"missing-record", []change{loseCommitResponse, omitOffsets(3)}},
		"commit of a fenced producer":     {"fenced-commit", []change{func(h *History) { h.Transactions[0].IsFenced, h.Reads = true, nil }}},
		"stable at an open transaction":   {"", []change{readOffset(StableOffset, 6, 2)}},
		"stable at a committed one":       {"stuck-stable-offset", []change{readOffset(StableOffset, 9, 2)}},
		"stable beyond an open one":       {"early-stable-offset", []change{readOffset(StableOffset, 6, 3)}},
		"stable below a received record":  {"stale-stable-offset", []change{readOffset(StableOffset, 22, 4)}},
		"each input once":                 {"", []change{processInputs(1, 2, 3, 4, 6)}},
		"an input twice":                  {"pipeline-duplicate", []change{processInputs(1, 2, 3, 4, 6, 6)}},
		"an input without output":         {"pipeline-loss", []change{processInputs(1, 2, 3, 6)}},
		"within the quota":                {"", []change{transferBytes(1050)}},
		"beyond the quota":                {"exceeded-quota", []change{transferBytes(1051)}},
		"consecutive owners":              {"", []change{ownPartition(3, 4), ownPartition(1, 3)}},
		"concurrent owners":               {"two-owners", []change{ownPartition(3, 4), ownPartition(1, 5)}},
		"valid logins":                    {"", []change{logIn(5, "", true), logIn(5, "other issuer", false), logIn(15, "", false)}},
		"token of another issuer":         {"invalid-credential", []change{logIn(5, "other issuer", true)}},
		"request after the expiry":        {"expired-credential", []change{logIn(15, "", true)}},
		"refusal before the expiry":       {"refused-credential", []change{logIn(5, "", false)}},
		"denied after a grant":            {"denied-despite-grant", []change{requestAccess("read", 3, false)}},
		"denied by a node that is away":   {"denied-despite-grant", []change{func(h *History) { h.Connected = nil }, requestAccess("read", 3, false)}},
		"denied during a revocation":      {"", []change{requestAccess("read", 5.5, false)}},
		"allowed by a node that was away": {"", []change{requestAccess("read", 11, true)}},
		"allowed after a revocation":      {"allowed-without-grant", []change{requestAccess("read", 13, true)}},
		"allowed without any grant":       {"allowed-without-grant", []change{requestAccess("write", 3, true)}},
	} {
		h := newValidHistory()
		for _, apply := range test.changes {
			apply(h)
		}
		violations, _ := Check(h)
		if kinds := slices.Collect(maps.Keys(violations)); test.expectedKind == "" {
			require.Empty(t, kinds, name)
		} else {
			require.Equal(t, []string{test.expectedKind}, kinds, name)
		}
	}
}
