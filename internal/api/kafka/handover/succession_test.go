package handover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewLeaderShortensFewPollsUntilAfterTheLastRedirection(t *testing.T) {
	var previous, next Successions
	changeTime := time.Unix(1000, 0)
	require.False(t, previous.MayRedirect(7, changeTime))
	require.Zero(t, next.GetPollDeadline(changeTime))
	previous.RecordChange(7, changeTime)
	next.RecordGain(0, changeTime)
	require.True(t, previous.MayRedirect(7, changeTime.Add(redirectionTime)))
	require.False(t, previous.MayRedirect(8, changeTime))
	require.True(t, next.GetPollDeadline(changeTime.Add(-time.Second)).Before(changeTime), "a poll in progress ends")

	pollCount, startTime := 0, changeTime
	for ; !next.GetPollDeadline(startTime).IsZero(); pollCount++ {
		startTime = next.GetPollDeadline(startTime)
	}
	require.LessOrEqual(t, pollCount, 20)
	require.False(t, previous.MayRedirect(7, startTime.Add(-time.Second)))

	previous.RecordChange(8, startTime)
	require.Len(t, previous.changedAt, 1)
}
