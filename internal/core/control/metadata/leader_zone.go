package metadata

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/version"
)

// ValidateLeaderZone checks a new TopicSettings.LeaderZone. It must also precede a request to the controller leader, whose release may drop it.
func (v *View) ValidateLeaderZone(zone, current string) error {
	if zone == "" || zone == current {
		return nil
	}
	if err := v.ClusterVersion.CheckSupport(version.LeaderZones); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTopicSettings, err)
	}
	var zones []string
	for node := range v.Nodes() {
		if node.Zone != "" && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	if slices.Sort(zones); !slices.Contains(zones, zone) {
		return fmt.Errorf("%w: leader zone %.64q: expected the --zone of a node, one of %q", ErrInvalidTopicSettings, zone, zones)
	}
	return nil
}
