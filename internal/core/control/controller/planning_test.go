package controller

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// planFixture has one node with 2,000 groups, and counts its plans.
type planFixture struct {
	*planLoop
	t         *testing.T
	simulator *schedtest.Simulator
	view      *metadata.View
	planCount int
}

func newPlanFixture(t *testing.T) *planFixture {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1", Versions: version.Range{Min: version.V3, Max: version.V3}})
	require.NoError(t, err)
	f := &planFixture{t: t, simulator: schedtest.NewSimulator(1), view: view}
	process := f.simulator.NewProcess()
	f.planLoop = newPlanLoop(planLoopConfig{
		loop: process.NewQueue("loop"), workQueue: process.NewQueue("work"), logger: slog.New(slog.DiscardHandler),
		getView: func() *metadata.View { return f.view },
		captureInput: func() placement.Input {
			f.planCount++
			return placement.Input{
				View: f.view, Limits: placement.DefaultLimits(time.Minute),
				GetNodeStatus: func(identity.NodeID) placement.NodeStatus { return placement.NodeStatus{IsLive: true} },
				GetGroupLoad:  func(identity.GroupID) placement.GroupLoad { return placement.GroupLoad{} },
			}
		},
		listAddressChanges: func() []metadata.Operation { return nil },
		hasDownMember:      func() bool { return false },
		recordOutage:       func([]identity.NodeID) {},
	})
	f.createTopic(2000)
	f.simulator.RunFor(time.Second)
	f.planCount = 0
	return f
}

func (f *planFixture) applyOperation(operation metadata.Operation) {
	view, delta, err := f.view.ApplyCommand(f.view.NewCommand(operation))
	require.NoError(f.t, err)
	f.handleViewChange(f.view, delta)
	f.view = view
}

func (f *planFixture) createTopic(partitionCount int) identity.Token {
	creation := &metadata.CreateTopic{
		ID: identity.NewToken(f.simulator.NewRandom()), Name: fmt.Sprint("topic-", f.view.Version),
		Settings: f.view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 1}),
	}
	for range partitionCount {
		creation.Placements = append(creation.Placements, []identity.NodeID{1})
	}
	f.applyOperation(metadata.Operation{CreateTopic: creation})
	return creation.ID
}

func TestCreationsShareAPlanThatOtherChangesDoNotAwait(t *testing.T) {
	f := newPlanFixture(t)
	for range 10 {
		f.createTopic(1)
		f.simulator.RunFor(10 * time.Millisecond)
	}
	require.Zero(t, f.planCount)
	f.simulator.RunFor(time.Second)
	require.Equal(t, 1, f.planCount)

	f.applyOperation(metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: f.createTopic(1)}})
	f.simulator.RunFor(time.Millisecond)
	require.Equal(t, 2, f.planCount)
}

func TestReadersShareThePlanThatIsDue(t *testing.T) {
	f := newPlanFixture(t)
	var readCount, failureCount int
	reader := planReader{
		prepare: func(placement.Input) func(placement.Plan) { return func(placement.Plan) { readCount++ } },
		fail:    func(error) { failureCount++ },
	}
	f.requestPlan()
	f.addReader(reader)
	f.addReader(reader)
	f.simulator.RunFor(time.Second)
	require.Equal(t, []int{1, 2}, []int{f.planCount, readCount})

	f.isPlanning = true // as while a proposal hangs
	f.addReader(reader)
	f.simulator.RunFor(maxReaderDelay)
	require.Equal(t, []int{2, 3}, []int{f.planCount, readCount})

	f.addReader(reader)
	f.close()
	f.simulator.RunFor(time.Second)
	require.Equal(t, []int{3, 1}, []int{readCount, failureCount})
}
