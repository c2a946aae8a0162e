package segment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
)

func TestReplayIsSharedOnlyWhileSeveralConsumersRead(t *testing.T) {
	for name, lag := range map[string]int64{"at the same offset": 0, "at different offsets": 5} {
		t.Run(name, func(t *testing.T) {
			const joinOffset, leaveOffset = 20, 40
			var tracker replayTracker
			for offset := range int64(60) {
				expected := joinOffset < offset && offset < leaveOffset+sharedReadCount
				require.Equal(t, expected, tracker.recordRead(offset, offset+1), "offset %d", offset)
				if joinOffset <= offset && offset <= leaveOffset {
					require.True(t, tracker.recordRead(offset-lag, offset-lag+1))
				}
			}
		})
	}
}

func TestHungDirectReadsDelayOnlyTheNextRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := newReadSemaphore(maxDirectReadCount)
		var releases []func()
		for range maxDirectReadCount {
			releases = append(releases, semaphore.acquire())
		}
		startTime := time.Now()
		for range 3 {
			release := semaphore.acquire()
			release()
		}
		require.Equal(t, sched.HungReadTimeout, time.Since(startTime))

		for _, release := range releases {
			release()
		}
		require.Empty(t, semaphore.permits)
	})
}
