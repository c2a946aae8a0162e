package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// checkMetadata is the promise that metadata is proportional to the current membership,
// however many changes there have been.
const checkMetadata = "metadata"

// The largest encodings, for the names and ID ranges of a run.
const (
	replicaBaseBytes      = 48
	replicaMemberBytes    = 8
	recoveryBytes         = 42
	viewBaseBytes         = 64
	viewNodeBytes         = 112
	viewLineageBytes      = 20
	viewTopicBytes        = 80
	viewGroupBytes        = 96
	viewVoterBytes        = 16
	viewRemoteStoreBytes  = 360
	viewRemoteTopicBytes  = 16
	viewDeletedNamesBytes = 8
	viewCompactionBytes   = 48
)

// checkProgressTable requires that a leader tracks exactly the other members.
func (r *replicaRecord) checkProgressTable() {
	if r.group.GetRole() != raft.RoleLeader {
		return
	}
	expected := slices.DeleteFunc(r.group.GetConfiguration().ListMembers(), func(member identity.Member) bool { return member == r.member })
	var actual []identity.Member
	for follower := range r.group.Followers() {
		actual = append(actual, follower.Member)
	}
	if !slices.Equal(expected, actual) {
		reportViolation(checkMetadata, "followers of leader %v of group %d: expected %v, actual %v", r.member, r.history.groupID, expected, actual)
	}
}

// auditMetadata checks the size of the committed view, and the state of one random process.
func (s *simulation) auditMetadata() {
	maxBytes := viewBaseBytes + viewNodeBytes*s.view.CountNodes() + viewTopicBytes*len(slices.Collect(s.view.Topics()))
	if s.view.Settings.RemoteStore.IsSet() {
		maxBytes += viewRemoteStoreBytes + viewRemoteTopicBytes*len(slices.Collect(s.view.Topics()))
	}
	for topic := range s.view.Topics() {
		if topic.Settings.Compaction != (metadata.CompactionSettings{}) {
			maxBytes += viewCompactionBytes
		}
	}
	if names := s.view.Settings.DeletedNames; names != "" { // the metadata bounds them
		maxBytes += viewDeletedNamesBytes + len(names)
	}
	if s.view.GetAccessVersion() > 0 || s.view.CountUsers() > 0 {
		maxBytes += viewUserBytes + viewACLBytes*len(s.view.GetACLs().ListRules())
	}
	for node := range s.view.Nodes() {
		maxBytes += viewLineageBytes * min(len(node.Lineages), metadata.MaxLineageCount)
	}
	for group := range s.view.Groups() {
		maxBytes += viewGroupBytes + viewVoterBytes*len(group.Voters)
		if group.AssignedNodes != nil {
			maxBytes += viewAssignmentBytes + viewAssignedNodeBytes*len(group.AssignedNodes)
		}
	}
	if actualBytes := len(s.view.Encode()); actualBytes > maxBytes {
		reportViolation(checkMetadata, "view %d: expected at most %d bytes, actual %d", s.view.Version, maxBytes, actualBytes)
	}
	if p := chooseOne(s.random, s.listProcesses()...); p != nil {
		p.checkHostMetadata()
	}
}

func (p *process) checkHostMetadata() {
	peerIDs := map[identity.NodeID]bool{}
	for _, status := range p.Host.ListStatuses() {
		committed := status.CommittedConfiguration
		maxBytes := replicaBaseBytes + replicaMemberBytes*(len(committed.Voters)+len(committed.OutgoingVoters)+len(committed.Learners)) +
			recoveryBytes*len(committed.ListMembers())
		if actualBytes := p.Host.GetMetadataBytes(status.GroupID); actualBytes > maxBytes {
			reportViolation(checkMetadata, "replica %d with %+v: expected at most %d bytes, actual %d", status.ReplicaID, committed, maxBytes, actualBytes)
		}
		peerIDs[status.Leader.NodeID] = true
		for _, member := range status.Configuration.ListMembers() {
			peerIDs[member.NodeID] = true
		}
	}
	delete(peerIDs, 0)
	delete(peerIDs, p.Agent.GetNodeID())
	if actualCount := p.Host.GetStats().PeerCount; actualCount != len(peerIDs) {
		reportViolation(checkMetadata, "%s shares groups with %d nodes but has state for %d", p.machine.hostName, len(peerIDs), actualCount)
	}
}

// findRetiredState returns an error while a process of an idle cluster holds more than the current membership needs.
func (p *process) findRetiredState() error {
	view, disk := p.machine.simulation.view, p.machine.disk
	replicaCount, peerCount := view.CountReplicas(p.Agent.GetNodeID()), view.CountNodes()-1
	agentStats, hostStats := p.Agent.GetStats(), p.Host.GetStats()
	runtimeNames, err := disk.List(vfstest.RuntimeDirectory)
	markerNames := slices.DeleteFunc(slices.Clone(runtimeNames), func(name string) bool { return strings.Contains(name, ".voters") })
	if err != nil {
		return err
	}
	for _, resource := range []struct {
		name                  string
		actualCount, maxCount int
	}{
		{"open replicas", hostStats.ReplicaCount, replicaCount},
		{"stored replicas", p.Store.GetStats().ReplicaCount, replicaCount},
		{"bytes of Raft entries", int(hostStats.LogBytes), 0},
		{"transport peers", p.Transport.CountPeers(), peerCount},
		{"connections", p.network.CountConnections(), peerCount},
		{"watchers", agentStats.WatcherCount, peerCount},
		{"presences", agentStats.PresenceCount, view.CountNodes()},
		{"leader hints", agentStats.LeaderHintCount, view.CountGroups()},
		{"transfers", p.CatchUp.GetStats().TransferCount, 0},
		{"forwarding lanes", p.Router.GetStats().LaneCount, 0},
		{"bytes of forwarded calls", p.Router.GetStats().ServedBytes, 0},
		{"markers", len(markerNames), 1},
		{"files of voter addresses, with their temporary file", len(runtimeNames) - len(markerNames), 2},
	} {
		if resource.actualCount > resource.maxCount {
			return fmt.Errorf("%s: expected at most %d, actual %d", resource.name, resource.maxCount, resource.actualCount)
		}
	}
	return p.findObsoleteFile()
}

// findObsoleteFile returns an error for the directory of a retired replica, and for a file that
// no snapshot lists. The cursor of a catch-up may outlive its transfer.
func (p *process) findObsoleteFile() error {
	view, disk := p.machine.simulation.view, p.machine.disk
	for _, status := range p.Host.ListStatuses() {
		files := status.Machine.TakeSnapshot().Files()
		names, _ := disk.List(getReplicaDirectory(status.ReplicaID)) // only a replica with files has a directory
		for _, name := range names {
			isListed := slices.ContainsFunc(files, func(file statemachine.File) bool { return file.Name == name })
			if !isListed && !strings.HasPrefix(name, cursorFileName) {
				return fmt.Errorf("replica %d has the obsolete file %s", status.ReplicaID, name)
			}
		}
	}
	directoryNames, err := disk.List(replicasDirectory)
	for _, name := range directoryNames {
		if id, err := strconv.ParseUint(name, 10, 64); err != nil || view.IsReplicaRetired(identity.ReplicaID(id)) {
			return fmt.Errorf("the directory of retired replica %s exists", name)
		}
	}
	return err
}
