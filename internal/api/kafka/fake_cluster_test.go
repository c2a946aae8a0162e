package kafka

import (
	"fmt"
	"sync"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

const (
	localNodeID   = 1
	testNodeCount = 5
	initialTerm   = 2
)

// fakeCluster has testNodeCount nodes, of which 1 to 3 hold all partitions. Node 1 is
// the server under test and leads every group by default.
type fakeCluster struct {
	mutex sync.Mutex
	clusterState
}

type clusterState struct {
	// detectFailures, if set, replaces AwaitFailureDetection.
	detectFailures func(nodeIDs []identity.NodeID, done func())

	addresses                []string // by NodeID - 1
	committedView, localView *metadata.View
	leaders                  map[identity.GroupID]replica.Leader
	isDead                   map[identity.NodeID]bool
	departingNodeID          identity.NodeID
	isRetired                bool
	hasLostContact           bool
	softVersion              uint64

	// barrierNames has the topic of each submitted barrier.
	barrierNames []string
	// isViewStale keeps localView unchanged until SyncView or Submit.
	isViewStale bool
	// isControllerSilent moves the callbacks of SyncView to heldSyncs.
	isControllerSilent bool
	heldSyncs          []func(*metadata.View, error)
	controllerErr      error
	// lostResponseCount is the number of submissions that commit but report no outcome.
	lostResponseCount int
	// areReportsHeld leaves new groups creating, and deleting topics in the view.
	areReportsHeld  bool
	isRefreshSilent bool
	syncCount       int
}

func newFakeCluster(addresses []string) *fakeCluster {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Token: identity.Token{1}, Name: "host-1"})
	if err != nil {
		panic(err)
	}
	cluster := &fakeCluster{clusterState: clusterState{
		addresses: addresses, committedView: view,
		leaders: map[identity.GroupID]replica.Leader{}, isDead: map[identity.NodeID]bool{},
	}}
	for number := 2; number <= testNodeCount; number++ {
		join := metadata.Join{Token: identity.Token{byte(number)}, Name: fmt.Sprint("host-", number), Zone: "a"}
		cluster.mustCommit(metadata.Operation{Join: &join})
	}
	return cluster
}

func (c *fakeCluster) updateState(update func(*clusterState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.clusterState)
	c.softVersion++
}

func (s *clusterState) commitOperation(operation metadata.Operation) (err error) {
	s.committedView, _, err = s.committedView.ApplyCommand(s.committedView.NewCommand(operation))
	if !s.isViewStale {
		s.localView = s.committedView
	}
	return err
}

func (s *clusterState) mustCommit(operation metadata.Operation) {
	if err := s.commitOperation(operation); err != nil {
		panic(err)
	}
}

// commitReports ends the creation of new groups and the deletion of topics.
func (s *clusterState) commitReports() {
	view := s.committedView
	for group := range view.Groups() {
		topic, _ := view.GetTopicByID(group.TopicID)
		if report := (metadata.ReportGroup{GroupID: group.ID, IsSealed: topic.IsDeleting}); !s.areReportsHeld && view.NeedsReport(report) {
			s.mustCommit(metadata.Operation{ReportGroup: &report})
		}
	}
}

func (s *clusterState) createTopic(request controller.CreateTopic) error {
	if _, exists := s.committedView.GetTopicByID(request.ID); exists {
		return nil
	}
	settings := s.committedView.ApplyDefaults(request.Settings)
	if err := s.committedView.ValidateNewTopic(request.Name, request.PartitionCount, settings); err != nil || request.ValidateOnly {
		return err
	}
	creation := metadata.CreateTopic{ID: request.ID, Name: request.Name, Settings: settings}
	if request.Overrides != nil {
		creation.Assignments = request.Overrides.Assignments
	}
	for range request.PartitionCount {
		creation.Placements = append(creation.Placements, []identity.NodeID{1, 2, 3}[:settings.ReplicaCount])
	}
	defer s.commitReports()
	return s.commitOperation(metadata.Operation{CreateTopic: &creation})
}

