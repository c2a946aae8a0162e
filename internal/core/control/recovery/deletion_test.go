package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (f *fixture) commitRequest(request controller.Request) {
	f.t.Helper()
	_, err := f.Submit(request)
	require.NoError(f.t, err)
}

func (f *fixture) hasTopic(topicID identity.Token) bool {
	_, exists := f.GetView().GetTopicByID(topicID)
	return exists
}

// waitForBlocker polls the status until its blockers contain text.
func (f *fixture) waitForBlocker(text string) {
	f.t.Helper()
	f.WaitForStatus("reporting "+text, func(status controller.Status) bool {
		return strings.Contains(strings.Join(status.Blockers, "\n"), text)
	})
}

func TestDeletionWithoutAQuorumWaitsForARecovery(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicaCount int
		deletesFirst bool
	}{{1, false}, {1, true}, {3, false}, {3, true}} {
		replicaCount := test.replicaCount
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newFixture(t, 1, shape{nodeCount: 6, partitionCount: 6, replicaCount: replicaCount})
			topicID, isolated := f.getGroup(f.groupIDs[0]).TopicID, f.listVoters(f.groupIDs[0])[:replicaCount/2+1]
			f.cutOff(isolated...)
			deletion := controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topicID}}
			if test.deletesFirst {
				f.commitRequest(deletion)
			}
			for _, nodeID := range listNodeIDs(isolated) {
				f.commitRequest(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: nodeID}})
			}
			if !test.deletesFirst {
				f.commitRequest(deletion)
			}
			f.Simulator.RunFor(time.Minute)
			f.appendValue(isolated, f.groupIDs[0], "late")
			require.True(t, f.hasTopic(topicID), "the name was released while a partition acknowledges appends")
			f.waitForBlocker("churnlog recover plan")

			for _, node := range isolated {
				node.Kill()
			}
			f.runRecovery(f.ListRunningNodes()[0])
			f.WaitUntil("the topic is deleted", func() bool { return !f.hasTopic(topicID) })
			f.CreateTopic("events", 1, metadata.TopicSettings{})
			f.requireConvergence()
		})
	}
}
