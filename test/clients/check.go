package clients

import (
	"fmt"
	"slices"
	"strings"
)

// Anomaly is a kind of observation that a scenario may forbid.
type Anomaly string

const (
	failedSend Anomaly = "failed send"
	// disconnectedSend is a failure with the error that kafka-python has for a closed connection.
	disconnectedSend  Anomaly = "send failed by a disconnect"
	missingResult     Anomaly = "send without a result"
	lostRecord        Anomaly = "acknowledged but not in the log"
	wrongPosition     Anomaly = "reported at a wrong position"
	duplicateRecord   Anomaly = "duplicate in the log"
	reorderedRecord   Anomaly = "out of order in the log"
	consumerError     Anomaly = "consumer error"
	skippedDelivery   Anomaly = "not consumed"
	duplicateDelivery Anomaly = "consumed again"
	// repeatedLastDelivery is a duplicate of the last record that a member consumed before a rejoin.
	repeatedLastDelivery Anomaly = "consumed again after a rejoin"
	reorderedDelivery    Anomaly = "consumed out of order"
	rejoin               Anomaly = "rebalance callback"
	rebalance            Anomaly = "rebalance"
)

// Finding summarizes the occurrences of one Anomaly.
type Finding struct {
	Anomaly Anomaly `json:"anomaly"`
	Count   int     `json:"count"`
	// Example describes the first occurrence.
	Example string `json:"example"`
}

func (f Finding) String() string { return fmt.Sprintf("%s (%d): %s", f.Anomaly, f.Count, f.Example) }

type findings []Finding

func (f *findings) addOccurrence(anomaly Anomaly, format string, arguments ...any) {
	if index := f.findAnomaly(anomaly); index >= 0 {
		(*f)[index].Count++
		return
	}
	*f = append(*f, Finding{Anomaly: anomaly, Count: 1, Example: fmt.Sprintf(format, arguments...)})
}

func (f findings) findAnomaly(anomaly Anomaly) int {
	return slices.IndexFunc(f, func(finding Finding) bool { return finding.Anomaly == anomaly })
}

// findAnomalies returns every deviation from exactly-once, in-order delivery to a
// stable group.
func (h *history) findAnomalies() findings {
	return slices.Concat(h.checkSends(), h.checkLog(), h.checkDeliveries(), h.checkGroup())
}

func (h *history) checkSends() (found findings) {
	failureCount := 0
	for event := range filterEvents(failed, h.producerEvents) {
		anomaly := failedSend
		if strings.HasPrefix(event.message, "KafkaConnectionError") {
			anomaly = disconnectedSend
		}
		found.addOccurrence(anomaly, "%s %s", event.time.Format(TimeLayout), event.message)
		failureCount++
	}
	isInLog, isAcknowledged := map[int]bool{}, map[int]bool{}
	for _, key := range h.log.iterateRecords() {
		isInLog[key] = true
	}
	for event := range h.iterateAcknowledgements() {
		isAcknowledged[event.key] = true
		if !isInLog[event.key] {
			found.addOccurrence(lostRecord, "key %d, acknowledged at %s", event.key, event.time.Format(TimeLayout))
		} else if event.position.offset != notReported && h.log.getKey(event.position) != event.key {
			found.addOccurrence(wrongPosition, "key %d was acknowledged at %v", event.key, event.position)
		}
	}
	if len(isAcknowledged)+failureCount < h.sentCount {
		found.addOccurrence(missingResult, "%d records were sent, %d acknowledged and %d failed", h.sentCount, len(isAcknowledged), failureCount)
	}
	return found
}

func (h *history) checkLog() (found findings) {
	type stream struct{ partition, producerIndex int }
	isSeen, lastKeys := map[int]bool{}, map[stream]int{}
	for at, key := range h.log.iterateRecords() {
		source := stream{at.partition, h.layout.getProducerIndex(key)}
		if isSeen[key] {
			found.addOccurrence(duplicateRecord, "%s, at %v", h.describeKey(key), at)
			continue
		}
		if key < lastKeys[source] {
			found.addOccurrence(reorderedRecord, "%s, at %v follows key %d", h.describeKey(key), at, lastKeys[source])
		}
		isSeen[key], lastKeys[source] = true, key
	}
	return found
}

func (h *history) checkDeliveries() (found findings) {
	isConsumed, precedesRejoin := map[position]bool{}, h.findLastDeliveries()
	for _, events := range h.consumerEvents {
		lastOffsets := map[int]int{}
		for event := range filterEvents(consumed, events) {
			switch at := event.position; {
			case h.log.getKey(at) != event.key:
				found.addOccurrence(wrongPosition, "key %d was consumed at %v", event.key, at)
			case event.key < h.firstKey:
			case isConsumed[at] && precedesRejoin[at]:
				found.addOccurrence(repeatedLastDelivery, "%s %v", event.time.Format(TimeLayout), at)
			case isConsumed[at]:
				found.addOccurrence(duplicateDelivery, "%s %v", event.time.Format(TimeLayout), at)
			case at.offset < lastOffsets[at.partition]:
				found.addOccurrence(reorderedDelivery, "%v follows offset %d", at, lastOffsets[at.partition])
			}
			isConsumed[event.position], lastOffsets[event.position.partition] = true, event.position.offset
		}
	}
	for at, key := range h.log.iterateRecords() {
		if key >= h.firstKey && !isConsumed[at] && len(h.consumerEvents) > 0 {
			found.addOccurrence(skippedDelivery, "%s, at %v", h.describeKey(key), at)
		}
	}
	return found
}

// findLastDeliveries returns the positions that a member consumed directly before a rejoin.
func (h *history) findLastDeliveries() map[position]bool {
	positions := map[position]bool{}
	for _, events := range h.consumerEvents {
		for index := 1; index < len(events); index++ {
			if events[index].kind == rebalanced && events[index-1].kind == consumed {
				positions[events[index-1].position] = true
			}
		}
	}
	return positions
}

func (h *history) checkGroup() (found findings) {
	for event := range filterEvents(failed, h.consumerEvents...) {
		found.addOccurrence(consumerError, "%s %s", event.time.Format(TimeLayout), event.message)
	}
	for event := range filterEvents(rebalanced, h.consumerEvents...) {
		if !event.time.Before(h.getSendTime(h.firstKey)) {
			found.addOccurrence(rejoin, "%s %s", event.time.Format(TimeLayout), event.message)
		}
	}
	if h.firstGeneration != h.lastGeneration {
		found.addOccurrence(rebalance, "the generation changed from %d to %d", h.firstGeneration, h.lastGeneration)
	}
	return found
}

func (h *history) describeKey(key int) string {
	return fmt.Sprintf("key %d, sent at %s", key, h.getSendTime(key).Format(TimeLayout))
}
