package remote

import (
	"context"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// idCheck reads store-id once for all uploads that are between their write and their read-back.
type idCheck struct {
	store     *objectstore.Store
	pool      *objectstore.Pool
	waiting   []func(error)
	isRunning bool
}

// checkStoreID calls done with the result of a request that starts after this call.
func (c *idCheck) checkStoreID(done func(error)) {
	c.waiting = append(c.waiting, done)
	c.startRequest()
}

func (c *idCheck) startRequest() {
	if c.isRunning || len(c.waiting) == 0 {
		return
	}
	served := c.waiting
	c.waiting, c.isRunning = nil, true
	c.pool.Run(context.Background(), c.store, (*objectstore.Session).CheckStoreID, func(err error) {
		c.isRunning = false
		c.startRequest()
		for _, done := range served {
			done(err)
		}
	})
}
