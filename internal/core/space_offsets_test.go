package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func TestOffsetCommitsContinueUntilDisksAreExhausted(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		_, err := f.Submit(controller.Request{CreateCoordinators: &controller.CreateCoordinators{}})
		require.NoError(t, err)
		f.WaitUntilBalanced()
		f.fillDisks(0.96, f.members...)
		require.ErrorIs(t, f.appendRecord(), replica.ErrDiskFull)

		offset := coordinator.Offset{PartitionID: f.groupID, Metadata: strings.Repeat("m", coordinator.MaxOffsetMetadataBytes)}
		commit := coordinator.Request{
			Group: "billing", Sender: coordinator.Sender{Generation: coordinator.NoGeneration},
			CommitOffsets: &coordinator.CommitOffsets{Offsets: []coordinator.Offset{offset}},
		}
		commitOffset := func() error {
			defer f.Simulator.RunFor(20 * time.Millisecond)
			_, err := coretest.Await(f.Nodes[0], func(done func(coordinator.Response, error)) { f.Nodes[0].Groups.Execute(commit, done) })
			return err
		}
		require.NoError(t, commitOffset())
		f.fillDisks(0.985, f.members...)
		require.ErrorIs(t, commitOffset(), replica.ErrDiskFull)

		f.fillDisks(0.96, f.members...)
		require.NoError(t, commitOffset())
		for range 1000 { // six times the free space
			err := commitOffset()
			require.True(t, err == nil || errors.Is(err, replica.ErrDiskFull), err)
		}
		f.WaitUntil("the WAL has shrunk", func() bool { return commitOffset() == nil })
	})
}
