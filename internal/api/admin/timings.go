package admin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
)

// Timings is the content of GET /v1/local/timings. Its totals start with the process.
type Timings struct {
	Name   string          `json:"name"`
	NodeID identity.NodeID `json:"node_id"`
	// State is that of the node table, or empty for a node that is no member.
	State     string    `json:"state"`
	StartTime time.Time `json:"start_time"`
	Time      time.Time `json:"time"`
	// StoredBytes is the size of the node's replicas.
	StoredBytes int64 `json:"stored_bytes"`

	Requests        map[stage.Kind]stage.Breakdown `json:"requests"`
	Counters        map[Counter]float64            `json:"counters"`
	ActivitySeconds map[stage.Activity]float64     `json:"activity_seconds"`
	// SlowRequests is sorted by descending latency.
	SlowRequests []SlowRequest `json:"slow_requests"`
}

// Counter names a total in Timings. One that the operating system does not report is absent.
type Counter string

// The counters start with the process, except those of the machine, which cover all its cores
// since its boot. CopiedBytes are received, and the refill counters cover completed refills.
const (
	UserSeconds         Counter = "user_seconds"
	SystemSeconds       Counter = "system_seconds"
	CoreWaitSeconds     Counter = "core_wait_seconds"
	LoopBusySeconds     Counter = "loop_busy_seconds"
	WALSyncSeconds      Counter = "wal_sync_seconds"
	WALSyncCount        Counter = "wal_sync_count"
	WrittenBytes        Counter = "written_bytes"
	SentBytes           Counter = "sent_bytes"
	CopiedBytes         Counter = "copied_bytes"
	RefillSeconds       Counter = "refill_seconds"
	RefillBytes         Counter = "refill_bytes"
	MachineSeconds      Counter = "machine_seconds"
	MachineIdleSeconds  Counter = "machine_idle_seconds"
	MachineStealSeconds Counter = "machine_steal_seconds"
)

// SlowRequest is one of the slowest requests of its second.
type SlowRequest struct {
	Number    uint64     `json:"number"`
	Kind      stage.Kind `json:"api"`
	StartTime time.Time  `json:"start_time"`
	// Topic is empty if the request named no known partition, or its topic has been deleted since.
	Topic     string           `json:"topic"`
	Partition int32            `json:"partition"`
	User      string           `json:"user"`
	Bytes     int              `json:"bytes"`
	HasError  bool             `json:"failed"`
	Seconds   *stage.Seconds   `json:"seconds"`
	Beside    []stage.Activity `json:"beside"`
}

func (s *clusterService) getLocalTimings(request *http.Request) (timings Timings, err error) {
	var afterNumber uint64
	if text := request.URL.Query().Get("after"); text != "" {
		if afterNumber, err = strconv.ParseUint(text, 10, 64); err != nil {
			return Timings{}, fmt.Errorf("%w: after is %.40q, expected the number of a slow request", errcode.ErrInvalidArgument, text)
		}
	}
	return s.GetTimings(request.Context(), afterNumber)
}

// GetLocalTimings makes one attempt at address. It omits the slow requests up to afterNumber.
func (c *Client) GetLocalTimings(ctx context.Context, address string, afterNumber uint64) (timings Timings, err error) {
	err = c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: fmt.Sprintf("/v1/local/timings?after=%d", afterNumber)}, &timings)
	return timings, err
}
