package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolGrowsOnlyWhileTheNodeDrainsItQuickly(t *testing.T) {
	for name, test := range map[string]struct {
		scale         int
		serviceTime   time.Duration
		isDistant     bool
		expectedCount int
	}{
		"small machine":       {1, 30 * time.Millisecond, true, poolProposalCount},
		"fast commits":        {4, 5 * time.Millisecond, false, 7 * poolProposalCount},
		"slow disk":           {4, 30 * time.Millisecond, false, poolProposalCount},
		"distant quorum":      {4, 30 * time.Millisecond, true, 7 * poolProposalCount},
		"very distant quorum": {4, 300 * time.Millisecond, true, 7 * poolProposalCount},
	} {
		f := newFixture()
		f.SetBufferScale(test.scale)
		s := f.newSource(largeBytes, 1e6)
		s.flow.SetDistant(test.isDistant)
		for endTime := f.now.Add(3 * time.Second); f.admitAfter(0) && f.now.Before(endTime); s.releaseGrants(len(s.grants)) {
			f.now = f.now.Add(test.serviceTime)
			for index := range s.grants {
				f.RecordCommit(&s.grants[index], f.now)
			}
		}
		require.Len(t, s.grants, test.expectedCount, name)
	}
}

func TestCongestionDoesNotGrowThePool(t *testing.T) {
	f := newFixture()
	f.SetBufferScale(4)
	s, serviceTime := f.newSource(largeBytes, 1e6), 5*time.Millisecond
	for endTime := f.now.Add(10 * time.Second); f.admitAfter(0) && f.now.Before(endTime); s.releaseGrants(len(s.grants)) {
		f.now = f.now.Add(serviceTime)
		for index := range s.grants {
			f.RecordCommit(&s.grants[index], f.now)
		}
		serviceTime = 300 * time.Millisecond
		s.flow.SetDistant(true)
	}
	require.Len(t, s.grants, poolProposalCount)
}
