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
		queue.Close()
		require.Equal(t, time.Hour, time.Since(startTime))
		for index := range taskCount {
			require.Equal(t, sched.HungReadTimeout+time.Duration(index)*time.Second, <-delays)
		}
	})
}
