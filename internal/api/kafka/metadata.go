package kafka

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// typicalMetadataElementBytes is the encoded size of a partition of 5 replicas.
const typicalMetadataElementBytes = 64

// kafkaGoMetadataVersion is above the versions of the other clients that send no software name.
const kafkaGoMetadataVersion = 8

func (c *connection) serveMetadata(current *call, request *kmsg.MetadataRequest) error {
	cluster := c.server.config.Cluster
	view, keys, isCurrent := c.selectTopics(request)
	keys, deniedTopics := authorizeTopics(&current.authorizer, view, keys, selectsAllTopics(request))
	if isCurrent {
		view, isCurrent = c.createRequestedTopics(current, request, view, keys)
	}
	var groupIDs []identity.GroupID
	for _, key := range keys {
		if topic, ok := key.findServedTopic(view); ok {
			groupIDs = append(groupIDs, topic.Groups...)
		}
	}
	c.awaitFailureDetection(groupIDs)
	query := metadataQuery{
		apiVersion: request.Version, keys: keys, view: view, isViewCurrent: isCurrent, softVersion: cluster.GetSoftVersion(),
		hasControllerContact: cluster.HasControllerContact(), acceptsMissingLeader: c.handover.GetProfile().RetriesAfterDisconnect,
		listsReplicaBrokers: c.handover.GetProfile().LosesLeadersWithBroker && !selectsAllTopics(request) && len(keys) > 0,
	}
	// Whatever the topics, one omission makes a producer close that broker's connection, and repeat the batches in flight.
	// An admin client would send ListGroups to the former brokers too.
	query.listsFormerBrokers = c.handover.GetProfile().LosesLeadersWithBroker && !c.handover.GetExitTime().IsZero()
	if err := c.checkMetadataQuery(query, selectsAllTopics(request)); err != nil {
		return err
	}
	added, err := c.listAddedPartitions(query)
	if err != nil {
		return err
	}
	query.addedPartitions = added
	dependsOnUser := len(deniedTopics) > 0 || request.IncludeTopicAuthorizedOperations || request.IncludeClusterAuthorizedOperations
	listing := &handover.Listing{}
	if c.handover.GetProfile().FailsSendsWithBroker && request.Version == kafkaGoMetadataVersion {
		listing = &c.handover.Listing // a broker leaves its responses one later than its partitions
	}
	if cached := c.server.metadataCache.findEntry(query); cached != nil && !dependsOnUser && listing.ListOmitted(cached.brokers) == nil {
		listing.RecordAdvertised(cached.brokers)
		memory, err := c.reserveResponseElements(len(cached.body) / wire.ElementBytes)
		if err != nil {
			return err
		}
		defer memory.Release()
		return c.output.WriteEncodedResponse(current.header, cached.body)
	}

	elementCount := view.CountNodes() + len(keys) + len(deniedTopics) + len(groupIDs)
	hasLeader := func(groupID identity.GroupID) bool {
		return cluster.HasPlausibleLeader(groupID) && !isLeaderWithoutQuorum(cluster, groupID)
	}
	if groupIDs = slices.DeleteFunc(groupIDs, hasLeader); len(groupIDs) > 0 {
		c.awaitLeaders(groupIDs)
	}
	for _, groupID := range groupIDs {
		if !query.hasControllerContact && !hasLeader(groupID) {
			c.recordFailure(groupID)
		}
	}
	memory, err := c.reserveResponseElements(elementCount)
	if err != nil {
		return err
	}
	defer memory.Release()
	response := buildMetadataResponse(cluster, query)
	latest := cluster.GetView()
	if latest != view {
		isWithdrawn := func(key topicKey) bool {
			_, wasServed := key.findServedTopic(view)
			_, isServed := key.findServedTopic(latest)
			return wasServed && !isServed
		}
		if !isCurrent && slices.ContainsFunc(keys, isWithdrawn) {
			latest, query.isViewCurrent = c.server.views.syncView(c.closeContext)
		}
		response.Topics = query.withdrawDeletedTopics(response.Topics, latest, selectsAllTopics(request))
	}
	addAuthorizedOperations(&current.authorizer, request, response)
	response.Topics = append(response.Topics, deniedTopics...)
	c.server.omittedNodes.recordResponse(view, response.Brokers, time.Now())
	if query.listsFormerBrokers {
		response.Brokers = c.server.formerBrokers.AppendFormer(response.Brokers, time.Now())
	}
	omitted := listing.ListOmitted(response.Brokers)
	listing.RecordAdvertised(response.Brokers)
	response.Brokers = append(response.Brokers, omitted...)
	body := response.AppendTo(make([]byte, 0, elementCount*typicalMetadataElementBytes))
	if len(groupIDs) == 0 && !dependsOnUser && latest == view && omitted == nil {
		c.server.metadataCache.storeBody(query, body, response.Brokers)
	}
	return c.output.WriteEncodedResponse(current.header, body)
}

