package admin

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

func TestLagSurveyFindsAndKeepsTheHighestLagAtABoundedCost(t *testing.T) {
	for name, test := range map[string]struct {
		partitionCount, passGroupCount int
		loadTime                       time.Duration
	}{
		"many groups":      {1, maxPassGroups, 0},
		"many offsets":     {maxPassOffsets / 5, 5, 0},
		"slow coordinator": {1, 3, maxPassTime / 2},
	} {
		t.Run(name, func(t *testing.T) {
			const passCount = 4
			summaries := make([]ConsumerGroupSummary, passCount*test.passGroupCount)
			for index := range summaries {
				summaries[index].Name = fmt.Sprintf("%04d", index)
			}
			stoppedName, loadCount, lag, now := summaries[len(summaries)-1].Name, 0, int64(0), time.Time{}
			survey := lagSurvey{
				now: func() time.Time { return now },
				loadGroup: func(_ context.Context, name string) (group ConsumerGroup, err error) {
					now = now.Add(test.loadTime)
					if name == summaries[0].Name {
						return group, errcode.ErrUnavailable
					}
					loadCount++
					group.Name, group.Partitions = name, make([]ConsumerGroupPartition, test.partitionCount)
					return group, nil
				},
				measureLags: func(_ context.Context, groups []ConsumerGroup) error {
					for index := range groups {
						if groups[index].Name == stoppedName {
							groups[index].Lag = lag
						}
					}
					return nil
				},
			}
			findHighestLag := func() ConsumerGroup {
				loadCount, lag = 0, lag+1
				content, err := survey.measureGroups(t.Context(), summaries)
				require.NoError(t, err)
				require.LessOrEqual(t, loadCount, test.passGroupCount+min(test.passGroupCount, maxRankedGroups))
				require.Len(t, content.Unmeasured, len(summaries)-len(content.Measured))
				return content.Measured[0]
			}
			for range passCount - 1 {
				findHighestLag()
			}
			for range passCount {
				highest := findHighestLag()
				require.Equal(t, []any{stoppedName, lag}, []any{highest.Name, highest.Lag})
			}
			summaries = summaries[:len(summaries)-1]
			require.Zero(t, findHighestLag().Lag)
		})
	}
}
