package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// warningUsage is the fraction of a shard or of a share from which status warns.
const warningUsage = 0.8

// guaranteedShardBytes is divided equally between the cluster's users. No user can take another's part.
const guaranteedShardBytes = 2 << 20

// userUsage has the total size of the groups of each owner, other than the empty name.
type userUsage map[string]int

func (u userUsage) addBytes(userName string, addedBytes int) {
	if u[userName] += addedBytes; u[userName] == 0 || userName == "" {
		delete(u, userName)
	}
}

// getUserMemberBytes returns what joins and assignments have added to g if a user owns it, or 0.
func (g *group) getUserMemberBytes() int {
	if g.OwnerName == "" {
		return 0
	}
	return len(g.ProtocolType) + g.memberBytes + g.Consumers.GetSizeBytes()
}

// getReservedBytes returns the part of maxShardBytes that r must leave free.
func (m *Machine) getReservedBytes(r *Request) int {
	switch _, exists := m.getGroup(r.Group); {
	case exists && r.CommitOffsets == nil:
		return 0
	case r.UserCount > 0: // members within the reserve must not displace a guaranteed part
		return m.getFreeReserveBytes()
	default:
		return rebalanceReserveBytes
	}
}

// getFreeReserveBytes returns what the members of users' groups leave of rebalanceReserveBytes.
func (m *Machine) getFreeReserveBytes() int {
	return max(rebalanceReserveBytes-m.userMemberBytes, 0)
}

// getShareBytes returns how much of a shard one user may own: half of what the others leave.
// So several users that exhaust their shares still leave room for a further one.
func getShareBytes(shardBytes, ownedBytes int) int {
	return (shardCapacityBytes - (shardBytes - ownedBytes)) / 2
}

// limitToShare lets change enlarge a group only if all of it fits into the share of
// r.UserName, who then owns it. A user therefore cannot fill a shard through the groups of others.
func (m *Machine) limitToShare(r *Request, change groupChange) groupChange {
	return func(g *group, freeBytes int) error {
		previousBytes, allowedBytes := g.getSizeBytes(), freeBytes
		if r.UserName != "" {
			allowedBytes = min(freeBytes, m.getFreeShareBytes(r))
		}
		err := change(g, max(allowedBytes-len(r.UserName)+len(g.OwnerName), 0))
		if errors.Is(err, ErrLimitExceeded) && allowedBytes < freeBytes {
			return fmt.Errorf("%w: user %q has %d bytes left of its share of the shard", err, r.UserName, max(allowedBytes, 0))
		}
		if g.getSizeBytes() > previousBytes {
			g.OwnerName = r.UserName
		}
		return err
	}
}

// getFreeShareBytes returns what remains of the share of r.UserName once it owns r.Group.
func (m *Machine) getFreeShareBytes(r *Request) int {
	g, exists := m.getGroup(r.Group)
	shardBytes, ownedBytes, reserveBytes := m.sizeBytes, m.userUsage[r.UserName], 0
	if g.OwnerName != r.UserName {
		ownedBytes += g.getSizeBytes()
	}
	if !exists {
		shardBytes += g.getSizeBytes()
	} else if r.CommitOffsets == nil {
		reserveBytes = rebalanceReserveBytes
	}
	freeBytes := getShareBytes(shardBytes, ownedBytes) + reserveBytes - ownedBytes
	if r.UserCount <= 0 {
		return freeBytes
	}
	guaranteedBytes, unclaimedBytes := guaranteedShardBytes/r.UserCount, guaranteedShardBytes
	for _, userBytes := range m.userUsage { // a sum does not depend on the order
		unclaimedBytes -= min(userBytes, guaranteedBytes)
	}
	commonBytes := shardCapacityBytes - rebalanceReserveBytes + reserveBytes - max(unclaimedBytes, 0) - shardBytes
	// Admins, and users before cluster version 3, can fill the shard beyond the common limit. Members keep their reserve.
	commonBytes = max(commonBytes, min(reserveBytes, m.getFreeReserveBytes()))
	return max(min(freeBytes, commonBytes), guaranteedBytes-ownedBytes)
}

// getUsageRatio returns the size as a fraction of the lowest one at which the shard may refuse new groups and offsets.
// For users that is the case in which nobody has claimed a guaranteed part.
func (m *Machine) getUsageRatio() float64 {
	limitBytes := shardCapacityBytes
	if len(m.userUsage) > 0 || m.hasUserWithShare() {
		limitBytes -= rebalanceReserveBytes + guaranteedShardBytes
	}
	return float64(m.sizeBytes) / float64(limitBytes)
}

// hasUserWithShare reports whether the cluster has a user other than an admin.
func (m *Machine) hasUserWithShare() bool {
	if view := m.expiryPlanner.getView(); view != nil {
		for user := range view.Users() {
			if user.Role != account.RoleAdmin {
				return true
			}
		}
	}
	return false
}

var _ statemachine.Warner = (*Machine)(nil)

// DescribeWarning returns a sentence for the cluster status, or "" while no limit is near.
// It omits what differs between shards, so that the status can merge their warnings.
func (m *Machine) DescribeWarning() string {
	const remedy = "new consumer groups and offsets are refused at the limit, so delete unused groups"
	var conditions []string
	if m.getUsageRatio() > warningUsage {
		conditions = append(conditions, "a consumer group shard is full or nearly full")
	}
	for _, userName := range slices.Sorted(maps.Keys(m.userUsage)) {
		if ownedBytes := m.userUsage[userName]; float64(ownedBytes) > warningUsage*float64(getShareBytes(m.sizeBytes, ownedBytes)) {
			conditions = append(conditions, fmt.Sprintf("the share of user %q in a consumer group shard is full or nearly full", userName))
			break
		}
	}
	if len(conditions) == 0 {
		return ""
	}
	return strings.Join(conditions, ", and ") + ": " + remedy
}
