package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerAdmitsOneBurstAndThenItsRate(t *testing.T) {
	const cost = pacerBurst / 4
	var p pacer
	now := time.Unix(1_000_000, 0)
	countAdmissions := func() (count int) {
		for ; p.getDelay(now) <= 0; count++ {
			p.addCost(now, cost)
		}
		return count
	}
	require.Equal(t, 5, countAdmissions())
	now = now.Add(2 * cost)
	require.Equal(t, 2, countAdmissions())
	now = now.Add(time.Hour)
	require.Equal(t, 5, countAdmissions())
}
