package documents

import (
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// ErrRefusedCopy marks a data directory whose node runs, or has run, on another copy of it.
var ErrRefusedCopy = errors.New("this copy of the data directory is refused")

// Lineage is what a data directory stores about its current lineage. Package lineage
// interprets all fields but ID.
type Lineage struct {
	// ID is zero in the first lineage, whose ID derives from the join token.
	ID identity.LineageID `cbor:"1,keyasint,omitempty"`
	// IsPending is set by the start that draws ID. The other fields are then inherited.
	IsPending bool `cbor:"2,keyasint,omitempty"`
	// Rank is above the view version at which the lineage ceased to be pending.
	Rank uint64 `cbor:"3,keyasint,omitempty"`
	// PeerAddress is the address that the node advertised at that time.
	PeerAddress string `cbor:"4,keyasint,omitempty"`
	// JoinChecksum identifies the join addresses of the last process that was not pending.
	JoinChecksum uint32 `cbor:"5,keyasint,omitempty"`
}

// GetLineageID returns the ID of the current lineage, which is never zero.
func (i Identity) GetLineageID() identity.LineageID {
	if i.Lineage.ID == 0 {
		return identity.DeriveFirstLineageID(i.JoinToken)
	}
	return i.Lineage.ID
}

// CheckNotRefused returns an error that wraps ErrRefusedCopy if Refusal is set.
func (i Identity) CheckNotRefused() error {
	if i.Refusal == "" {
		return nil
	}
	return fmt.Errorf("%w: %s; run `churnlog fork` to turn copies into a separate cluster, or %s", ErrRefusedCopy, i.Refusal, rejoinAdvice)
}

// StartLineage must precede the marker of a process that has no proof.
func (d *Documents) StartLineage() error {
	if d.hasCreatedIdentity {
		return nil
	}
	d.identity.Lineage.ID, d.identity.Lineage.IsPending = identity.NewLineageID(d.config.Random), true
	return d.writeIdentity(d.identity)
}
