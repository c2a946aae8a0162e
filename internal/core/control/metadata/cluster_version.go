package metadata

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// ActivateVersion raises the cluster version. A lower Version has no effect.
type ActivateVersion struct {
	Version version.Number `cbor:"1,keyasint"`
	// LastNodeID is the counter of the view whose nodes were all found to support Version.
	LastNodeID identity.NodeID `cbor:"2,keyasint"`
}

func (o *ActivateVersion) apply(t *transaction) error {
	if o.Version <= t.ClusterVersion {
		return nil
	}
	if o.LastNodeID != t.LastNodeID {
		return fmt.Errorf("activate cluster version %d: node ID %d has joined since the survey: %w", o.Version, t.LastNodeID, ErrStale)
	}
	t.ClusterVersion = o.Version
	return nil
}

// Supports reports whether the cluster has activated feature. A nil view supports nothing.
func (v *View) Supports(feature version.Feature) bool {
	return v != nil && v.ClusterVersion.Supports(feature)
}
