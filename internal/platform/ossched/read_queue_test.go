package ossched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
)

func TestReadQueueContinuesSeriallyBesideAHungTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 3
		queue, startTime := System{}.NewReadQueue("reads"), time.Now()
		queue.Post(func() { time.Sleep(time.Hour) })
		delays := make(chan time.Duration, taskCount)
		for range taskCount {
			queue.Post(func() {
				delays <- time.Since(startTime)
				time.Sleep(time.Second)
			})
		}
		defer time.Sleep(time.Hour)
		queue.Close()
		require.Equal(t, sched.HungReadTimeout+taskCount*time.Second, time.Since(startTime), "Close must wait for all tasks but the hung one")
		for index := range taskCount {
			require.Equal(t, sched.HungReadTimeout+time.Duration(index)*time.Second, <-delays)
		}
	})
}
