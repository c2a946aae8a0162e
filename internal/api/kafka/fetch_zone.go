package kafka

import (
	"slices"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
)

// This file serves a consumer that names its rack (KIP-392). A leader in another zone sends it to a follower, and
// a node in its zone serves every partition of which it has a replica.

// ZoneReads is the part of *zoneread.Service that the server uses. Its methods are called on the core loop.
type ZoneReads interface {
	Read(reads []zoneread.Read, done func())
	ChooseFollowers(redirections []zoneread.Redirection, rack string, needsNewTerm bool)
}

// HandleReaderArrival shortens the polls that lack a partition for which its leader has sent a client here. It is called on the core loop.
func (s *Server) HandleReaderArrival(groupID identity.GroupID) {
	s.HandleLeaderChange(groupID, s.config.Cluster.GetNodeID())
}

// zoneFetch is the part of a fetch with a rack.
type zoneFetch struct {
	*fetch
	// isLocal means that this node is in the rack.
	hasZone, isLocal bool
	// laggingIndexes are the targets whose replica here cannot serve them, so that they need the leader's batches.
	laggingIndexes []int
}

// zoneCall is a call of ZoneReads.Read. reads is parallel to indexes.
type zoneCall struct {
	indexes []int
	reads   []zoneread.Read
	isDone  atomic.Bool
}

// newZoneFetch returns nil for a request without a rack.
func newZoneFetch(f *fetch) *zoneFetch {
	if f.request.Rack == "" {
		return nil
	}
	cluster := f.connection.server.config.Cluster
	node, _ := cluster.GetView().GetNode(cluster.GetNodeID())
	return &zoneFetch{fetch: f, hasZone: node.Zone != "", isLocal: zoneread.IsInZone(f.request.Rack, node.Zone)}
}

