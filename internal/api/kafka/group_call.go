package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// unreservedGroupBytes is how much a call may receive from coordinators without a
	// reservation. Like the write buffer, it is a fixed cost per connection.
	unreservedGroupBytes = 4 << 10
	// maxGroupResponseBytes bounds what one call receives from coordinators.
	maxGroupResponseBytes = 32 << 20
	// groupResponseCopyCount counts a response as received, as converted and as encoded.
	groupResponseCopyCount = 3
	// shutdownWaitTime ends a Join or List during Shutdown, which would otherwise close its connection
	// without a response, and without withdrawing the Join.
	shutdownWaitTime = 250 * time.Millisecond
)

// Groups is the part of *coordinator.Service that the server uses. Its method is called on the loop.
type Groups interface {
	Execute(request coordinator.Request, done func(coordinator.Response, error))
}

// errMustRestart ends an attempt to serve a call that only reads. No client gets its response.
var errMustRestart = errors.New("the call must wait for response memory")

var groupErrorCodes = []errorMapping{
	{auth.ErrPermissionDenied, kerr.GroupAuthorizationFailed},
	{coordinator.ErrInvalidGroupName, kerr.InvalidGroupID},
	{coordinator.ErrInvalidSessionTimeout, kerr.InvalidSessionTimeout},
	{coordinator.ErrInconsistentProtocol, kerr.InconsistentGroupProtocol},
	{coordinator.ErrGroupNotEmpty, kerr.NonEmptyGroup},
	{coordinator.ErrLimitExceeded, kerr.GroupMaxSizeReached},
	{coordinator.ErrUnknownMember, kerr.UnknownMemberID},
	{coordinator.ErrFencedInstance, kerr.FencedInstanceID},
	{coordinator.ErrIllegalGeneration, kerr.IllegalGeneration},
	{coordinator.ErrRebalanceInProgress, kerr.RebalanceInProgress},
	{errcode.ErrInvalidArgument, kerr.InvalidRequest},
}

// reportError returns the code for err, which is NOT_COORDINATOR for every transient failure. Clients
// then look for a coordinator again, whereas COORDINATOR_NOT_AVAILABLE restarts a kafkajs consumer.
func (g *groupCall) reportError(err error, overrides ...errorMapping) int16 {
	code := translateError(err, append(overrides, groupErrorCodes...), kerr.NotCoordinator).code
	if code == kerr.NotCoordinator.Code && !errors.Is(err, errMustRestart) {
		g.hasFailed = true
	}
	return code
}

// groupCall is a call of a group or transaction API while the writer serves it.
type groupCall struct {
	*connection
	call *call
	// The responses from coordinators so far have usedBytes, and responseMemory covers allowedBytes.
	usedBytes, allowedBytes int
	responseMemory          wire.Reservation
	// unreachableErr answers the remaining requests, or a call for many groups would time out once for each.
	unreachableErr error
	// hasJoined means that a coordinator has applied the Join of the call.
	hasJoined bool
	// hasFailed means that the response has NOT_COORDINATOR for a failure.
	hasFailed bool
}

func serveGroupAPI[Request kmsg.Request](serve func(*groupCall, Request) kmsg.Response) prepareFunc {
	return serveOffloaded(func(c *connection, current *call, request Request) error {
		g := &groupCall{connection: c, call: current, allowedBytes: unreservedGroupBytes}
		defer g.responseMemory.Release()
		response := serve(g, request)
		for errors.Is(g.unreachableErr, errMustRestart) { // allowedBytes grows geometrically
			if err := g.awaitResponseMemory(); err != nil {
				return err
			}
			g.usedBytes, g.unreachableErr = 0, nil
			response = serve(g, request)
		}
		if g.hasFailed {
			c.abandonment.hasLostCoordinator = c.abandonment.hasLostCoordinator || isConsumerAPI(current.key)
			c.runOnStrand(c.abandonQueuedChanges)
		}
		response.SetVersion(request.GetVersion())
		return c.output.WriteResponse(current.header, response)
	})
}

func (g *groupCall) authorizeGroup(groupName string) error {
	permission := g.call.api.permission
	if permission == access.WriteTransactionalID {
		permission = access.ReadGroup
	}
	return g.call.checkPermission(permission, groupName, auth.ErrPermissionDenied)
}

// getShareName returns the user whose share of a shard limits the call, or "" for an admin.
func (g *groupCall) getShareName() string {
	if principal := g.login.principal; principal.Role != account.RoleAdmin {
		return principal.Name
	}
	return ""
}

