package ratelimit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/quota"
)

const testRate = 1000

var (
	startTime = time.Unix(1000, 0)
	byDefault = quota.Selector{Match: quota.MatchDefault}
)

func newTable(entity quota.Entity, bytesPerSecond int64) *quota.Table {
	return (*quota.Table)(nil).ApplyChanges([]quota.Rule{{Entity: entity, BytesPerSecond: bytesPerSecond}})
}

func openSession(limiter *Limiter, table *quota.Table, userName, clientID string, now time.Time) *Session {
	session := limiter.NewSession(userName)
	session.SelectRules(table, []byte(clientID), now)
	return session
}

// measureRate lets each session send requests of 300 bytes as early as it may, for 1,000 s.
func measureRate(sessions []*Session) float64 {
	totalBytes, endTime := 0, startTime.Add(1000*time.Second)
	for now := startTime; now.Before(endTime); totalBytes += 300 {
		next := slices.MinFunc(sessions, func(a, b *Session) int {
			return int(a.GetThrottleTime(quota.Produce, now) - b.GetThrottleTime(quota.Produce, now))
		})
		now = now.Add(next.GetThrottleTime(quota.Produce, now))
		next.ChargeBytes(quota.Produce, 300, now)
	}
	return float64(totalBytes) / 1000
}

func TestClientsShareTheRateOfWhatTheirRuleOmits(t *testing.T) {
	for entity, bucketCount := range map[quota.Entity]int{
		{User: byDefault}: 2, {ClientID: byDefault}: 3, {User: byDefault, ClientID: byDefault}: 6,
	} {
		limiter, table := &Limiter{}, newTable(entity, testRate)
		var sessions []*Session
		for index := range 12 {
			sessions = append(sessions, openSession(limiter, table, fmt.Sprint(index%2), fmt.Sprint(index%3), startTime))
		}
		require.InEpsilon(t, bucketCount*testRate, measureRate(sessions), 0.01, "%v", entity)
	}
}

func TestDebtOutlastsANewConnectionAndClientIDButNotANewRate(t *testing.T) {
	limiter, table := &Limiter{}, newTable(quota.Entity{User: byDefault}, testRate)
	session := openSession(limiter, table, "team", "first", startTime)
	require.Equal(t, 9*time.Second, session.ChargeBytes(quota.Produce, 10*testRate, startTime))
	require.Equal(t, maxUnannouncedTime, openSession(limiter, table, "team", "", startTime).GetThrottleTime(quota.Produce, startTime))
	session.SelectRules(table, []byte("second"), startTime)
	require.Equal(t, 9*time.Second, session.GetThrottleTime(quota.Produce, startTime))
	require.Zero(t, session.ChargeBytes(quota.Fetch, 10*testRate, startTime))

	session.RefundBytes(4*testRate, startTime)
	require.Equal(t, 5*time.Second, session.GetThrottleTime(quota.Produce, startTime))
	session.ChargeBytes(quota.Produce, 1<<30, startTime)
	require.Equal(t, maxThrottleTime, session.GetThrottleTime(quota.Produce, startTime))
	session.UpdateRules(newTable(quota.Entity{User: byDefault}, 2*testRate), startTime)
	require.Zero(t, session.GetThrottleTime(quota.Produce, startTime))
}

func TestManyClientIDsEvictOnlyUnusedBuckets(t *testing.T) {
	limiter, table := &Limiter{}, newTable(quota.Entity{ClientID: byDefault}, testRate)
	busy := openSession(limiter, table, "", "busy", startTime)
	for index := range 5 * minBucketCount {
		openSession(limiter, table, "", fmt.Sprint(index), startTime)
		busy.ChargeBytes(quota.Produce, 1, startTime)
	}
	require.Equal(t, 49*time.Second, busy.GetThrottleTime(quota.Produce, startTime))
	require.LessOrEqual(t, len(limiter.recent)+len(limiter.earlier), 2*minBucketCount)
}
