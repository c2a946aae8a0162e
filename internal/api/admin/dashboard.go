package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/api/dashboard"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// outageConfirmationTime is how long a document is collected again before it reports a new outage.
	outageConfirmationTime = time.Second
	outageRetryInterval    = 200 * time.Millisecond
)

// DashboardOverview is the content of GET /dashboard/overview. The documents under
// /dashboard/ belong to the page of the same binary, and change with it.
type DashboardOverview struct {
	// ServedBy is the name of the answering node.
	ServedBy string  `json:"served_by"`
	Cluster  Cluster `json:"cluster"`
	// HistoryError says why Points, Events and Loads are missing, or is empty.
	HistoryError   string               `json:"history_error"`
	IntervalMillis int64                `json:"interval_ms"`
	Points         []telemetry.Point    `json:"points,omitempty"`
	Events         []telemetry.Event    `json:"events,omitempty"`
	Loads          []telemetry.NodeLoad `json:"loads,omitempty"`
}

func serveDocument[Content any](s *backend, collect func(context.Context) (Content, error)) http.HandlerFunc {
	document := &dashboard.Document[Content]{Collect: collect, CountNodes: s.countNodes, Now: s.Core.Clock.Now}
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := document.WriteResponse(writer, request); err != nil {
			writeError(writer, err)
		}
	}
}

func (s *backend) countNodes() int {
	if view := s.Core.Agent.GetView(); view != nil {
		return view.CountNodes()
	}
	return 0
}

// confirmOutage returns content that shows an outage only if that lasts for outageConfirmationTime.
// A node that resumes from a pause finds all its links closed, and counts every peer as down until it has redialed.
func confirmOutage[Content any](ctx context.Context, collect func(context.Context) (Content, error), showsOutage func(Content) bool) (Content, error) {
	content, err := collect(ctx)
	ctx, cancel := context.WithTimeout(ctx, outageConfirmationTime)
	defer cancel()
	for err == nil && showsOutage(content) && wakeup.Sleep(ctx, outageRetryInterval) {
		if newer, retryErr := collect(ctx); retryErr == nil {
			content = newer
		}
	}
	return content, err
}

// getConfirmedCluster returns a node's own estimate only if no controller leader answers for outageConfirmationTime.
func getConfirmedCluster(ctx context.Context, getCluster func(context.Context) (Cluster, error)) (Cluster, error) {
	return confirmOutage(ctx, getCluster, func(cluster Cluster) bool { return cluster.ControllerLeader == "" })
}

func (s *dashboardService) collectOverview(ctx context.Context) (DashboardOverview, error) {
	cluster, err := getConfirmedCluster(ctx, func(ctx context.Context) (Cluster, error) {
		return s.getCluster(new(http.Request).WithContext(ctx))
	})
	if err != nil {
		return DashboardOverview{}, err
	}
	snapshot, err := sched.Await(ctx, s.Loop, s.Telemetry.ReadSnapshot)
	overview := DashboardOverview{
		ServedBy: s.Name, Cluster: cluster, IntervalMillis: telemetry.Interval.Milliseconds(),
		Points: snapshot.History.Points, Events: snapshot.History.Events, Loads: snapshot.Loads,
	}
	if err != nil {
		overview.HistoryError = err.Error()
	}
	return overview, nil
}

func (s *dashboardService) collectMoves(ctx context.Context) (MoveList, error) {
	return s.nodes.listMoves(new(http.Request).WithContext(ctx))
}
