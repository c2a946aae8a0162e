package handover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
)

var startTime = time.Unix(1_800_000_000, 0)

func newProduce(version, acks int16) Produce {
	return Produce{Produce: clientprofile.Produce{Version: version, Acks: acks}, BatchCount: 1, StartTime: startTime, HasDigests: true}
}

func TestProduceSelectsForwardingAndCloseMode(t *testing.T) {
	for name, test := range map[string]struct {
		softwareName string
		request      Produce
		isForwarded  bool
		closeMode    CloseMode
		idleTime     time.Duration
	}{
		"Java":               {"apache-kafka-java", newProduce(10, -1), false, CloseInput, IdleTime},
		"acks=0":             {"apache-kafka-java", newProduce(10, 0), true, CloseWithReset, IdleTime},
		"renamed librdkafka": {"ClickHouse", newProduce(10, -1), true, CloseInput, IdleTime},
		"kafkajs":            {"", newProduce(7, -1), true, CloseOutput, IdleTime},
		"kafka-go":           {"", newProduce(8, 1), true, CloseInput, MaxRefreshInterval},
	} {
		var state State
		state.RecordSoftware(clientprofile.Software{Name: test.softwareName})
		state.RecordProduce(test.request)
		require.Equal(t, test.isForwarded, state.Producer.IsForwarded(), name)
		require.Equal(t, startTime.Add(test.idleTime), state.GetExitTime(), name)
		require.Equal(t, test.closeMode, state.Producer.Dismiss(), name)
		require.Equal(t, test.closeMode == CloseOutput, state.Producer.IsOutputClosed(), name)
	}
}

func TestForwardingStartsOnlyAfterLocalRequestsAndNeverEnds(t *testing.T) {
	var state State
	state.Producer.StartLocalRequest()
	state.RecordProduce(newProduce(11, 0))
	require.False(t, state.Producer.IsForwarded())
	state.Producer.FinishLocalRequest()
	state.RecordProduce(newProduce(11, 0))
	state.RecordProduce(newProduce(11, -1))
	require.True(t, state.Producer.IsForwarded())
}

func TestExitTimeNeverDecreases(t *testing.T) {
	var state State
	require.Zero(t, state.GetExitTime())
	state.DelayExit(startTime.Add(time.Second))
	state.DelayExit(startTime)
	require.Equal(t, startTime.Add(time.Second), state.GetExitTime())
}

func TestOnlyRequestsOfOtherAPIsEndALongPoll(t *testing.T) {
	var poller Poller
	require.False(t, poller.RecordRequest(kmsg.Fetch))
	require.False(t, poller.RecordRequest(kmsg.Produce))
	require.True(t, poller.RecordRequest(kmsg.Metadata))
	require.False(t, poller.RecordRequest(kmsg.Produce))
	require.True(t, poller.IsFollowed())
}

func TestRefreshIsRequestedOncePerDelay(t *testing.T) {
	var poller Poller
	plan := func(hasMovedPartitions bool, elapsed time.Duration) bool {
		return poller.PlanRefresh(hasMovedPartitions, startTime.Add(elapsed), startTime.Add(elapsed))
	}
	require.False(t, plan(true, 0))
	require.False(t, plan(true, RefreshDelay-1))
	require.True(t, plan(true, RefreshDelay))
	require.False(t, plan(true, RefreshDelay+1))
	require.False(t, plan(false, 2*RefreshDelay))
	require.Zero(t, poller.GetRefreshTime())
}

func TestLookupShortensOnlyPollsThatStartNearIt(t *testing.T) {
	for lag, expectedWait := range map[time.Duration]time.Duration{
		-lookupLeadTime: 0, -lookupLeadTime / 2: firstShortWait, lookupLagTime / 2: lookupLagTime/2 + firstShortWait, lookupLagTime: 0,
	} {
		var poller Poller
		poller.StartPoll(startTime)
		poller.RecordLookup(startTime.Add(lag))
		if deadline := poller.GetShortDeadline(); expectedWait == 0 {
			require.Zero(t, deadline, "lag %v", lag)
		} else {
			require.Equal(t, startTime.Add(expectedWait), deadline, "lag %v", lag)
		}
	}
}

func TestContinuousLookupsShortenABoundedNumberOfPolls(t *testing.T) {
	var poller Poller
	now := startTime
	for range 2 {
		for index := range maxShortPollCount + 1 {
			poller.StartPoll(now)
			poller.RecordLookup(now)
			if index == maxShortPollCount {
				require.Zero(t, poller.GetShortDeadline())
				now = now.Add(5 * time.Second)
			} else {
				require.Equal(t, now.Add(firstShortWait<<index), poller.GetShortDeadline())
				now = poller.GetShortDeadline()
			}
		}
	}
}
