package clients

import (
	"fmt"
	"strings"
	"time"
)

type eventKind string

const (
	acknowledged eventKind = "acknowledged"
	consumed     eventKind = "consumed"
	rebalanced   eventKind = "rebalanced"
	failed       eventKind = "failed"
)

// notReported stands for a key, partition or offset that a client does not report.
const notReported = -1

// position locates a record in a topic.
type position struct {
	partition int
	offset    int
}

func (p position) String() string {
	return fmt.Sprintf("partition %d offset %d", p.partition, p.offset)
}

// event is one line of a driver's output.
type event struct {
	kind eventKind
	// time is when the harness read the line.
	time time.Time
	// key and position belong to the kinds acknowledged and consumed, and message to the others.
	key      int
	position position
	message  string
}

// parseEvent returns an event of kind failed for a malformed line.
func parseEvent(line string, now time.Time) event {
	kind, arguments, _ := strings.Cut(line, " ")
	parsed := event{kind: eventKind(kind), time: now}
	switch parsed.kind {
	case acknowledged, consumed:
		if _, err := fmt.Sscanln(arguments, &parsed.key, &parsed.position.partition, &parsed.position.offset); err == nil {
			return parsed
		}
	case rebalanced, failed:
		parsed.message = arguments
		return parsed
	}
	return event{kind: failed, time: now, message: fmt.Sprintf("malformed event %q", line)}
}
