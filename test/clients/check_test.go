package clients

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testSchedule = schedule{startTime: time.Unix(0, 0), interval: time.Second}

// parseEvents parses comma-separated lines, which arrive when key timeKey is due.
func parseEvents(timeKey int, lines string) (events []event) {
	for line := range strings.SplitSeq(lines, ", ") {
		events = append(events, parseEvent(line, testSchedule.getSendTime(timeKey)))
	}
	return events
}

// newValidHistory has a rebalance and a skipped record, both during the warm-up.
func newValidHistory() *history {
	return &history{
		schedule: testSchedule, sentCount: 4, firstKey: 1,
		log:            topicLog{{0, 2, 3}, {1}},
		producerEvents: parseEvents(4, "acknowledged 0 0 0, acknowledged -1 1 0, acknowledged 2 -1 -1, acknowledged 3 -1 -1"),
		consumerEvents: [][]event{
			parseEvents(5, "consumed 2 0 1, consumed 3 0 2"),
			slices.Concat(parseEvents(0, "rebalanced assigned"), parseEvents(5, "consumed 1 1 0")),
		},
	}
}

func TestFindAnomalies(t *testing.T) {
	addProducerEvent := func(line string) func(*history) {
		return func(h *history) { h.producerEvents = append(h.producerEvents, parseEvents(6, line)...) }
	}
	addConsumerEvent := func(line string) func(*history) {
		return func(h *history) { h.consumerEvents[1] = append(h.consumerEvents[1], parseEvents(6, line)...) }
	}
	replaceFirstPartition := func(keys []int, consumerLines string) func(*history) {
		return func(h *history) { h.log[0], h.consumerEvents[0] = keys, parseEvents(5, consumerLines) }
	}
	for name, test := range map[string]struct {
		change   func(*history)
		expected []Anomaly
	}{
		"valid":                    {func(*history) {}, nil},
		"send error":               {addProducerEvent("failed timeout"), []Anomaly{failedSend}},
		"disconnect":               {addProducerEvent("failed KafkaConnectionError()"), []Anomaly{disconnectedSend}},
		"malformed line":           {addProducerEvent("acknowledged 1"), []Anomaly{failedSend}},
		"send without a result":    {func(h *history) { h.sentCount++ }, []Anomaly{missingResult}},
		"lost key":                 {replaceFirstPartition([]int{0, 2}, "consumed 2 0 1"), []Anomaly{lostRecord}},
		"lost offset":              {addProducerEvent("acknowledged -1 1 1"), []Anomaly{lostRecord}},
		"acknowledged elsewhere":   {addProducerEvent("acknowledged 3 0 1"), []Anomaly{wrongPosition}},
		"written twice":            {replaceFirstPartition([]int{0, 2, 3, 2}, "consumed 2 0 1, consumed 3 0 2, consumed 2 0 3"), []Anomaly{duplicateRecord}},
		"written out of order":     {replaceFirstPartition([]int{0, 3, 2}, "consumed 3 0 1, consumed 2 0 2"), []Anomaly{reorderedRecord}},
		"skipped by the group":     {replaceFirstPartition([]int{0, 2, 3}, "consumed 3 0 2"), []Anomaly{skippedDelivery}},
		"delivered out of order":   {replaceFirstPartition([]int{0, 2, 3}, "consumed 3 0 2, consumed 2 0 1"), []Anomaly{reorderedDelivery}},
		"delivered to two members": {addConsumerEvent("consumed 3 0 2"), []Anomaly{duplicateDelivery}},
		"delivered but not stored": {addConsumerEvent("consumed 4 1 1"), []Anomaly{wrongPosition}},
		"fetch error":              {addConsumerEvent("failed timeout"), []Anomaly{consumerError}},
		"rebalance callback":       {addConsumerEvent("rebalanced revoked"), []Anomaly{rejoin}},
		"repeated after a rejoin":  {addConsumerEvent("rebalanced assigned, consumed 1 1 0"), []Anomaly{repeatedLastDelivery, rejoin}},
		"new generation":           {func(h *history) { h.lastGeneration++ }, []Anomaly{rebalance}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newValidHistory()
			test.change(h)
			var actual []Anomaly
			for _, finding := range h.findAnomalies() {
				actual = append(actual, finding.Anomaly)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestCrashAllowsDuplicatesOnlyWithoutIdempotenceAndNeverLoss(t *testing.T) {
	crash, planned := Scenario{}, Scenario{isPlanned: true}
	require.True(t, crash.allowsAnomaly(duplicateRecord, Client{}))
	require.False(t, crash.allowsAnomaly(duplicateRecord, Client{isIdempotent: true}))
	require.False(t, crash.allowsAnomaly(lostRecord, Client{}))
	require.False(t, planned.allowsAnomaly(duplicateRecord, Client{}))
	require.False(t, planned.allowsAnomaly(rebalance, Client{}))
}

func TestDefectAllowsOnlyItsAnomalyInItsScenarios(t *testing.T) {
	client := Client{defects: []defect{{lostRecord, []string{"restart"}}}}
	require.True(t, Scenario{Name: "restart", isPlanned: true}.allowsAnomaly(lostRecord, client))
	require.False(t, Scenario{Name: "restart", isPlanned: true}.allowsAnomaly(duplicateRecord, client))
	require.False(t, Scenario{Name: "rebuild", isPlanned: true}.allowsAnomaly(lostRecord, client))
}

func TestDelaysUseFirstDeliveryAfterWarmUp(t *testing.T) {
	h := newValidHistory()
	repeated := parseEvents(9, "consumed 0 0 0, consumed 3 0 2")
	expected := Delays{
		SampleCount: 3, P50: 3 * time.Second, P99: 4 * time.Second, P999: 4 * time.Second, Worst: 4 * time.Second,
		BackoffCount: 3, WorstSendTime: h.getSendTime(1),
	}
	require.Equal(t, expected, h.summarizeDelays(filterEvents(consumed, repeated, h.consumerEvents[0], h.consumerEvents[1])))
}
