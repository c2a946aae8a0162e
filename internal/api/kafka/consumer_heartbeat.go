package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	groupFeature      = "group.version"
	groupFeatureLevel = 1
	// A join that waits for the rebalance of classic members is repeated after pendingJoinDelay, until maxPendingJoinTime.
	pendingJoinDelay   = 100 * time.Millisecond
	maxPendingJoinTime = 2 * time.Second
)

var errConsumerProtocolDisabled = errors.New("unsupported group protocol")

// consumerErrorCodes precede groupErrorCodes. franz-go answers UNSUPPORTED_VERSION by using the classic protocol.
var consumerErrorCodes = []errorMapping{
	{errConsumerProtocolDisabled, kerr.UnsupportedVersion},
	{consumergroup.ErrFencedEpoch, kerr.FencedMemberEpoch},
	{consumergroup.ErrUnreleasedInstance, kerr.UnreleasedInstanceID},
	{consumergroup.ErrUnknownAssignor, kerr.UnsupportedAssignor},
	{consumergroup.ErrInvalidPattern, kerr.InvalidRegularExpression},
	{coordinator.ErrOtherGroupType, kerr.GroupIDNotFound},
	{coordinator.ErrInvalidGroupName, kerr.InvalidRequest},
	{coordinator.ErrPending, kerr.CoordinatorLoadInProgress},
}

func announceGroupFeature(response *kmsg.ApiVersionsResponse, view *metadata.View) {
	response.SupportedFeatures = append(response.SupportedFeatures,
		kmsg.ApiVersionsResponseSupportedFeature{Name: groupFeature, MinVersion: groupFeatureLevel, MaxVersion: groupFeatureLevel})
	if view != nil && view.Supports(version.ConsumerProtocol) {
		response.FinalizedFeatures = append(response.FinalizedFeatures,
			kmsg.ApiVersionsResponseFinalizedFeature{Name: groupFeature, MinVersionLevel: groupFeatureLevel, MaxVersionLevel: groupFeatureLevel})
	}
}

// checkConsumerProtocol refuses only by a current view, because clients take that as final.
func (g *groupCall) checkConsumerProtocol() error {
	if g.server.config.Cluster.GetView().Supports(version.ConsumerProtocol) {
		return nil
	}
	switch view, isCurrent := g.server.views.syncView(g.closeContext); {
	case view.Supports(version.ConsumerProtocol):
		return nil
	case isCurrent:
		return fmt.Errorf("%w: %w", errConsumerProtocolDisabled, view.ClusterVersion.CheckSupport(version.ConsumerProtocol))
	default:
		return fmt.Errorf("the cluster version is unknown: %w", errcode.ErrUnavailable)
	}
}

func prepareConsumerHeartbeat(c *connection, received *call, message kmsg.Request) {
	clientID := string(received.clientID[:min(len(received.clientID), coordinator.MaxNameBytes)])
	serveGroupAPI(func(g *groupCall, request *kmsg.ConsumerGroupHeartbeatRequest) kmsg.Response {
		return g.answerConsumerHeartbeat(request, clientID)
	})(c, received, message)
}

func (g *groupCall) newHeartbeat(request *kmsg.ConsumerGroupHeartbeatRequest, clientID string) consumergroup.Heartbeat {
	slices.Sort(request.SubscribedTopicNames) // so that the loop of the shard's leader sorts them in linear time
	h := consumergroup.Heartbeat{
		Client: consumergroup.Client{RackID: decodeNullable(request.RackID), RebalanceTimeout: time.Duration(max(request.RebalanceTimeoutMillis, 0)) * time.Millisecond},
		Subscription: consumergroup.Subscription{
			Topics: request.SubscribedTopicNames, Pattern: decodeNullable(request.SubscribedTopicRegex), Assignor: decodeNullable(request.ServerAssignor), UserName: g.getShareName(),
		},
		HasTopics: request.SubscribedTopicNames != nil, HasPattern: request.SubscribedTopicRegex != nil, HasOwned: request.Topics != nil,
	}
	if request.MemberEpoch == consumergroup.JoinEpoch {
		h.Client.ID, h.Client.SessionTimeout = clientID, consumergroup.SessionTimeout
		h.Client.Host, _, _ = net.SplitHostPort(g.socket.RemoteAddr().String()) // empty unless the address has a port
	}
	for _, topic := range request.Topics {
		h.Owned = append(h.Owned, consumergroup.OwnedTopic{TopicID: topic.TopicID, Indexes: topic.Partitions})
	}
	return h
}

func (g *groupCall) answerConsumerHeartbeat(request *kmsg.ConsumerGroupHeartbeatRequest, clientID string) kmsg.Response {
	refused := g.call.authorize(request.Group)
	for index := 0; index < len(request.SubscribedTopicNames) && refused.code == 0 && request.MemberEpoch >= consumergroup.JoinEpoch; index++ {
		refused = g.call.authorizePermission(access.DescribeTopic, request.SubscribedTopicNames[index])
	}
	if refused.code != 0 {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: refused.code, ErrorMessage: refused.message}
	}
	sender := newSender(request.MemberID, request.InstanceID, request.MemberEpoch)
	if request.Version == 0 && sender.MemberID == "" && sender.Generation == consumergroup.JoinEpoch { // later versions choose their own
		sender.MemberID = newMemberID(cmp.Or(sender.InstanceID, clientID), time.Now())
	}
	result, err := g.executeHeartbeat(request.Group, sender, g.newHeartbeat(request, clientID))
	if err == nil && result.Heartbeat.Epoch == sender.Generation && sender.Generation > 0 && g.server.mustRedirectMembers(request.Group) && !g.mayPostponeRedirection() {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: kerr.NotCoordinator.Code} // see extendSession
	}
	if sender.Generation >= consumergroup.JoinEpoch {
		g.handover.DelayExit(time.Now().Add(heartbeatWaitTime))
	}
	if err != nil {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: g.reportError(err, consumerErrorCodes...), ErrorMessage: new(err.Error())}
	}
	response := &kmsg.ConsumerGroupHeartbeatResponse{
		MemberID: &sender.MemberID, MemberEpoch: result.Heartbeat.Epoch, HeartbeatIntervalMillis: int32(result.HeartbeatInterval.Milliseconds()),
	}
	if result.Heartbeat.HasAssignment {
		response.Assignment = &kmsg.ConsumerGroupHeartbeatResponseAssignment{}
		for topicID, indexes := range consumergroup.IterateTopics(result.Heartbeat.Assigned) {
			response.Assignment.Topics = append(response.Assignment.Topics, kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: topicID, Partitions: indexes})
		}
	}
	return response
}

func (g *groupCall) executeHeartbeat(groupName string, sender coordinator.Sender, h consumergroup.Heartbeat) (coordinator.Response, error) {
	err := g.checkConsumerProtocol()
	if err == nil && h.Subscription.Pattern != "" {
		_, err = consumergroup.CompilePattern(h.Subscription.Pattern)
	}
	if err != nil {
		return coordinator.Response{}, err
	}
	request := coordinator.NewConsumerHeartbeat(groupName, sender, h)
	for deadline := time.Now().Add(maxPendingJoinTime); ; {
		response, err := g.executeRequest(request)
		if errors.Is(err, coordinator.ErrChangeRequired) {
			request.ConsumerHeartbeat = &coordinator.ConsumerHeartbeat{Heartbeat: h, MayChange: true}
		} else if !errors.Is(err, coordinator.ErrPending) || time.Now().After(deadline) || !wakeup.Sleep(g.readContext, pendingJoinDelay) {
			return response, err
		}
	}
}
