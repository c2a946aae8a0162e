package verify

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

func TestRequestsCoverEveryByteOnceWithinTheirBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxFileBytes := rapid.SampledFrom([]int64{100, 3 * maxRequestBytes}).Draw(t, "maxFileBytes")
		cursor, expected, actual := fileCursor{}, map[string]int64{}, map[string]int64{}
		for index := range rapid.IntRange(0, 3*maxRequestRangeCount).Draw(t, "fileCount") {
			file := statemachine.File{Name: strconv.Itoa(index), SizeBytes: rapid.Int64Range(0, maxFileBytes).Draw(t, "sizeBytes")}
			cursor.files, expected[file.Name] = append(cursor.files, file), file.SizeBytes
		}
		for ranges := cursor.takeRanges(); len(ranges) > 0; ranges = cursor.takeRanges() {
			var requestBytes int64
			for _, taken := range ranges {
				require.Equal(t, actual[taken.Name], taken.Start)
				actual[taken.Name] = taken.End
				requestBytes += taken.End - taken.Start
			}
			require.LessOrEqual(t, requestBytes, int64(maxRequestBytes))
			require.LessOrEqual(t, len(ranges), maxRequestRangeCount)
		}
		require.Equal(t, expected, actual)
	})
}
