package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// A busy event loop can answer a survey between the loss of a link and the step in which the leader steps down.
func TestPlanDoesNotRelyOnALeaderThatHasJustLostItsMajority(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		survivor := f.FindLeader(identity.ControllerGroupID)
		lost := omitNodes(f.Nodes, survivor)
		lostIDs := listNodeIDs(lost)
		runOnEach(lost, (*coretest.Node).Kill)
		const surveyCount = 2000
		var plans []recovery.DisasterPlan
		var errs []error
		for range surveyCount {
			survivor.Loop.Post(func() {
				survivor.Recovery.PlanDisaster(func(plan recovery.DisasterPlan, err error) { plans, errs = append(plans, plan), append(errs, err) })
			})
			f.Simulator.RunFor(2 * time.Microsecond)
		}
		f.WaitUntil("all surveys have ended", func() bool { return len(plans) == surveyCount })
		for index, plan := range plans {
			if !errcode.IsRetryable(errs[index]) {
				require.NoError(t, errs[index])
				require.Equal(t, lostIDs, plan.LostNodeIDs)
			}
		}
		require.Equal(t, lostIDs, f.runRecovery(survivor).LostNodeIDs)
	})
}
