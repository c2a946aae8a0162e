package handover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedRedirectionsToOneFollowerBackOff(t *testing.T) {
	var redirections ZoneRedirections
	now := time.Unix(1, 0)
	measureBackoff := func(target ZoneTarget) (backoff time.Duration) {
		for redirections.RecordAttempt(1, target, now); !redirections.IsDue(1, now); now = now.Add(minZoneBackoff) {
			backoff += minZoneBackoff
		}
		return backoff
	}
	first := ZoneTarget{NodeID: 2, Epoch: 5}
	for shift := range maxZoneBackoffShift + 2 {
		require.Equal(t, min(minZoneBackoff<<shift, maxZoneBackoff), measureBackoff(first))
	}
	for _, target := range []ZoneTarget{{NodeID: 2, Epoch: 6}, {NodeID: 3, Epoch: 6}, {}, {}} {
		require.Equal(t, minZoneBackoff, measureBackoff(target))
	}
	redirections.RecordAttempt(2, first, now.Add(3*maxZoneBackoff))
	require.Len(t, redirections.attempts, 1)
}
