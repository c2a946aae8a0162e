package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// inviteMethod tells an empty node of a member. Without it, no node could join once all
// machines that the join addresses name have been rebuilt at the same time.
var inviteMethod = transport.Method[invitation, struct{}]{Name: "cluster.invite"}

type invitation struct {
	PeerAddress   string   `cbor:"1,keyasint"`
	JoinAddresses []string `cbor:"2,keyasint"`
}

// inviteEmptyNodes lets a controller voter probe its join addresses while none leads to a live member.
func (j *joiner) inviteEmptyNodes() {
	a := j.agent
	if !a.isControllerVoter() || !a.watcher.hasContact() {
		return
	}
	for node := range a.GetView().Nodes() {
		if a.IsLive(node.ID) && a.seeds.includesAddress(node.Addresses.Peer) {
			return
		}
	}
	a.seeds.probeSome(1, func(address string, response probeResponse, err error) {
		if err == nil && response.NodeID == 0 {
			request := invitation{PeerAddress: a.config.Addresses.Peer, JoinAddresses: a.config.JoinAddresses}
			inviteMethod.CallAddress(a.config.Transport, address, request, probeTimeout, func(struct{}, error) {})
		}
	})
}

// handleInvitation requires a common join address, because a cluster may list an address that it has given up.
func (j *joiner) handleInvitation(_ identity.NodeID, request invitation, respond func(struct{}, error)) {
	a := j.agent
	isCommon := func(address string) bool { return slices.Contains(request.JoinAddresses, address) }
	if a.GetNodeID() == 0 && slices.ContainsFunc(a.config.JoinAddresses, isCommon) {
		probeMethod.CallAddress(a.config.Transport, request.PeerAddress, softUpdate{}, probeTimeout, func(response probeResponse, err error) {
			j.handleProbeResponse(request.PeerAddress, response, err)
		})
	}
	respond(struct{}{}, nil)
}
