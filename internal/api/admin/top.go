package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

// DefaultTopDuration is the period of GET /v1/top without the parameter duration_ms.
const DefaultTopDuration = time.Minute

// DashboardTop is the content of GET /dashboard/top.
type DashboardTop struct {
	// ByDuration has a summary for each time range of the page, by its length in milliseconds.
	ByDuration map[int64]telemetry.Top `json:"by_duration_ms"`
}

// NewDashboardTop summarizes history for each time range of the page.
func NewDashboardTop(summarize func(duration time.Duration, endTime time.Time) telemetry.Top) DashboardTop {
	content := DashboardTop{ByDuration: map[int64]telemetry.Top{}}
	for _, duration := range []time.Duration{telemetry.UsageInterval, 2 * time.Minute, 10 * time.Minute, telemetry.Retention} {
		content.ByDuration[duration.Milliseconds()] = summarize(duration, time.Time{})
	}
	return content
}

func (s *dashboardService) collectTop(ctx context.Context) (DashboardTop, error) {
	history, err := sched.Await(ctx, s.Loop, s.Telemetry.ReadUsage)
	return NewDashboardTop(history.Summarize), err
}

func (s *dashboardService) getTop(request *http.Request) (telemetry.Top, error) {
	durationMillis, err := parseMillis(request, "duration_ms", DefaultTopDuration.Milliseconds(), telemetry.Retention.Milliseconds())
	if err != nil {
		return telemetry.Top{}, err
	}
	now := s.Core.Clock.Now()
	endMillis, err := parseMillis(request, "end_ms", now.UnixMilli(), now.AddDate(1, 0, 0).UnixMilli())
	if err != nil {
		return telemetry.Top{}, err
	}
	if age := now.Sub(time.UnixMilli(endMillis)); age > telemetry.Retention {
		return telemetry.Top{}, fmt.Errorf("%w: the end of the period was %s ago, and the history covers %s",
			errcode.ErrInvalidArgument, age.Round(time.Second), telemetry.Retention)
	}
	history, err := sched.Await(request.Context(), s.Loop, s.Telemetry.ReadUsage)
	return history.Summarize(time.Duration(durationMillis)*time.Millisecond, time.UnixMilli(endMillis)), err
}

func parseMillis(request *http.Request, name string, defaultMillis, maxMillis int64) (int64, error) {
	text := request.URL.Query().Get(name)
	if text == "" {
		return defaultMillis, nil
	}
	millis, err := strconv.ParseInt(text, 10, 64)
	if err != nil || millis < 1 || millis > maxMillis {
		return 0, fmt.Errorf("%w: %s is %.40q, expected an integer from 1 to %d", errcode.ErrInvalidArgument, name, text, maxMillis)
	}
	return millis, nil
}

// GetTop ranks the traffic of duration before endTime, or of the latest duration if endTime is zero.
func (c *Client) GetTop(ctx context.Context, duration time.Duration, endTime time.Time) (top telemetry.Top, err error) {
	query := url.Values{"duration_ms": {strconv.FormatInt(duration.Milliseconds(), 10)}}
	if !endTime.IsZero() {
		query.Set("end_ms", strconv.FormatInt(endTime.UnixMilli(), 10))
	}
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "/v1/top?" + query.Encode()}, &top)
	return top, err
}