// redirectToFollowers precedes the confirmation, so that the client moves without a wait.
func (z *zoneFetch) redirectToFollowers() error {
	c := z.connection
	cluster, profile := c.server.config.Cluster, c.handover.GetProfile()
	if z.isLocal || !z.hasZone || !clientprofile.MayReadFromFollowers(z.request.Version) {
		return nil
	}
	var indexes []int
	var redirections []zoneread.Redirection
	for index := range z.targets {
		t := &z.targets[index]
		if t.errorCode == 0 && !z.isCheaperAtLeader(index) && c.zoneRedirections.IsDue(t.groupID, z.startTime) && cluster.GetLeader(t.groupID).NodeID == cluster.GetNodeID() {
			indexes, redirections = append(indexes, index), append(redirections, zoneread.Redirection{GroupID: t.groupID})
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	rack := z.request.Rack
	err := awaitCore(c.closeContext, c.writer, func(done func()) {
		c.server.config.ZoneReads.ChooseFollowers(redirections, rack, !profile.LeavesFailedFollower)
		done()
	})
	if err != nil {
		return err
	}
	view := cluster.GetView()
	for position, chosen := range redirections {
		c.zoneRedirections.RecordAttempt(chosen.GroupID, handover.ZoneTarget{NodeID: chosen.NodeID, Epoch: chosen.Term.GetLeaderEpoch()}, z.startTime)
		if node, exists := view.GetNode(chosen.NodeID); exists {
			z.redirectTarget(indexes[position], node)
		}
	}
	return nil
}

// isCheaperAtLeader holds for a partition of a large session that has had no record. It can be idle here, whereas a follower confirms it for each request.
func (z *zoneFetch) isCheaperAtLeader(index int) bool {
	return z.session != nil && z.session.CountPartitions() >= fetchsession.MinIdleCount && !z.session.ListActive()[index].State.hasReturnedRecords
}

func (z *zoneFetch) redirectTarget(index int, node metadata.Node) {
	z.targets[index].errorCode, z.sources[index].preferredReplica = kerr.NotLeaderForPartition.Code, int32(node.BrokerID)
}

// confirmAllPartitions extends that of fetch to the partitions that this node follows. It leaves in
// unconfirmedIndexes only those to which the policy of a client without a rack applies.
func (z *zoneFetch) confirmAllPartitions() error {
	cluster := z.connection.server.config.Cluster
	nodeID, view := cluster.GetNodeID(), cluster.GetView()
	isServing := z.isLocal && !isDeparting(cluster, nodeID)
	z.laggingIndexes = nil
	isServed := func(index int) bool {
		group, _ := view.GetGroup(z.targets[index].groupID)
		_, isMember := group.FindMember(nodeID)
		return isServing && isMember
	}
	followed, deposed := &zoneCall{}, &zoneCall{}
	for index := range z.targets {
		if t := &z.targets[index]; isServing && t.errorCode == 0 && cluster.GetLeader(t.groupID).NodeID != nodeID && isServed(index) {
			followed.indexes, t.errorCode = append(followed.indexes, index), kerr.NotLeaderForPartition.Code
		}
	}
	z.startCall(followed) // it overlaps with the confirmation of the partitions that this node leads
	if err := z.fetch.confirmAllPartitions(); err != nil {
		return err
	}
	z.unconfirmedIndexes = slices.DeleteFunc(z.unconfirmedIndexes, func(index int) bool {
		if isServed(index) {
			deposed.indexes = append(deposed.indexes, index)
			return true
		}
		return z.returnToLeader(index)
	})
	z.startCall(deposed)
	if err := z.finishCall(followed); err != nil {
		return err
	}
	return z.finishCall(deposed)
}

// returnToLeader redirects a client that knows the leader, and so was sent here by it. A refusal would not move franz-go.
func (z *zoneFetch) returnToLeader(index int) (isRedirected bool) {
	cluster := z.connection.server.config.Cluster
	leader := cluster.GetLeader(z.targets[index].groupID)
	node, exists := cluster.GetView().GetNode(leader.NodeID)
	if !exists || node.ID == cluster.GetNodeID() || z.sources[index].clientEpoch != getLeaderEpoch(leader) || !clientprofile.MayReadFromFollowers(z.request.Version) {
		return false
	}
	z.redirectTarget(index, node)
	return true
}

func (z *zoneFetch) startCall(call *zoneCall) {
	if len(call.indexes) == 0 {
		return
	}
	call.reads = make([]zoneread.Read, len(call.indexes))
	for position, index := range call.indexes {
		call.reads[position].Query = forward.Query{GroupID: z.targets[index].groupID, Offset: z.partitions[index].offset, IsCommittedOnly: z.isCommittedOnly()}
	}
	service, writer := z.connection.server.config.ZoneReads, z.connection.writer
	writer.RunOnMain(func() {
		service.Read(call.reads, func() {
			call.isDone.Store(true)
			writer.Wake()
		})
	})
}

func (z *zoneFetch) finishCall(call *zoneCall) error {
	for c := z.connection; len(call.indexes) > 0 && !call.isDone.Load(); c.writer.Suspend() {
		if err := c.closeContext.Err(); err != nil {
			return err
		}
	}
	for position, index := range call.indexes {
		t, source, read := &z.targets[index], &z.sources[index], &call.reads[position]
		*source = readSource{clientEpoch: source.clientEpoch, leader: read.Leader, isInZone: true}
		switch {
		case read.Err != nil:
			z.returnToLeader(index)
		case read.Reader == nil:
			z.laggingIndexes = append(z.laggingIndexes, index)
		default:
			source.reader, source.followed = read.Reader, read
			t.errorCode = source.checkEpoch(t)
		}
	}
	return nil
}

// listWatchedReads adds the partitions that this node follows to those that it leads.
func (z *zoneFetch) listWatchedReads() []replica.Read {
	reads := slices.Clip(z.reads)
	for index := range z.sources {
		if followed := z.sources[index].followed; followed != nil {
			reads = append(reads, followed.Local)
		}
	}
	return reads
}

// countBytes counts the records of the response, and those that have crossed a zone, also on their way to this node.
func (z *zoneFetch) countBytes() {
	if !z.hasZone || z.recordBytes == 0 {
		return
	}
	s, crossZoneBytes := z.connection.server, 0
	for index := range z.partitions {
		source, sizeBytes := &z.sources[index], len(z.partitions[index].batches)
		if !z.isLocal {
			crossZoneBytes += sizeBytes
		} else if sizeBytes > 0 && source.reader == nil {
			if leader, _ := s.config.Cluster.GetView().GetNode(source.leader.NodeID); !zoneread.IsInZone(z.request.Rack, leader.Zone) {
				crossZoneBytes += sizeBytes
			}
		}
	}
	s.counters.rackFetchedBytes.Add(uint64(z.recordBytes))
	s.counters.crossZoneFetchedBytes.Add(uint64(crossZoneBytes))
}
