package admin

import (
	"context"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core"
)

const (
	// maxLagCount bounds the result of a LagMeter.
	maxLagCount = 500
	// A LagMeter starts a survey at most every minLagInterval, and drops its result after maxLagAge.
	minLagInterval   = 10 * time.Second
	maxLagAge        = 2 * time.Minute
	lagSurveyTimeout = 10 * time.Second
)

// LagMeter measures the consumer groups that lag most, on demand. It is safe for concurrent use.
type LagMeter struct {
	survey func(context.Context) (DashboardConsumers, error)

	mutex sync.Mutex
	// surveyDone is nil unless a survey is in progress.
	surveyDone            chan struct{}
	startedAt, measuredAt time.Time
	lags                  map[string]int64
}

// NewLagMeter requires that components has started.
func NewLagMeter(loop sched.Queue, components *core.Core) *LagMeter {
	return &LagMeter{survey: newDashboardService(&backend{Config{Loop: loop, Core: components}}).newConsumersCollector()}
}

// GetLags returns the unread records by group, which the caller must not modify. If ctx ends before
// the current survey, that continues for the next call, and the result is that of the previous one.
func (m *LagMeter) GetLags(ctx context.Context) map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.surveyDone == nil && time.Since(m.startedAt) >= minLagInterval {
		m.surveyDone, m.startedAt = make(chan struct{}), time.Now()
		go m.runSurvey()
	}
	if done := m.surveyDone; done != nil {
		m.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		m.mutex.Lock()
	}
	if time.Since(m.measuredAt) > maxLagAge {
		return nil
	}
	return m.lags
}

func (m *LagMeter) runSurvey() {
	ctx, cancel := context.WithTimeout(context.Background(), lagSurveyTimeout)
	defer cancel()
	content, _ := m.survey(ctx) // has no group after an error
	lags := map[string]int64{}
	for _, group := range content.Measured[:min(len(content.Measured), maxLagCount)] {
		lags[group.Name] = group.Lag
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.surveyDone)
	m.surveyDone, m.lags, m.measuredAt = nil, lags, time.Now()
}
