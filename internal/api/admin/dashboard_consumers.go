package admin

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
)

const (
	// One refresh measures at most maxMeasuredGroups, and no further one after maxMeasuredOffsets.
	maxMeasuredGroups  = 100
	maxMeasuredOffsets = 50_000
	// maxPartitionsPerGroup bounds the rows of one consumer group in the document.
	maxPartitionsPerGroup = 50
)

// DashboardConsumers is the content of GET /dashboard/consumers.
type DashboardConsumers struct {
	// Measured has no Members, and only the Partitions with an unknown or the highest lag.
	Measured []ConsumerGroup `json:"measured,omitempty"`
	// Unmeasured has the groups beyond the limits, and those whose coordinator failed to answer.
	Unmeasured []ConsumerGroupSummary `json:"unmeasured,omitempty"`
}

func (s *server) collectConsumers(ctx context.Context) (content DashboardConsumers, err error) {
	list, err := s.listConsumerGroups(new(http.Request).WithContext(ctx))
	if err != nil {
		return content, err
	}
	slices.SortStableFunc(list.ConsumerGroups, func(a, b ConsumerGroupSummary) int { return cmp.Compare(b.MemberCount, a.MemberCount) })
	offsetCount := 0
	for index, summary := range list.ConsumerGroups {
		if index < maxMeasuredGroups && offsetCount < maxMeasuredOffsets {
			if group, err := s.loadConsumerGroup(ctx, summary.Name); err == nil {
				content.Measured = append(content.Measured, group)
				offsetCount += len(group.Partitions)
				continue
			}
		}
		content.Unmeasured = append(content.Unmeasured, summary)
	}
	err = s.measureLags(ctx, content.Measured)
	for index := range content.Measured {
		content.Measured[index].keepHighestLags()
	}
	return content, err
}

func (g *ConsumerGroup) keepHighestLags() {
	getRank := func(partition ConsumerGroupPartition) int64 {
		if partition.Lag == nil {
			return math.MaxInt64
		}
		return *partition.Lag
	}
	slices.SortStableFunc(g.Partitions, func(a, b ConsumerGroupPartition) int { return cmp.Compare(getRank(b), getRank(a)) })
	g.Members, g.Partitions = nil, g.Partitions[:min(len(g.Partitions), maxPartitionsPerGroup)]
}
