package bench

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzMergeReports merges two shares with any content. The result must have all its
// forms, in a size that follows the input's, and must not change when it is merged again.
func FuzzMergeReports(f *testing.F) {
	report := buildTestReport()
	report.AppendToReaderLatency, report.SendLag = report.AppendLatency, report.AppendLatency
	report.Events = []Event{{report.StartTime, "draining"}}
	sample, err := json.Marshal(report)
	require.NoError(f, err)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shares := make([]Report, 2)
		for index := range shares {
			if json.Unmarshal(encoded, &shares[index]) != nil {
				return
			}
			shares[index].Share = Share{Number: index + 1, Count: len(shares)}
		}
		merged, err := MergeReports(shares)
		if err != nil {
			require.NotEqual(t, string(sample), string(encoded), err)
			return
		}
		page, err := RenderHTML("", merged.FormatText(), Section{Report: &merged})
		require.NoError(t, err)
		require.Less(t, len(page), 16<<10+32*len(encoded))
		expected, err := json.Marshal(merged)
		require.NoError(t, err)

		merged, err = MergeReports([]Report{merged})
		require.NoError(t, err)
		actual, err := json.Marshal(merged)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}
