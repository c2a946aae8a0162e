package kafka

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// This file reports the requests of a connection to its handover.State.

// prepareAPIVersions identifies the client.
func prepareAPIVersions(c *connection, received *call, decoded kmsg.Request) {
	request := decoded.(*kmsg.ApiVersionsRequest)
	c.handover.RecordSoftware(clientprofile.Software{
		Name: request.ClientSoftwareName, Version: request.ClientSoftwareVersion, ClientID: string(received.clientID),
	})
	serveOnLoop((*connection).serveAPIVersions)(c, received, request)
}

// recordRequest ends a long poll that must not delay the request.
func (c *connection) recordRequest(key kmsg.Key) {
	if c.handover.Poller.RecordRequest(key) {
		c.writer.Wake()
	}
}

func (c *connection) recordProduce(p *produce) {
	isIdempotent := slices.ContainsFunc(p.batches, func(batch producedBatch) bool { return batch.baseSequence.isIdempotent })
	request := clientprofile.Produce{Version: p.response.Version, Acks: p.acks, IsIdempotent: isIdempotent}
	getsHints := request.HasHints() && (isIdempotent || !c.handover.GetProfile().FollowsHintOnSuccess)
	for index := 0; index < len(p.batches) && !getsHints; index++ {
		if batch := &p.batches[index]; batch.result.ErrorCode == 0 {
			c.server.leaderChanges.hintlessClients.RecordRequest(batch.proposal.GroupID, p.startedAt)
		}
	}
	c.handover.RecordProduce(handover.Produce{
		Produce:    request,
		BatchCount: len(p.batches), StartTime: p.startedAt, HasDigests: c.server.config.Cluster.GetView().ClusterVersion >= version.V3,
	})
}

func (f *fetch) recordHintlessClient() {
	for index := 0; index < len(f.targets) && !clientprofile.HasFetchHints(f.request.Version); index++ {
		if t := &f.targets[index]; t.errorCode == 0 {
			f.connection.server.leaderChanges.hintlessClients.RecordRequest(t.groupID, f.startTime)
		}
	}
}

// HasHintlessClients reports whether a change of the group's leader would delay a client for longer than stalls do.
func (s *Server) HasHintlessClients(groupID identity.GroupID) bool {
	return s.leaderChanges.hintlessClients.UsesPartition(groupID, time.Now())
}

// tryForwardOnce decides whether to forward a request of a connection that otherwise gets hints. It follows findPrevious.
// A node that stalls has given up its leaders for that reason, and would keep delaying a slow producer until its next metadata refresh.
func (p *produce) tryForwardOnce() bool {
	c, cluster := p.connection, p.connection.server.config.Cluster
	if !c.handover.PrefersForwarding() || c.server.core.replicas.IsStalling() || c.server.departure.redirection.Load().IsDue(p.startedAt) {
		return false
	}
	for index := range p.batches {
		batch := &p.batches[index]
		if batch.result.ErrorCode != 0 || !batch.baseSequence.isIdempotent || batch.proposal.Previous != nil || !hasRemoteLeader(cluster, batch.proposal.GroupID) {
			return false
		}
	}
	for index := range p.batches {
		p.batches[index].isForwardedOnce = true
	}
	return true
}

// mayHintOnSuccess reports whether the response for a forwarded batch should send the client to the leader. Without
// idempotence, its next batch there could overtake one that is still on its way to this node.
func (c *connection) mayHintOnSuccess(batch *producedBatch) bool {
	leaderID := batch.proposal.Leader.NodeID
	return c.handover.GetProfile().FollowsHintOnSuccess && batch.result.ErrorCode == 0 && batch.baseSequence.isIdempotent &&
		leaderID != 0 && leaderID != c.server.config.Cluster.GetNodeID()
}

// delayExit makes MigrateClients wait for duration, within its limits, unless the connection closes.
func (c *connection) delayExit(duration time.Duration) {
	c.handover.DelayExit(time.Now().Add(duration))
}
