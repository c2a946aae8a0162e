package controller

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// Recover commits a disaster recovery that was planned from the view with BaseVersion.
type Recover struct {
	BaseVersion uint64           `cbor:"1,keyasint"`
	Operation   metadata.Recover `cbor:"2,keyasint"`
}

func (c *Controller) recoverGroups(request *Recover, done func(error)) {
	for _, nodeID := range request.Operation.LostNodeIDs {
		if m := c.members[nodeID]; m != nil && m.isLive && !c.view.IsNodeExcluded(nodeID) {
			done(fmt.Errorf("node ID %d has returned since the survey: %w", nodeID, metadata.ErrStale))
			return
		}
	}
	c.proposeCommand(metadata.Command{BaseVersion: request.BaseVersion, Operations: []metadata.Operation{{Recover: &request.Operation}}}, done)
}

// describeIncompleteRecovery returns one sentence of Status.Blockers, or none.
func describeIncompleteRecovery(view *metadata.View) []string {
	if view.History.IsComplete() {
		return nil
	}
	return []string{"the recovery of the controller has not finished: run `churnlog recover apply --accept-data-loss` again"}
}
