package tracing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
)

func TestSeriesAreBoundedAndFollowTheBusiestNames(t *testing.T) {
	var table seriesTable
	now, added := time.Unix(1000, 0), amounts{}
	for index := range 3 * MaxSeriesCount {
		added[fmt.Sprint(index)] = [2]uint64{uint64(1000 + index)}
	}
	addPeriod := func(added amounts) map[string][2]uint64 {
		table.addAmounts(added, now)
		now = now.Add(10 * time.Second)
		return table.getTotals()
	}
	addPeriod(added)
	totals := addPeriod(added)
	require.Len(t, totals, MaxSeriesCount+1)
	require.EqualValues(t, 2*1599, totals["599"][0])
	require.EqualValues(t, 2*(1000+1399)*400/2, totals[OtherName][0])

	totals = addPeriod(amounts{"0": {0, 1e6}})
	require.Len(t, totals, MaxSeriesCount+1)
	require.Equal(t, [2]uint64{0, 1e6}, totals["0"])

	now = now.Add(maxSeriesIdleTime)
	require.Len(t, addPeriod(nil), 1)
}

func TestTotalsTakeNoTrafficFromTheHistory(t *testing.T) {
	meter := TrafficMeter{Collector: &Collector{}, FindTopicName: func(identity.GroupID) (string, bool) { return "events", true }}
	recorder, throttle := meter.Collector.NewRecorder(), stage.NewQuotaThrottle("team", "importer")
	for _, expectedBytes := range []uint64{10, 20} {
		recorder.RecordBytes(stage.Fetch, 7, 10)
		require.Equal(t, [2]uint64{stage.Fetch: expectedBytes}, meter.GetTotals().TopicBytes["events"])
	}
	recorder.RecordThrottle(throttle, time.Second)
	taken := meter.TakeTraffic()
	require.EqualValues(t, 20, taken.Partitions[stage.Fetch][7])
	require.Equal(t, time.Second, taken.Throttles[throttle])
	require.Equal(t, [2]uint64{stage.CauseQuota: 1e6}, meter.GetTotals().ThrottledMicros["team"])
}
