package kafka

import (
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// maxClientMetadataAge is the longest default refresh interval of a client, which is sarama's.
const maxClientMetadataAge = 10 * time.Minute

// listGroups returns all groups or none. A client asks every broker of one Metadata response
// and combines the answers, so dividing the groups by coordinator would lose those that move
// between two answers. Some clients do not remove duplicates, so normally only one node lists.
func (g *groupCall) listGroups(request *kmsg.ListGroupsRequest) kmsg.Response {
	view, isCurrent := g.server.views.syncView(g.closeContext)
	response, shardIDs := &kmsg.ListGroupsResponse{}, coordinator.ListShards(view)
	if isCurrent && g.server.isListGroupsDelegated(view) {
		return response
	}
	if !isCurrent && shardIDs == nil {
		return &kmsg.ListGroupsResponse{ErrorCode: kerr.CoordinatorNotAvailable.Code}
	}
	isStateSelected, isTypeSelected := newNameFilter(request.StatesFilter), newNameFilter(request.TypesFilter)
	for _, shardID := range shardIDs {
		result, err := g.executeRequest(coordinator.Request{List: &coordinator.List{ShardID: shardID}})
		if err != nil {
			return &kmsg.ListGroupsResponse{ErrorCode: kerr.CoordinatorNotAvailable.Code}
		}
		for _, group := range result.Groups {
			if state := group.State.String(); isStateSelected(state) && isTypeSelected(group.GetType()) && g.call.mayList(access.DescribeGroup, group.Name) {
				response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{
					Group: group.Name, ProtocolType: group.ProtocolType, GroupState: state, GroupType: group.GetType(),
				})
			}
		}
	}
	return response
}

// newNameFilter ignores letter case. Without names it selects all.
func newNameFilter(names []string) func(string) bool {
	isSelected := map[string]bool{}
	for _, name := range names {
		isSelected[strings.ToLower(name)] = true
	}
	return func(name string) bool { return len(isSelected) == 0 || isSelected[strings.ToLower(name)] }
}

// isListGroupsDelegated reports whether an older node lists the groups, and no recent Metadata has omitted it.
func (s *Server) isListGroupsDelegated(view *metadata.View) bool {
	s.recordOmissions(view)
	listerID := selectLister(view)
	return listerID != 0 && listerID < s.config.Cluster.GetNodeID() && !s.omittedNodes.contains(listerID) && !s.mayHaveMissedOmission(view)
}

// mayHaveMissedOmission reports whether a client can know this node's address from Metadata that precedes
// this process. That requires an earlier process at the address: of this node, or of an older one that has left.
func (s *Server) mayHaveMissedOmission(view *metadata.View) bool {
	nodeID := s.config.Cluster.GetNodeID()
	removedCount := nodeID - 1 // node IDs are consecutive from 1
	for node := range view.Nodes() {
		if node.ID < nodeID && node.State != metadata.NodeRemoving {
			removedCount--
		}
	}
	return (s.config.IsRestart || removedCount > 0) && time.Since(s.startTime) < maxClientMetadataAge
}

// recordOmissions also runs without a request, because a client can have its Metadata from any node.
func (s *Server) recordOmissions(view *metadata.View) (advertised []kmsg.MetadataResponseBroker) {
	brokers := buildMetadataResponse(s.config.Cluster, metadataQuery{view: view}).Brokers
	s.omittedNodes.recordResponse(view, brokers, time.Now())
	return brokers
}

// observeOmissions calls recordOmissions after each change of the cluster. It runs on the core loop.
func (s *Server) observeOmissions() {
	o, view, softVersion := &s.omittedNodes, s.config.Cluster.GetView(), s.config.Cluster.GetSoftVersion()
	if view != nil && (view != o.observedView || softVersion != o.observedSoftVersion) {
		o.observedView, o.observedSoftVersion = view, softVersion
		advertised := s.recordOmissions(view)
		s.formerBrokers.RecordAdvertised(advertised, time.Now())
		s.departure.update(s.config.Cluster, view, advertised)
	}
}

// selectLister returns the oldest active node that has a replica, or 0. The oldest node is in
// every client's Metadata, however many nodes have joined since, and a dead node loses its replicas.
func selectLister(view *metadata.View) identity.NodeID {
	for node := range view.Nodes() {
		if node.State == metadata.NodeActive {
			for range view.GroupsOnNode(node.ID) {
				return node.ID
			}
		}
	}
	return 0
}

// omittedNodes has the members that a client may not know, because a Metadata response
// would have omitted them. It is safe for concurrent use.
type omittedNodes struct {
	// Only observeOmissions uses these fields.
	observedView        *metadata.View
	observedSoftVersion uint64

	mutex sync.Mutex
	// returnTimes has the time of the first response that listed the node again, or zero until then.
	returnTimes map[identity.NodeID]time.Time
}

// recordResponse takes the brokers of a response that was built from view.
func (o *omittedNodes) recordResponse(view *metadata.View, brokers []kmsg.MetadataResponseBroker, now time.Time) {
	isListed := make(map[int32]bool, len(brokers))
	for _, broker := range brokers {
		isListed[broker.NodeID] = true
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	returnTimes := map[identity.NodeID]time.Time{}
	for node := range view.Nodes() {
		switch returnTime, wasOmitted := o.returnTimes[node.ID]; {
		case !isListed[int32(node.BrokerID)]:
			returnTimes[node.ID] = time.Time{}
		case wasOmitted && returnTime.IsZero():
			returnTimes[node.ID] = now
		case wasOmitted && now.Sub(returnTime) < maxClientMetadataAge:
			returnTimes[node.ID] = returnTime
		}
	}
	o.returnTimes = returnTimes
}

func (o *omittedNodes) contains(nodeID identity.NodeID) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isOmitted := o.returnTimes[nodeID]
	return isOmitted
}
