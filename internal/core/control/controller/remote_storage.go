package controller

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
)

// ProblemRemoteStorage is a value in NodeStatus.Problems.
const ProblemRemoteStorage = "remote-storage"

// RemoteHealth is what one node knows to be wrong with remote storage.
type RemoteHealth struct {
	Problem string        `cbor:"1,keyasint,omitempty"`
	Losses  []remote.Loss `cbor:"2,keyasint,omitempty"`
	// LacksStore means that the node's reads or writes of the store keep failing.
	LacksStore bool `cbor:"3,keyasint,omitempty"`
}

// storeHandoverDelay exceeds the time in which all nodes report an outage, which must move no leader.
const storeHandoverDelay = remote.StoreCheckInterval + 2*remote.RequestProgressTimeout + 2*ReportInterval

// storeAccess tracks whether one node lacks an object store that most others can use.
type storeAccess struct {
	isFailing bool
	// minorityTime is for how long isFailing has held on a minority of the live nodes that includes this one.
	minorityTime time.Duration
}

func (a storeAccess) isLacking() bool { return a.minorityTime >= storeHandoverDelay }

func (c *Controller) reviewStoreAccess(elapsed time.Duration) {
	if !c.view.Settings.RemoteStore.IsSet() {
		return
	}
	var liveCount, failingCount int
	for _, m := range c.members {
		if m.isLive {
			if liveCount++; m.storeAccess.isFailing {
				failingCount++
			}
		}
	}
	for _, m := range c.members {
		access, wasLacking := &m.storeAccess, m.storeAccess.isLacking()
		if access.minorityTime += elapsed; !access.isFailing || 2*failingCount > liveCount {
			access.minorityTime = 0
		}
		if access.isLacking() != wasLacking {
			c.requestPlan()
		}
	}
}

// DescribeLoss returns the partition, the cause and the command that accepts the loss, or false if view lacks the partition.
func DescribeLoss(view *metadata.View, loss remote.Loss) (string, bool) {
	group, exists := view.GetGroup(loss.GroupID)
	topic, _ := view.GetTopicByID(group.TopicID)
	return fmt.Sprintf("%s/%d (%s; restore it, or accept the loss with `churnlog topic trim %s --partition %d --before-offset %d --yes`)",
		topic.Name, group.Partition, loss.Cause, topic.Name, group.Partition, loss.EndOffset), exists
}

// recordRemoteHealth gives one cause for all nodes, because an outage affects each. `remote-storage status` has the others.
func (s *survey) recordRemoteHealth(responses pollResponses) {
	var failingNodes findings
	var firstProblem string
	hasLoss := map[identity.GroupID]bool{}
	for node := range s.view.Nodes() {
		health := responses[node.ID].Remote
		if health.Problem != "" {
			if failingNodes.add("%s", node.Name); firstProblem == "" {
				firstProblem = health.Problem
			}
			s.nodes[node.ID].Problems = append(s.nodes[node.ID].Problems, ProblemRemoteStorage)
		}
		for _, loss := range health.Losses {
			if description, exists := DescribeLoss(s.view, loss); exists && !hasLoss[loss.GroupID] {
				hasLoss[loss.GroupID] = true
				s.lostObjects.add("%s", description)
			}
		}
	}
	for _, nodes := range failingNodes.describe("nodes with a problem of remote storage") {
		s.warnings = append(s.warnings, nodes+"; "+firstProblem)
	}
}
