package kafka

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const (
	// minMemberIDRequiredVersion is the first version of JoinGroup whose clients can learn
	// their ID before they join, so that a retry adds no second member (KIP-394).
	minMemberIDRequiredVersion = 4
	// heartbeatWaitTime is how long an exiting node waits for a member's next heartbeat, to
	// redirect it. By default, all clients send one every 3 s.
	heartbeatWaitTime = 3500 * time.Millisecond
)

func prepareJoinGroup(c *connection, received *call, message kmsg.Request) {
	request := message.(*kmsg.JoinGroupRequest)
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String()) // empty unless the address has a port
	settings := coordinator.MemberSettings{
		ClientID:         string(received.clientID[:min(len(received.clientID), coordinator.MaxNameBytes)]),
		ClientHost:       host,
		SessionTimeout:   time.Duration(request.SessionTimeoutMillis) * time.Millisecond,
		RebalanceTimeout: time.Duration(request.RebalanceTimeoutMillis) * time.Millisecond,
	}
	if settings.RebalanceTimeout <= 0 { // as in version 0
		settings.RebalanceTimeout = settings.SessionTimeout
	}
	for _, protocol := range request.Protocols {
		settings.Protocols = append(settings.Protocols, coordinator.Protocol{Name: protocol.Name, Metadata: bytes.Clone(protocol.Metadata)})
	}
	request.Protocols = nil // they would keep the receive buffer in memory
	serveGroupAPI(func(g *groupCall, request *kmsg.JoinGroupRequest) kmsg.Response {
		return g.joinGroup(request, &coordinator.Join{ProtocolType: request.ProtocolType, Member: settings})
	})(c, received, request)
}

func (g *groupCall) joinGroup(request *kmsg.JoinGroupRequest, join *coordinator.Join) kmsg.Response {
	response := &kmsg.JoinGroupResponse{Generation: coordinator.NoGeneration, MemberID: request.MemberID}
	if response.ErrorCode = g.call.authorize(request.Group).code; response.ErrorCode != 0 {
		return response
	}
	sender := newSender(request.MemberID, request.InstanceID, coordinator.NoGeneration)
	switch isDynamic := sender.InstanceID == ""; {
	case sender.MemberID != "":
		join.IsNew = isDynamic && request.Version >= minMemberIDRequiredVersion && isMemberIDFresh(sender.MemberID, time.Now())
	case isDynamic && request.Version >= minMemberIDRequiredVersion:
		response.ErrorCode, response.MemberID = kerr.MemberIDRequired.Code, newMemberID(join.Member.ClientID, time.Now())
		return response
	default:
		join.IsNew, sender.MemberID = true, newMemberID(cmp.Or(sender.InstanceID, join.Member.ClientID), time.Now())
	}

	result, err := g.awaitRebalance(coordinator.Request{Group: request.Group, Sender: sender, Join: join})
	if response.ErrorCode = g.reportError(err); err != nil {
		mayHaveJoined := g.hasJoined || errors.Is(err, errcode.ErrUnknownOutcome) || errors.Is(err, errExiting)
		if request.MemberID == "" && sender.InstanceID == "" && mayHaveJoined {
			g.withdrawJoin(coordinator.Request{Group: request.Group, Sender: sender, Leave: &coordinator.Leave{}})
		}
		return response
	}
	response.MemberID, response.Generation, response.LeaderID = sender.MemberID, result.Group.Generation, result.Group.LeaderID
	response.ProtocolType, response.Protocol = &result.Group.ProtocolType, &result.Group.Protocol
	for _, member := range result.Members {
		response.Members = append(response.Members, kmsg.JoinGroupResponseMember{
			MemberID: member.ID, InstanceID: encodeNullable(member.InstanceID), ProtocolMetadata: member.Metadata,
		})
	}
	return response
}