func addAuthorizedOperations(authorizer *authorizer, request *kmsg.MetadataRequest, response *kmsg.MetadataResponse) {
	if request.IncludeClusterAuthorizedOperations {
		response.AuthorizedOperations = authorizer.listOperations(acl.Cluster, "")
	}
	for index := range response.Topics {
		if topic := &response.Topics[index]; request.IncludeTopicAuthorizedOperations && topic.ErrorCode == 0 {
			topic.AuthorizedOperations = authorizer.listOperations(acl.Topic, *topic.Topic)
		}
	}
}

// authorizeTopics removes the keys that the user may not describe. It returns their descriptions, unless the request selects all topics.
func authorizeTopics(
	authorizer *authorizer, view *metadata.View, keys []topicKey, selectsAllTopics bool,
) (permittedKeys []topicKey, deniedTopics []kmsg.MetadataResponseTopic) {
	permittedKeys = slices.DeleteFunc(keys, func(key topicKey) bool {
		if selectsAllTopics {
			return !authorizer.mayList(access.DescribeTopic, key.name)
		}
		denied := authorizer.authorizeTopic(view, key)
		if denied.code != 0 {
			described := kmsg.NewMetadataResponseTopic()
			described.Topic, described.TopicID, described.ErrorCode = new(key.name), key.id, denied.code
			deniedTopics = append(deniedTopics, described)
		}
		return denied.code != 0
	})
	return permittedKeys, deniedTopics
}

// withdrawDeletedTopics takes one description per key of q. It withdraws those of the topics that
// latest has deleted, because this node may have forgotten their leaders and epochs.
func (q metadataQuery) withdrawDeletedTopics(
	topics []kmsg.MetadataResponseTopic, latest *metadata.View, selectsAllTopics bool,
) []kmsg.MetadataResponseTopic {
	kept := topics[:0]
	for index, topic := range topics {
		if _, isServed := (topicKey{id: topic.TopicID}).findServedTopic(latest); topic.ErrorCode == 0 && !isServed {
			key := q.keys[index]
			topic.ErrorCode, topic.TopicID, topic.Partitions = key.getUnknownCode(), key.id, nil
			_, isRecreated := key.findServedTopic(latest)
			if selectsAllTopics && !isRecreated {
				continue
			}
			if isRecreated || !q.isViewCurrent {
				topic.ErrorCode = kerr.LeaderNotAvailable.Code
			}
		}
		kept = append(kept, topic)
	}
	return kept
}

func buildMetadataResponse(cluster Cluster, query metadataQuery) *kmsg.MetadataResponse {
	builder := newMetadataBuilder(cluster, query.view, query.isViewCurrent)
	builder.acceptsMissingLeader, builder.addedPartitions = query.acceptsMissingLeader, query.addedPartitions
	response := kmsg.NewPtrMetadataResponse()
	response.Version, response.ClusterID = query.apiVersion, new(query.view.ClusterID.String())
	for _, key := range query.keys {
		response.Topics = append(response.Topics, builder.describeTopic(key))
	}
	if response.Brokers, response.ControllerID = builder.listBrokers(); query.listsReplicaBrokers {
		for node := range query.view.Nodes() {
			if broker := builder.brokers[node.ID]; broker.isReplica && broker.hasEndpoint && !broker.isListed {
				response.Brokers = append(response.Brokers, broker.endpoint)
			}
		}
	}
	return response
}

// selectTopics returns the distinct topics that request asks for, and the view from
// which to describe them. It consults the controller if the answer would state that
// a topic does not exist, as a list of all topics implicitly does.
func (c *connection) selectTopics(request *kmsg.MetadataRequest) (view *metadata.View, keys []topicKey, isCurrent bool) {
	if selectsAllTopics(request) {
		view, isCurrent = c.server.views.syncView(c.closeContext)
		for topic := range view.Topics() {
			if !topic.IsInternal() && !topic.IsDeleting {
				keys = append(keys, topicKey{name: topic.Name})
			}
		}
		return view, keys, isCurrent
	}

	isSelected := make(map[topicKey]bool)
	for _, topic := range request.Topics {
		if key := newTopicKey(topic.Topic, topic.TopicID); !isSelected[key] {
			isSelected[key] = true
			keys = append(keys, key)
		}
	}
	view = c.server.config.Cluster.GetView()
	if slices.ContainsFunc(keys, func(key topicKey) bool { return !isTopicUsable(view, key) }) {
		view, isCurrent = c.server.views.syncView(c.closeContext)
	}
	return view, keys, isCurrent
}

