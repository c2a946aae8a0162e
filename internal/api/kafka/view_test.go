package kafka

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// delayedController is a Cluster whose SyncView takes delay, and a loop that runs each task at once.
type delayedController struct {
	Cluster
	sched.Queue
	delay     time.Duration
	loopMutex sync.Mutex
}

func (c *delayedController) Post(task func()) {
	c.loopMutex.Lock()
	defer c.loopMutex.Unlock()
	task()
}

func (*delayedController) GetView() *metadata.View { return nil }

func (c *delayedController) SyncView(done func(*metadata.View, error)) {
	time.AfterFunc(c.delay, func() { c.Post(func() { done(nil, nil) }) })
}

// measureSync returns after the controller has answered too.
func (c *delayedController) measureSync(t *testing.T, views *viewSynchronizer, delay time.Duration) (waitTime time.Duration, isCurrent bool) {
	c.delay = delay
	startedAt := time.Now()
	_, isCurrent = views.syncView(t.Context())
	waitTime = time.Since(startedAt)
	time.Sleep(delay)
	synctest.Wait()
	return waitTime, isCurrent
}

func TestViewBecomesCurrentAtLongRoundTrips(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			controller := &delayedController{}
			views := &viewSynchronizer{loop: controller, cluster: controller}
			controller.measureSync(t, views, delay)
			controller.measureSync(t, views, delay)
			_, isCurrent := controller.measureSync(t, views, delay)
			require.True(t, isCurrent)
			waitTime, _ := controller.measureSync(t, views, time.Minute)
			require.Less(t, waitTime, 5*time.Second)
		})
	}
}

func TestOneSlowViewSyncDoesNotExtendTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := &delayedController{delay: 3 * time.Second}
		views := &viewSynchronizer{loop: controller, cluster: controller}
		views.syncView(t.Context())
		controller.measureSync(t, views, controller.delay) // starts a probe that waits for the same election
		waitTime, _ := controller.measureSync(t, views, time.Minute)
		require.Equal(t, viewSyncTimeout, waitTime)
	})
}