func (s *clusterState) alterTopic(alteration controller.AlterTopic) error {
	settings, addedCount, err := s.committedView.ValidateAlteration(&alteration)
	if err != nil {
		return err
	}
	for range addedCount {
		alteration.Placements = append(alteration.Placements, []identity.NodeID{1, 2, 3}[:settings.ReplicaCount])
	}
	defer s.commitReports()
	return s.commitOperation(metadata.Operation{AlterTopic: &alteration})
}

func (s *clusterState) deleteTopic(id identity.Token) {
	s.mustCommit(metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: id}})
	s.commitReports()
}

func (*fakeCluster) GetNodeID() identity.NodeID { return localNodeID }

func (c *fakeCluster) GetView() *metadata.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.localView
}

func (c *fakeCluster) GetLeader(groupID identity.GroupID) replica.Leader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if leader, ok := c.leaders[groupID]; ok {
		return leader
	}
	return replica.Leader{NodeID: localNodeID, Term: initialTerm}
}

func (c *fakeCluster) CountLeaders(nodeID identity.NodeID) (count int) {
	for group := range c.GetView().Groups() {
		if group.ID != identity.ControllerGroupID && c.GetLeader(group.ID).NodeID == nodeID {
			count++
		}
	}
	return count
}

func (c *fakeCluster) GetAddresses(nodeID identity.NodeID) network.Addresses {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return network.Addresses{Kafka: c.addresses[nodeID-1]}
}

func (c *fakeCluster) IsDeparting(nodeID identity.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.departingNodeID == nodeID
}

func (c *fakeCluster) IsRetired() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRetired
}

func (c *fakeCluster) HasControllerContact() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasLostContact
}

func (c *fakeCluster) GetSoftVersion() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.softVersion
}

func (c *fakeCluster) HasPlausibleLeader(groupID identity.GroupID) bool {
	leaderID := c.GetLeader(groupID).NodeID
	return leaderID != 0 && c.IsLive(leaderID)
}

func (c *fakeCluster) IsLive(nodeID identity.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isDead[nodeID]
}

func (c *fakeCluster) SyncView(done func(*metadata.View, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.syncCount++
	switch {
	case c.isControllerSilent:
		c.heldSyncs = append(c.heldSyncs, done)
	case c.controllerErr != nil:
		done(nil, c.controllerErr)
	default:
		c.localView = c.committedView
		done(c.localView, nil)
	}
}

func (c *fakeCluster) AwaitFailureDetection(nodeIDs []identity.NodeID, done func()) {
	c.mutex.Lock()
	detectFailures := c.detectFailures
	c.mutex.Unlock()
	if detectFailures == nil {
		done()
	} else {
		detectFailures(nodeIDs, done)
	}
}

func (c *fakeCluster) RefreshLeaders(_ []identity.GroupID, done func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRefreshSilent {
		done()
	}
}

func (c *fakeCluster) Submit(request controller.Request, done func(*metadata.View, error)) {
	if name := request.BarrierTopicName; name != "" {
		c.mutex.Lock()
		c.barrierNames = append(c.barrierNames, name)
		c.mutex.Unlock()
		c.SyncView(done)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.controllerErr
	switch {
	case err != nil:
	case request.IsAbandoned != nil && request.IsAbandoned():
		err = errcode.ErrUnavailable
	case request.CreateTopic != nil:
		err = c.createTopic(*request.CreateTopic)
	case request.ChangeQuotas != nil:
		err = c.commitOperation(metadata.Operation{ChangeQuotas: request.ChangeQuotas})
	case request.ChangeACLs != nil:
		err = c.commitOperation(metadata.Operation{ChangeACLs: request.ChangeACLs})
	case request.ChangeCredentials != nil || request.DeleteUser != nil:
		err = c.commitOperation(metadata.Operation{ChangeCredentials: request.ChangeCredentials, DeleteUser: request.DeleteUser})
	case request.AlterTopic != nil:
		err = c.alterTopic(*request.AlterTopic)
	default:
		c.deleteTopic(request.DeleteTopic.ID)
	}
	if c.lostResponseCount > 0 {
		c.lostResponseCount--
		err = errcode.ErrUnknownOutcome
	}
	if err != nil {
		done(nil, err)
		return
	}
	c.localView = c.committedView
	done(c.localView, nil)
}
