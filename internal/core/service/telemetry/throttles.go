package telemetry

import (
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/stage"
)

// Throttled describes clients that nodes have delayed.
type Throttled struct {
	User string `json:"user"`
	// Cause is "quota", which has a ClientID, or "overload", which has a Topic.
	Cause    string `json:"cause"`
	ClientID string `json:"client_id,omitempty"`
	Topic    string `json:"topic,omitempty"`
	// WaitingConnections is the mean number of their connections that had to wait.
	WaitingConnections float64 `json:"waiting_connections"`
}

// throttleTable has the microseconds of waiting, by cause, user and subject with throttleSeparator between them.
type throttleTable map[string]uint64

const throttleSeparator = "\x00"

func newThrottleTable(throttles map[stage.Throttle]time.Duration) (table throttleTable) {
	for throttle, duration := range throttles {
		name := strings.Join([]string{throttle.Cause.String(), throttle.User, throttle.Subject}, throttleSeparator)
		table.addTable(throttleTable{name: uint64(duration.Microseconds())})
	}
	return table
}

func (t *throttleTable) addTable(other throttleTable) {
	for name, micros := range other {
		if *t == nil {
			*t = throttleTable{}
		}
		(*t)[name] += micros
	}
}

func (t throttleTable) listNames(maxCount int) []string {
	return listHeaviest(t, maxCount, func(micros uint64) float64 { return float64(micros) })
}

// listRows requires the length of the period that t covers.
func (t throttleTable) listRows(seconds float64) []Throttled {
	rows := []Throttled{}
	for _, name := range t.listNames(MaxRowCount) {
		row := Throttled{WaitingConnections: float64(t[name]) / 1e6 / seconds}
		row.Cause, row.User, _ = strings.Cut(name, throttleSeparator)
		if row.User, row.ClientID, _ = strings.Cut(row.User, throttleSeparator); row.Cause == stage.CauseOverload.String() {
			row.Topic, row.ClientID = row.ClientID, ""
		}
		rows = append(rows, row)
	}
	return rows
}
