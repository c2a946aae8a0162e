package remoteadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// StoreChange changes the settings of the store whose fields are not zero.
type StoreChange struct {
	Location      objectstore.Location
	DeletionDelay *time.Duration
	IsDefault     *bool
	// NewStoreID, unless zero, is the random ID that a store without one gets. A retry repeats it, because
	// the write of an earlier attempt may still arrive and replace the committed ID.
	NewStoreID identity.Token
	// IsAbandoned is that of controller.Request.
	IsAbandoned func() bool
}

func (c *StoreChange) mergeInto(settings metadata.RemoteStoreSettings) metadata.RemoteStoreSettings {
	settings.Location = cmp.Or(c.Location, settings.Location)
	settings.DeletionDelay = *cmp.Or(c.DeletionDelay, new(cmp.Or(settings.DeletionDelay, metadata.DefaultDeletionDelay)))
	settings.IsDefault = *cmp.Or(c.IsDefault, &settings.IsDefault)
	return settings
}

// SetStore commits change. With a Location, it succeeds only if every live node can use that store. If
// that replaces another Location, it must also list all remote segments of the cluster.
func (s *Service) SetStore(change StoreChange, done func(*metadata.View, error)) {
	s.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		current := view.Settings.RemoteStore.RemoteStoreSettings
		settings := change.mergeInto(current)
		submit := func() {
			operation := &metadata.SetRemoteStore{RemoteStoreSettings: settings, CheckedVersion: view.Version}
			s.config.Agent.Submit(controller.Request{SetRemoteStore: operation, IsAbandoned: change.IsAbandoned}, done)
		}
		switch err := view.ValidateRemoteStore(settings); {
		case settings.Location == objectstore.Location{}:
			done(nil, ErrNoStore)
		case err != nil:
			done(nil, err)
		case change.Location == objectstore.Location{}:
			submit()
		default:
			s.checkLocation(view, settings, cmp.Or(change.NewStoreID, identity.NewToken(s.config.Random)), func(storeID identity.Token, err error) {
				if settings.ID = storeID; err != nil {
					done(nil, err)
				} else {
					submit()
				}
			})
		}
	})
}

// checkLocation creates the store's ID, unless it has one or the cluster depends on another.
func (s *Service) checkLocation(view *metadata.View, settings metadata.RemoteStoreSettings, newID identity.Token, done func(storeID identity.Token, err error)) {
	isInUse, storeID := len(view.ListRemoteTopics()) > 0, settings.ID
	ensureID := func(session *objectstore.Session) (err error) {
		if isInUse {
			return session.CheckStoreID()
		}
		if storeID, err = session.ReadStoreID(); errors.Is(err, objectstore.ErrNotFound) {
			storeID, err = newID, session.WriteStoreID(newID)
		}
		return err
	}
	s.pool.Run(context.Background(), objectstore.NewStore(s.config.OpenStore, settings.Location, settings.ID), ensureID, func(err error) {
		if err != nil {
			done(identity.Token{}, fmt.Errorf("%w: %w", ErrStoreUnusable, err))
			return
		}
		request := probeRequest{Location: settings.Location, StoreID: storeID, ComparesListings: isInUse && settings.Location != view.Settings.RemoteStore.Location}
		s.probeNodes(view, request, func(comparison Comparison, err error) {
			if len(comparison.Losses) > 0 {
				err = fmt.Errorf("%w: %s; copy all objects first", ErrStoreUnusable, comparison.Losses[0].Cause)
			}
			done(storeID, err)
		})
	})
}
