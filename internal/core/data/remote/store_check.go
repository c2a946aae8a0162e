package remote

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	storeCheckInterval       = time.Minute
	failedStoreCheckInterval = 2 * time.Second
)

var errStoreUnchecked = errors.New("the store has not answered yet")

// storeCheck tracks whether this node reaches the cluster's store. Uploads wait for it, so an
// outage causes no file reads, and a wrong bucket receives no object.
type storeCheck struct {
	store  *objectstore.Store
	pool   *objectstore.Pool
	clock  sched.Clock
	logger *slog.Logger

	// err is the result of the last check.
	err          error
	failureCount int
	isRunning    bool
	dueAt        time.Time
}

// requestCheck makes the next poll check the store.
func (c *storeCheck) requestCheck() { c.dueAt = time.Time{} }

func (c *storeCheck) poll() {
	if c.isRunning || c.clock.Now().Before(c.dueAt) {
		return
	}
	c.isRunning = true
	c.pool.Run(context.Background(), c.store, (*objectstore.Session).CheckStoreID, func(err error) {
		wasFailing := c.isFailing()
		c.isRunning, c.err = false, err
		if err == nil {
			c.failureCount, c.dueAt = 0, c.clock.Now().Add(storeCheckInterval)
		} else {
			c.failureCount, c.dueAt = c.failureCount+1, c.clock.Now().Add(failedStoreCheckInterval)
		}
		if isFailing := c.isFailing(); isFailing && !wasFailing {
			c.logger.Warn("remote storage is inaccessible", "error", err)
		} else if wasFailing && !isFailing {
			c.logger.Info("remote storage is accessible again")
		}
	})
}

// isFailing ignores a single failure, which object stores are documented to have.
func (c *storeCheck) isFailing() bool { return c.failureCount > 1 }
