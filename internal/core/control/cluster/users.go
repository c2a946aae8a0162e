package cluster

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	saveWaitTimeout  = 2 * time.Second
	savePollInterval = 5 * time.Millisecond
)

// SyncUsers is SyncView, and also waits until the view's deletions of users and its ACLs are durable. A login
// or request that is refused afterward stays refused across a crash.
func (a *Agent) SyncUsers(done func(*metadata.View, error)) {
	a.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		a.awaitStoredUsers(view, a.now().Add(saveWaitTimeout), done)
	})
}

func (a *Agent) awaitStoredUsers(view *metadata.View, deadline time.Time, done func(*metadata.View, error)) {
	switch {
	case a.reconciler.durableView.GetPosition().Version >= view.GetAccessVersion():
		done(view, nil)
	case a.now().After(deadline):
		done(nil, fmt.Errorf("store view version %d within %v: %w", view.Version, saveWaitTimeout, errcode.ErrUnavailable))
	default:
		a.config.Loop.PostAfter(savePollInterval, func() { a.awaitStoredUsers(view, deadline, done) })
	}
}
