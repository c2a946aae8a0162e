package admin

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"
)

const (
	// A refresh has two passes. Each starts no group after maxPassOffsets or maxPassTime.
	maxPassGroups  = 500
	maxPassOffsets = 25_000
	maxPassTime    = 2 * time.Second
	// maxRankedGroups is the number of groups with the highest lag, which the first pass measures again.
	maxRankedGroups = 100
	// maxPartitionsPerGroup bounds the rows of a ranked group in the document. Other groups have one.
	maxPartitionsPerGroup = 50
)

// DashboardConsumers is the content of GET /dashboard/consumers.
type DashboardConsumers struct {
	// Measured is ordered by descending lag. It has no Members, and only the Partitions with an
	// unknown or the highest lag.
	Measured []ConsumerGroup `json:"measured,omitempty"`
	// Unmeasured has the groups that wait for a later refresh, and those whose coordinator failed to answer.
	Unmeasured []ConsumerGroupSummary `json:"unmeasured,omitempty"`
	// Transactions has the oldest open ones.
	Transactions []TransactionSummary `json:"transactions,omitempty"`
}

// lagSurvey finds the groups with the highest lag among any number, at a bounded cost per refresh.
// It keeps only names, so no figure is older than its refresh. It is not safe for concurrent use.
type lagSurvey struct {
	loadGroup   func(ctx context.Context, name string) (ConsumerGroup, error)
	measureLags func(context.Context, []ConsumerGroup) error
	now         func() time.Time

	rankedNames []string
	// lastName is where the second pass ended, which visits the unranked groups round-robin.
	lastName string
}

// newConsumersCollector returns the Collect function of a dashboard.Document, whose calls never overlap.
func (s *dashboardService) newConsumersCollector() func(context.Context) (DashboardConsumers, error) {
	survey := lagSurvey{loadGroup: s.coordinators.loadConsumerGroup, measureLags: s.coordinators.measureLags, now: time.Now}
	return func(ctx context.Context) (DashboardConsumers, error) {
		list, err := s.coordinators.listConsumerGroups(new(http.Request).WithContext(ctx))
		if err != nil {
			return DashboardConsumers{}, err
		}
		content, err := survey.measureGroups(ctx, list.ConsumerGroups)
		if err == nil {
			content.Transactions, err = s.coordinators.listOldestTransactions(ctx)
		}
		return content, err
	}
}

// measureGroups requires that summaries is sorted by name.
func (s *lagSurvey) measureGroups(ctx context.Context, summaries []ConsumerGroupSummary) (DashboardConsumers, error) {
	groups, _ := s.loadGroups(ctx, slices.DeleteFunc(slices.Clone(s.rankedNames), func(name string) bool {
		return !slices.ContainsFunc(summaries, func(summary ConsumerGroupSummary) bool { return summary.Name == name })
	}))
	var names []string
	for _, summary := range excludeGroups(summaries, groups) {
		names = append(names, summary.Name)
	}
	startIndex := max(slices.IndexFunc(names, func(name string) bool { return name > s.lastName }), 0)
	unranked, lastName := s.loadGroups(ctx, slices.Concat(names[startIndex:], names[:startIndex]))
	groups, s.lastName = append(groups, unranked...), lastName
	if err := s.measureLags(ctx, groups); err != nil {
		return DashboardConsumers{}, err
	}
	s.rankGroups(groups)
	return DashboardConsumers{Measured: groups, Unmeasured: excludeGroups(summaries, groups)}, nil
}

// loadGroups is one pass over a prefix of names, which ends with lastName. It omits the groups that fail.
func (s *lagSurvey) loadGroups(ctx context.Context, names []string) (groups []ConsumerGroup, lastName string) {
	deadline, offsetCount := s.now().Add(maxPassTime), 0
	for _, lastName = range names[:min(len(names), maxPassGroups)] {
		if group, err := s.loadGroup(ctx, lastName); err == nil {
			groups = append(groups, group)
			offsetCount += len(group.Partitions)
		}
		if offsetCount >= maxPassOffsets || s.now().After(deadline) {
			break
		}
	}
	return groups, lastName
}

func (s *lagSurvey) rankGroups(groups []ConsumerGroup) {
	slices.SortStableFunc(groups, func(a, b ConsumerGroup) int { return cmp.Compare(b.Lag, a.Lag) })
	s.rankedNames = nil
	for index := range groups {
		partitionCount := 1
		if index < maxRankedGroups {
			s.rankedNames, partitionCount = append(s.rankedNames, groups[index].Name), maxPartitionsPerGroup
		}
		groups[index].keepHighestLags(partitionCount)
	}
}

func excludeGroups(summaries []ConsumerGroupSummary, groups []ConsumerGroup) []ConsumerGroupSummary {
	isExcluded := make(map[string]bool, len(groups))
	for _, group := range groups {
		isExcluded[group.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(summaries), func(summary ConsumerGroupSummary) bool { return isExcluded[summary.Name] })
}

func (g *ConsumerGroup) keepHighestLags(partitionCount int) {
	getRank := func(partition ConsumerGroupPartition) int64 {
		if partition.Lag == nil {
			return math.MaxInt64
		}
		return *partition.Lag
	}
	slices.SortStableFunc(g.Partitions, func(a, b ConsumerGroupPartition) int { return cmp.Compare(getRank(b), getRank(a)) })
	g.Members, g.Partitions = nil, g.Partitions[:min(len(g.Partitions), partitionCount)]
}