func selectsAllTopics(request *kmsg.MetadataRequest) bool {
	return request.Topics == nil || (request.Version == 0 && len(request.Topics) == 0)
}

func isTopicUsable(view *metadata.View, key topicKey) bool {
	topic, ok := key.findServedTopic(view)
	return ok && !slices.ContainsFunc(topic.Groups, func(id identity.GroupID) bool { return !isGroupUsable(view, id) })
}

// metadataBuilder describes topics and then the brokers that a client needs.
type metadataBuilder struct {
	cluster              Cluster
	view                 *metadata.View
	isViewCurrent        bool
	isIsolated           bool
	acceptsMissingLeader bool
	addedPartitions      forward.AddedPartitions
	brokers              map[identity.NodeID]*brokerState // one per node of view
}

type brokerState struct {
	id          int32
	endpoint    kmsg.MetadataResponseBroker
	hasEndpoint bool
	isLive      bool
	isDeparting bool
	// isLeader and isReplica concern the partitions in the response.
	isLeader, isReplica bool
	isListed            bool
}

func newMetadataBuilder(cluster Cluster, view *metadata.View, isViewCurrent bool) *metadataBuilder {
	brokers := make(map[identity.NodeID]*brokerState, view.CountNodes())
	owners := make(endpointOwners, view.CountNodes())
	for node := range view.Nodes() {
		broker := &brokerState{id: int32(node.BrokerID), isLive: isNodeLive(cluster, node.ID)}
		broker.isDeparting = node.State != metadata.NodeActive || cluster.IsDeparting(node.ID)
		broker.endpoint, broker.hasEndpoint = describeBroker(cluster, node)
		brokers[node.ID] = broker
		owners.claimEndpoint(broker)
	}
	return &metadataBuilder{cluster: cluster, view: view, isViewCurrent: isViewCurrent, isIsolated: isIsolated(cluster, view), brokers: brokers}
}

type endpointKey struct {
	host string
	port int32
}

// endpointOwners keeps each endpoint with one broker. A rebuilt node can have the address
// of its earlier incarnation, and librdkafka 2.0 merges brokers that share an address,
// after which it finds no leader for their partitions.
type endpointOwners map[endpointKey]*brokerState

// claimEndpoint must be called in NodeID order. It prefers a live node, then a newer one.
func (o endpointOwners) claimEndpoint(broker *brokerState) {
	key := endpointKey{broker.endpoint.Host, broker.endpoint.Port}
	if owner := o[key]; owner != nil {
		if owner.isLive && !broker.isLive {
			broker.hasEndpoint = false
			return
		}
		owner.hasEndpoint = false
	}
	o[key] = broker
}

func (b *metadataBuilder) describeTopic(key topicKey) kmsg.MetadataResponseTopic {
	described := kmsg.NewMetadataResponseTopic()
	described.Topic, described.TopicID = new(key.name), key.id
	switch topic, ok := key.findServedTopic(b.view); {
	case ok:
		described.Topic, described.TopicID = new(topic.Name), topic.ID
		described.Partitions = make([]kmsg.MetadataResponseTopicPartition, len(topic.Groups))
		for index, groupID := range topic.Groups {
			group, _ := b.view.GetGroup(groupID) // only a deleting topic has retired groups
			described.Partitions[index] = b.describePartition(group)
		}
		for _, group := range b.addedPartitions[topic.Name] {
			described.Partitions = append(described.Partitions, b.describePartition(group))
		}
	case !key.hasID() && !metadata.IsLegalTopicName(key.name):
		described.ErrorCode = kerr.InvalidTopicException.Code // a producer would wait for an unknown topic to appear
	case b.isViewCurrent:
		described.ErrorCode = key.getUnknownCode()
	default:
		described.ErrorCode = kerr.LeaderNotAvailable.Code
	}
	return described
}