// executeRequest returns the response of the group's coordinator.
func (g *groupCall) executeRequest(request coordinator.Request) (coordinator.Response, error) {
	if request.List == nil { // listGroups authorizes each group of the response
		if err := g.authorizeGroup(request.Group); err != nil {
			return coordinator.Response{}, err
		}
	}
	if g.unreachableErr != nil {
		return coordinator.Response{}, g.unreachableErr
	}
	if request.IsChange() && (request.Leave == nil || request.Sender.MemberID == "") { // a member that exits need not wait for its Leave
		if g.abandonment.hasLostCoordinator && isConsumerAPI(g.call.key) {
			g.stopReading()
			return coordinator.Response{}, errAbandoned
		}
		if g.disconnectIfSuspected() { // saves the wait for a ticket
			return coordinator.Response{}, errAbandoned
		}
		request.IsAbandoned = g.isAbandoned
	}
	g.handover.Member.RecordSender(request.Sender.MemberID)
	request.UserName = g.getShareName()
	response, err := g.receiveResponse(request)
	switch {
	case errors.Is(err, errcode.ErrNotLeader), errors.Is(err, errcode.ErrUnavailable), errors.Is(err, errcode.ErrUnknownOutcome), errors.Is(err, errMustRestart):
		g.unreachableErr = err
	case errors.Is(err, coordinator.ErrLimitExceeded): // the protocol has no field for the message
		g.server.config.Logger.Warn("refused a consumer group request", "consumer_group", request.Group, "error", err)
	}
	return response, err
}

// receiveResponse cannot know the size of a response in advance, so it repeats the request
// for a large one once it has reserved the memory.
func (g *groupCall) receiveResponse(request coordinator.Request) (coordinator.Response, error) {
	ctx, cancel := context.WithCancelCause(g.closeContext)
	defer cancel(nil)
	if request.Join != nil || request.List != nil {
		defer context.AfterFunc(g.server.acceptContext, func() {
			wakeup.Sleep(ctx, shutdownWaitTime)
			cancel(errExiting)
		})()
	}
	for {
		request.MaxResponseBytes = max(g.allowedBytes-g.usedBytes, 1)
		if g.hasJoined && request.Join != nil { // a new member would replace its own successor
			request.Join = &coordinator.Join{ProtocolType: request.Join.ProtocolType, Member: request.Join.Member}
		}
		response, err := g.server.core.executeGroupRequest(ctx, request)
		if request.Join != nil && (err == nil || errors.Is(err, coordinator.ErrPending)) {
			g.hasJoined = true
		}
		if response.SizeBytes <= request.MaxResponseBytes {
			g.usedBytes += response.SizeBytes
			return response, err
		}
		if err := g.reserveResponse(response.SizeBytes, !request.IsChange()); err != nil {
			return coordinator.Response{}, err
		}
	}
}

// reserveResponse extends the reservation by a response of sizeBytes. A call that waits for memory
// holds none, because two calls could wait for each other. If it has earlier results, it restarts without them.
func (g *groupCall) reserveResponse(sizeBytes int, canRestart bool) error {
	if g.usedBytes+sizeBytes > maxGroupResponseBytes {
		return fmt.Errorf("%w: the response exceeds %d bytes", coordinator.ErrLimitExceeded, maxGroupResponseBytes)
	}
	g.responseMemory.Release()
	g.allowedBytes = min(2*g.usedBytes+sizeBytes+unreservedGroupBytes, maxGroupResponseBytes)
	if g.usedBytes == 0 || !canRestart {
		return g.awaitResponseMemory()
	}
	reservedBytes, isGranted := g.allowedBytes*groupResponseCopyCount, false
	if g.responseMemory, isGranted = g.server.responseMemory.SelectPool(reservedBytes).TryReserve(g.closeContext, reservedBytes); !isGranted {
		return errMustRestart
	}
	return nil
}

func (g *groupCall) awaitResponseMemory() (err error) {
	reservedBytes := g.allowedBytes * groupResponseCopyCount
	g.responseMemory, err = g.server.responseMemory.SelectPool(reservedBytes).Reserve(g.closeContext, g.writer, reservedBytes)
	return err
}

// awaitRebalance repeats a Join or Sync until the other members have responded, which can
// take minutes. Meanwhile the call is a long poll, so that it delays no other connection.
func (g *groupCall) awaitRebalance(request coordinator.Request) (coordinator.Response, error) {
	for {
		canWait := g.reserveLongPoll(g.call)
		response, err := g.executeRequest(request)
		g.delayExit(heartbeatWaitTime)
		g.runOnStrand(func() { canWait = canWait && !g.mustEndLongPoll() })
		if !errors.Is(err, coordinator.ErrPending) || !canWait || g.readContext.Err() != nil {
			return response, err
		}
	}
}

func newSender(memberID string, instanceID *string, generation int32) coordinator.Sender {
	return coordinator.Sender{MemberID: memberID, InstanceID: decodeNullable(instanceID), Generation: generation}
}

// decodeNullable maps a null string to an empty one, and encodeNullable does the reverse.
func decodeNullable(text *string) string {
	if text == nil {
		return ""
	}
	return *text
}

func encodeNullable(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
