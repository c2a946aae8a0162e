package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

func TestDiskLimitSettingRefusesAndAdmitsAppends(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		for _, step := range []struct {
			limitPercent int
			expectedErr  error
		}{{50, replica.ErrDiskFull}, {70, nil}} {
			_, err := f.Submit(controller.Request{ChangeSettings: &metadata.ChangeSettings{DiskLimitPercent: &step.limitPercent}})
			require.NoError(t, err)
			f.fillDisks(0.6, f.members...)
			require.ErrorIs(t, f.appendRecord(), step.expectedErr)
		}
	})
}