// describePartition names the last known leader even if its node is down, because an
// error for one partition makes kafkajs reject the whole response.
func (b *metadataBuilder) describePartition(group metadata.Group) kmsg.MetadataResponseTopicPartition {
	voterCount := len(group.Voters)
	brokerIDs := make([]int32, 2*voterCount)
	described := kmsg.MetadataResponseTopicPartition{
		Partition: group.Partition,
		Replicas:  brokerIDs[:0:voterCount],
		ISR:       brokerIDs[voterCount:voterCount],
	}
	// A creating group reports epoch 0: its replacement would start at a lower term.
	var leader *brokerState
	if !group.IsCreating {
		known := b.cluster.GetLeader(group.ID)
		leader, described.LeaderEpoch = b.brokers[known.NodeID], getLeaderEpoch(known)
		if known.NodeID > b.view.LastNodeID && b.cluster.IsRetired() && !b.acceptsMissingLeader {
			leader = cmp.Or(b.brokers[group.PreferredLeader], b.findStayingBroker()) // it forwards to the new node
		}
		if isLeaderWithoutQuorum(b.cluster, group.ID) {
			leader = nil // the client would reconnect to this node, and ask it again
		}
		if !b.acceptsMissingLeader && (leader == nil || !leader.isLive) {
			leader = cmp.Or(b.brokers[selectUnreachableMember(b.cluster, group.ID)], leader)
		}
	}
	if leader != nil && leader.hasEndpoint {
		described.Leader, leader.isLeader = leader.id, true
	} else {
		described.Leader, described.ErrorCode = noValue, kerr.LeaderNotAvailable.Code
	}
	for member := range group.Members() {
		broker := b.brokers[member.NodeID]
		if broker == nil {
			continue // the group is in addedPartitions
		}
		described.Replicas, broker.isReplica = append(described.Replicas, broker.id), true
		switch {
		case broker == leader || (broker.isLive && member != group.Move.Add):
			described.ISR = append(described.ISR, broker.id)
		case !broker.isLive:
			described.OfflineReplicas = append(described.OfflineReplicas, broker.id)
		}
	}
	if group.AssignedNodes != nil {
		sortByAssignment(b.view, group, described.Replicas)
	}
	return described
}

// findStayingBroker returns another live broker that is not departing, or nil.
func (b *metadataBuilder) findStayingBroker() *brokerState {
	for node := range b.view.Nodes() {
		if broker := b.brokers[node.ID]; broker.isLive && !broker.isDeparting && node.ID != b.cluster.GetNodeID() {
			return broker
		}
	}
	return nil
}

// listBrokers returns the brokers to advertise, and a live one as the controller.
// Any broker that is not departing serves the requests that clients address to the controller.
func (b *metadataBuilder) listBrokers() (endpoints []kmsg.MetadataResponseBroker, controllerID int32) {
	controllerNodeID := b.cluster.GetLeader(identity.ControllerGroupID).NodeID
	self := b.brokers[b.cluster.GetNodeID()] // nil once this node is retired
	var controller *brokerState
	for node := range b.view.Nodes() {
		broker := b.brokers[node.ID]
		if !b.isAdvertised(node) && (broker != self || !b.omitsLister()) {
			continue
		}
		endpoints, broker.isListed = append(endpoints, broker.endpoint), true
		if broker.isLive && (controller == nil || controller.isDeparting || (node.ID == controllerNodeID && !broker.isDeparting)) {
			controller = broker
		}
	}
	switch {
	case controller != nil:
		return endpoints, controller.id
	case self != nil && self.hasEndpoint:
		self.isListed = true
		return append(endpoints, self.endpoint), self.id
	default:
		return endpoints, noValue
	}
}

// omitsLister reports whether this node must be in its response to list the consumer groups. The
// other nodes may not know why the lister is omitted.
func (b *metadataBuilder) omitsLister() bool {
	lister, exists := b.view.GetNode(selectLister(b.view))
	return exists && !b.isAdvertised(lister) && b.brokers[b.cluster.GetNodeID()].hasEndpoint
}

// isAdvertised reports whether clients should know node. They disconnect from a broker
// that a response omits, so a departing node stays listed while it leads a partition
// of any topic. It goes right after that, when its clients refresh: sarama would otherwise
// keep the connection, and pause for 2 s on finding it dead.
func (b *metadataBuilder) isAdvertised(node metadata.Node) bool {
	switch broker := b.brokers[node.ID]; {
	case broker.isLeader:
		return true
	case !broker.hasEndpoint, !broker.isLive && !b.isIsolated:
		return false
	case broker.isDeparting:
		return leadsAnyPartition(b.cluster, b.view, node.ID)
	default:
		return true
	}
}

func leadsAnyPartition(cluster Cluster, view *metadata.View, nodeID identity.NodeID) bool {
	// A hint can outlast its replica, so a few are checked against the view. That search is long on a node with many replicas.
	const maxCheckedLeaderCount = 64
	if leaderCount := cluster.CountLeaders(nodeID); leaderCount == 0 || leaderCount > maxCheckedLeaderCount && leaderCount <= view.CountReplicas(nodeID) {
		return leaderCount > 0
	}
	for group := range view.GroupsOnNode(nodeID) {
		if group.ID != identity.ControllerGroupID && cluster.GetLeader(group.ID).NodeID == nodeID {
			return true
		}
	}
	return false
}
