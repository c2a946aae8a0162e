package remote

import (
	"context"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// minIDCheckInterval bounds the requests that a node's uploads add for store-id.
const minIDCheckInterval = 100 * time.Millisecond

// idCheck reads store-id once for all uploads that are between their write and their read-back.
type idCheck struct {
	store   *objectstore.Store
	pool    *objectstore.Pool
	loop    sched.Queue
	waiting []func(error)
	// isBusy lasts from the scheduling of a request until its end.
	isBusy    bool
	startedAt time.Time
}

// checkStoreID calls done with the result of a request that starts after this call.
func (c *idCheck) checkStoreID(done func(error)) {
	c.waiting = append(c.waiting, done)
	c.scheduleRequest()
}

func (c *idCheck) scheduleRequest() {
	if !c.isBusy && len(c.waiting) > 0 {
		c.isBusy = true
		c.loop.PostAfter(max(c.startedAt.Add(minIDCheckInterval).Sub(c.loop.Now()), 0), c.startRequest)
	}
}

func (c *idCheck) startRequest() {
	served := c.waiting
	c.waiting, c.startedAt = nil, c.loop.Now()
	c.pool.Run(context.Background(), c.store, (*objectstore.Session).CheckStoreID, func(err error) {
		c.isBusy = false
		c.scheduleRequest()
		for _, done := range served {
			done(err)
		}
	})
}
