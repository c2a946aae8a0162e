package cluster

import (
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/lineage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// newGuard returns a Guard that ends when a stops.
func newGuard(a *Agent) *lineage.Guard {
	config := a.config
	guard := lineage.NewGuard(lineage.Config{
		Loop:          config.Loop,
		Logger:        config.Logger,
		Store:         config.Store,
		Transport:     config.Transport,
		BootID:        config.BootID,
		PeerAddress:   config.Addresses.Peer,
		JoinAddresses: config.JoinAddresses,
		HasContact:    func() bool { return a.watcher.hasContact() },
		LacksSoleData: a.sole.lacksSoleData,
		Commit: func(operation metadata.CommitLineage, done func(error)) {
			a.Submit(controller.Request{CommitLineage: &operation}, func(_ *metadata.View, err error) { done(err) })
		},
		OnAddressesTrusted: func() {
			a.soft.version.Add(1) // GetAddresses depends on the guard
			config.Transport.RefreshPeers()
		},
		OnRefused: func() {
			a.stop()
			config.Host.FreezeReplicas()
		},
		OnFailure: config.OnFailure,
	})
	a.addTimer(guard)
	return guard
}
