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
	// StoreCheckInterval is how often a node without failed requests checks its access to the store.
	StoreCheckInterval       = 30 * time.Second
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
	// operation is repeated after each failure, and otherwise after interval.
	operation func(*objectstore.Session) error
	interval  time.Duration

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
	c.pool.Run(context.Background(), c.store, c.operation, func(err error) {
		wasFailing := c.isFailing()
		c.isRunning, c.err = false, err
		if err == nil {
			c.failureCount, c.dueAt = 0, c.clock.Now().Add(c.interval)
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

// isFailing ignores a single failure, which object stores are documented to have. c may be nil.
func (c *storeCheck) isFailing() bool { return c != nil && c.failureCount > 1 }

func (s *Service) startWriteCheck() {
	if s.writeCheck == nil {
		key := objectstore.FormatProbesPrefix(s.clusterID) + "write"
		s.writeCheck = &storeCheck{
			store: s.check.store, pool: s.checkPool, clock: s.config.Loop, logger: s.config.Logger, err: errStoreUnchecked,
			operation: func(session *objectstore.Session) error { return session.PutBytes(key, nil) },
		}
	}
}

// pollWriteCheck writes only to a location that has the cluster's store-id.
func (s *Service) pollWriteCheck() {
	switch {
	case s.writeCheck == nil || s.check.err != nil:
	case s.writeCheck.err == nil:
		s.writeCheck = nil
	default:
		s.writeCheck.poll()
	}
}

// LacksStore reports whether this node's reads or writes of the store keep failing.
func (s *Service) LacksStore() bool { return s.check.isFailing() || s.writeCheck.isFailing() }
