package faulttest

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
)

const maxAnomalyExampleCount = 5

// Summary is the result of a run.
type Summary struct {
	HasPassed       bool    `json:"passed"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	RoundCount      int     `json:"round_count"`
	// FaultCounts says how often each selected fault was injected.
	FaultCounts     map[string]int                           `json:"fault_counts"`
	OperationCounts map[history.Kind]map[history.Outcome]int `json:"operation_counts"`
	// MaxAppendMillis has the worst delay of each franz-go producer. No check limits it.
	MaxAppendMillis map[string]int64 `json:"max_append_ms"`
	// ServerCounters shows which paths the nodes reached. The values are lower bounds.
	ServerCounters map[string]int64 `json:"server_counters"`
	// Rejoins has the results for Config.StaleRejoinCount, by method.
	Rejoins map[string]*RejoinSummary `json:"rejoins,omitempty"`

	AnomalyCounts map[history.AnomalyKind]int `json:"anomaly_counts"`
	// Anomalies has the first few of each kind.
	Anomalies []history.Anomaly `json:"anomalies,omitempty"`
	// Failures are the violations outside the history: process exits, timeouts of
	// operations and of convergence, and findings of `verify`.
	Failures []string `json:"failures,omitempty"`
	// Directory has the history, the logs and the data of a run that has not passed.
	Directory string `json:"directory,omitempty"`
}

func newSummary(config Config, directory string) Summary {
	summary := Summary{
		Seed: config.Seed, Directory: directory, FaultCounts: map[string]int{}, AnomalyCounts: map[history.AnomalyKind]int{},
		MaxAppendMillis: map[string]int64{},
		OperationCounts: map[history.Kind]map[history.Outcome]int{
			history.KindAppend: {}, history.KindProduce: {}, history.KindFetch: {},
			history.KindListOffsets: {}, history.KindPoll: {}, history.KindFinalRead: {},
			history.KindOffsetCommit: {}, history.KindOffsetFetch: {},
		},
	}
	for _, name := range config.FaultNames {
		summary.FaultCounts[name] = 0
	}
	return summary
}

// checkHistory sets the verdict. A history in which some kind of operation never
// succeeded proves nothing about it, and fails.
func (s *Summary) checkHistory(operations []*history.Operation) {
	for _, operation := range operations {
		s.OperationCounts[operation.Kind][operation.Outcome]++
		if operation.Kind == history.KindAppend {
			s.MaxAppendMillis[operation.Client] = max(s.MaxAppendMillis[operation.Client], (operation.EndTime - operation.StartTime).Milliseconds())
		}
	}
	for kind, counts := range s.OperationCounts {
		if counts[history.OutcomeOK] == 0 {
			s.Failures = append(s.Failures, fmt.Sprintf("no operation of kind %s succeeded", kind))
		}
	}
	for _, anomaly := range history.FindAnomalies(operations) {
		if s.AnomalyCounts[anomaly.Kind]++; s.AnomalyCounts[anomaly.Kind] <= maxAnomalyExampleCount {
			s.Anomalies = append(s.Anomalies, anomaly)
		}
	}
	s.HasPassed = len(s.Failures) == 0 && len(s.Anomalies) == 0
}
