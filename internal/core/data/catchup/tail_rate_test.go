package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTailsReserveWhatTheirSizeNeedsAndLargeOnesTheGuaranteedRate(t *testing.T) {
	for _, test := range []struct {
		tailBytes              int64
		fraction, expectedRate float64
	}{{0, 0, 0}, {1e6, 1, 250e6 / 6}, {400e6, 1, 100e6}, {10e9, 1, 250e6}, {1e6, 0.1, 25e6}, {200e6, 0.1, 50e6}, {10e9, 0.1, 250e6 / 3}} {
		require.InDelta(t, test.expectedRate, chooseTailRate(test.tailBytes, test.fraction), 1, "%+v", test)
	}
}
