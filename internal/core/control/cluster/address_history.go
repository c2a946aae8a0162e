package cluster

import (
	"maps"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// maxVacatedAddressCount bounds storage.Identity.VacatedAddresses. The oldest is dropped first.
const maxVacatedAddressCount = 64

// recordAddresses stores which addresses the viewSurvey of a later process must wait for,
// and which it can omit. It precedes the save of view.
func (r *reconciler) recordAddresses(view *metadata.View) {
	a := r.agent
	if r.durableView != nil {
		a.recordVacatedAddresses(r.durableView, view)
	}
	if original := a.viewStorage.originalView; original != nil {
		a.recordVacatedAddresses(original, view) // repeated, because a join address may resolve after the first save
		if !view.IsForking() {
			a.viewStorage.originalView = nil
		}
	}
	addresses := storage.VoterAddresses{}
	group, _ := view.GetGroup(identity.ControllerGroupID)
	for member := range group.Members() {
		node, _ := view.GetNode(member.NodeID)
		addresses[node.ID] = node.Addresses.Peer
	}
	// Without contact, view may precede the stored addresses.
	if a.watcher.hasContact() && !maps.Equal(addresses, r.voterAddresses) {
		r.voterAddresses = addresses
		a.config.Store.SaveVoterAddresses(addresses)
	}
}

func (a *Agent) recordVacatedAddresses(previous, view *metadata.View) {
	for node := range previous.Nodes() {
		address := node.Addresses.Peer
		if current, _ := view.GetNode(node.ID); current.Addresses.Peer == address || !a.seeds.includesAddress(address) {
			continue
		}
		a.config.Store.UpdateIdentity(func(stored *storage.Identity) {
			kept := slices.DeleteFunc(listVacatedAddresses(*stored), func(other string) bool { return other == address })
			stored.VacatedAddresses = strings.Join(append(kept[max(0, len(kept)+1-maxVacatedAddressCount):], address), ",")
		}, func() {})
	}
}

func listVacatedAddresses(stored storage.Identity) []string {
	return strings.FieldsFunc(stored.VacatedAddresses, func(character rune) bool { return character == ',' })
}
