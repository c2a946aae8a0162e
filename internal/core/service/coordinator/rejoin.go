package coordinator

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/version"
)

// This file has what the leader of a shard decides before it proposes a Join.

// maxDepartureCount bounds Machine.departures, at 8 bytes each.
const maxDepartureCount = 1 << 16

// listNewMembers returns the dynamic members that wait for their first assignment.
func (g *group) listNewMembers() (memberIDs []string) {
	for index := range g.Members {
		if m := &g.Members[index]; m.HasJoined && m.InstanceID == "" && len(m.Assignment) == 0 {
			memberIDs = append(memberIDs, m.ID)
		}
	}
	return memberIDs
}

// takeOrphan returns the member that request replaces, or nil. An older client learns its member
// ID only from a successful Join, so it joins as a second member if its node has crashed meanwhile.
func (l *shardLeader) takeOrphan(g *group, request *Request) (memberIDs []string) {
	monitor, joined := l.monitors[g.Name], &request.Join.Member
	if monitor == nil || !request.Join.IsNew || request.Sender.InstanceID != "" || g.findMember(request.Sender.MemberID) != nil {
		return nil
	}
	for index, orphanID := range monitor.orphanIDs {
		m := g.findMember(orphanID)
		if m != nil && m.Settings.ClientID == joined.ClientID && m.Settings.ClientHost == joined.ClientHost && m.hasProtocols(joined.Protocols) {
			monitor.orphanIDs = slices.Delete(monitor.orphanIDs, index, index+1)
			return []string{orphanID}
		}
	}
	return nil
}

// recordDeparture keeps a member whose ID is recent enough for Join.IsNew from returning under it. A
// cooperative consumer would not notice its eviction, and would keep its position through an offset reset.
// It returns the command.DepartureCount for request.
func (l *shardLeader) recordDeparture(request *Request) (departureCount int) {
	if g, _ := l.machine.getGroup(request.Group); g.findMember(request.Sender.MemberID) == nil && g.Consumers.FindMember(request.Sender.MemberID) == nil {
		return 0
	}
	l.refuseRejoins([]uint64{request.hashMemberID()})
	if !l.service.config.Agent.GetView().Supports(version.DepartureCounts) {
		return 0
	}
	return min(l.departureCount, maxDepartureCount)
}

// refuseRejoins adds hashes to l.departedIDs for MinSessionTimeout.
func (l *shardLeader) refuseRejoins(hashes []uint64) {
	if len(hashes) == 0 {
		return
	}
	l.departureCount += len(hashes)
	for _, hash := range hashes {
		l.departedIDs[hash] = true
	}
	l.service.config.Loop.PostAfter(MinSessionTimeout, func() {
		l.departureCount -= len(hashes)
		for _, hash := range hashes {
			delete(l.departedIDs, hash)
		}
	})
}

// hashMemberID is part of the stored format. A collision only makes a client request another ID.
func (r *Request) hashMemberID() uint64 {
	return xxhash.Sum64String(r.Group + "\x00" + r.Sender.MemberID)
}

// needsRebalance reports whether partitions would have no consumer if join kept the generation.
func (g *group) needsRebalance(sender Sender, join *Join) bool {
	if g.State != StateStable || g.ProtocolType != ConsumerProtocolType {
		return false
	}
	if m, err := g.identifyMember(sender); err == nil {
		// The member has rejected the assignment of its predecessor, and would do so again.
		return hasUnsubscribedTopic(m.getMetadata(g.Protocol), m.Assignment)
	}
	// A cooperative rebalance relies on a member that gives up partitions to start the second round.
	predecessor := g.findInstance(sender.InstanceID)
	return join.IsNew && predecessor != nil && hasRevokedPartition(predecessor.getMetadata(g.Protocol), predecessor.Assignment)
}

// hasUnsubscribedTopic reports whether assignment has a partition of a topic that subscription lacks.
func hasUnsubscribedTopic(subscription, assignment []byte) bool {
	var reader protocolReader
	assignedTopics := map[string]struct{}{}
	reader.visitTopics(assignment, func(topic []byte) {
		partitionCount := 0
		if reader.visitPartitions(func(int32) { partitionCount++ }); partitionCount > 0 {
			assignedTopics[string(topic)] = struct{}{}
		}
	})
	isValid := reader.isValid() && reader.visitTopics(subscription, func(topic []byte) { delete(assignedTopics, string(topic)) })
	return isValid && len(assignedTopics) > 0
}

// hasRevokedPartition reports whether subscription lists an owned partition that assignment lacks.
func hasRevokedPartition(subscription, assignment []byte) bool {
	var reader protocolReader
	if !reader.visitTopics(subscription, func([]byte) {}) || reader.version < minOwnedPartitionsVersion {
		return false
	}
	reader.NullableBytes() // user data
	owned := map[uint64]struct{}{}
	if !reader.visitTopicArray(reader.newHashVisitor(func(hash uint64) { owned[hash] = struct{}{} })) {
		return false
	}
	reader.visitTopics(assignment, reader.newHashVisitor(func(hash uint64) { delete(owned, hash) }))
	return len(owned) > 0
}