// withdrawJoin removes a member whose ID no client knows. It does not wait for an unreachable coordinator again.
func (g *groupCall) withdrawJoin(leave coordinator.Request) {
	if g.unreachableErr == nil {
		_, _ = g.executeRequest(leave) // after a failure, the member's session times out
		return
	}
	g.server.core.startGroupRequest(leave)
}

func prepareSyncGroup(c *connection, received *call, message kmsg.Request) {
	assignments := message.(*kmsg.SyncGroupRequest).GroupAssignment
	for index := range assignments {
		assignments[index].MemberAssignment = bytes.Clone(assignments[index].MemberAssignment)
	}
	serveGroupAPI((*groupCall).syncGroup)(c, received, message)
}

func (g *groupCall) syncGroup(request *kmsg.SyncGroupRequest) kmsg.Response {
	sync := &coordinator.Sync{ProtocolType: decodeNullable(request.ProtocolType), Protocol: decodeNullable(request.Protocol)}
	for _, assignment := range request.GroupAssignment {
		sync.Assignments = append(sync.Assignments, coordinator.Assignment{MemberID: assignment.MemberID, Data: assignment.MemberAssignment})
	}
	result, err := g.awaitRebalance(coordinator.Request{
		Group: request.Group, Sender: newSender(request.MemberID, request.InstanceID, request.Generation), Sync: sync,
	})
	return &kmsg.SyncGroupResponse{
		ErrorCode:        g.reportError(err),
		ProtocolType:     encodeNullable(result.Group.ProtocolType),
		Protocol:         encodeNullable(result.Group.Protocol),
		MemberAssignment: result.Assignment,
	}
}

// extendSession is where a departing node sends a member elsewhere. Every client survives
// NOT_COORDINATOR for a heartbeat, but some fail a commit on it, or restart if the connection closes.
func (g *groupCall) extendSession(request *kmsg.HeartbeatRequest) kmsg.Response {
	_, err := g.executeRequest(coordinator.Request{
		Group: request.Group, Sender: newSender(request.MemberID, request.InstanceID, request.Generation), Heartbeat: &coordinator.Heartbeat{},
	})
	if err == nil && g.server.mustRedirectMembers(request.Group) && !g.mayPostponeRedirection() {
		return &kmsg.HeartbeatResponse{ErrorCode: kerr.NotCoordinator.Code}
	}
	g.delayExit(heartbeatWaitTime)
	return &kmsg.HeartbeatResponse{ErrorCode: g.reportError(err)}
}

// mayPostponeRedirection reports whether the Java client is committing, and this node is not yet about
// to exit. That client disconnects after NOT_COORDINATOR, which fails its asynchronous commits.
func (g *groupCall) mayPostponeRedirection() bool {
	return g.handover.GetProfile().FailsCommitsAfterRedirection && g.handover.Member.IsCommitting(time.Now()) && !g.server.isAboutToExit()
}

func (g *groupCall) leaveGroup(request *kmsg.LeaveGroupRequest) kmsg.Response {
	response := &kmsg.LeaveGroupResponse{ErrorCode: g.call.authorize(request.Group).code}
	if response.ErrorCode != 0 {
		return response
	}
	if request.Version < wire.MinBatchLeaveVersion {
		response.ErrorCode = g.removeMember(request.Group, request.MemberID, nil)
	}
	for _, member := range request.Members {
		code := g.removeMember(request.Group, member.MemberID, member.InstanceID)
		if code == kerr.NotCoordinator.Code || code == kerr.InvalidGroupID.Code {
			return &kmsg.LeaveGroupResponse{ErrorCode: code}
		}
		response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{MemberID: member.MemberID, InstanceID: member.InstanceID, ErrorCode: code})
	}
	return response
}

func (g *groupCall) removeMember(groupName, memberID string, instanceID *string) (errorCode int16) {
	_, err := g.executeRequest(coordinator.Request{
		Group: groupName, Sender: newSender(memberID, instanceID, coordinator.NoGeneration), Leave: &coordinator.Leave{},
	})
	return g.reportError(err)
}
