package prefetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/prefetch"
)

func TestAnyArgumentIsAcceptedWithoutAnAllocation(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var array [100]int
		prefetch.Object((*int)(nil))
		prefetch.Object(&struct{}{})
		prefetch.Object(&array)
		prefetch.Interface(nil)
		prefetch.Interface(&array)
		for _, elements := range [][]int{nil, array[:0], array[:1], array[:], array[100:]} {
			prefetch.Elements(elements)
			prefetch.End(elements)
		}
	}))
}
