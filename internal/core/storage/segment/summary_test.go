package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A week at 120 MB/s makes 1.1 million segments of 64 MiB.
func TestStateStaysSmallForAWeekOfAHotPartition(t *testing.T) {
	const childCount, retainedCount, recordCount, segmentBytes = 128, 1_100_000, 60_000, 64 << 20
	log, clusterID, indexObjects := &Log{}, identity.ClusterID{1}, map[RemoteObject][]byte{}
	editCount, maxStateBytes := 0, 0
	for index := range int64(retainedCount + 40_000) {
		uploaded := segmentInfo{
			fileKey: fileKey{baseOffset: index * recordCount}, end: boundary{offset: (index + 1) * recordCount, position: segmentBytes}, indexBytes: 20_000,
			maxTimestamp: 1.8e12 + index, firstAppendMillis: 1.8e12 + index, lastAppendMillis: 1.8e12 + index,
			isRemote: true, object: RemoteObject{ClusterID: clusterID},
		}
		log.layout.addClosed(uploaded)
		if log.layout.endOffset = uploaded.end.offset; index%16 != 15 {
			continue
		}
		for {
			log.TrimBefore(log.FindOffsetByAge(uploaded.lastAppendMillis - retainedCount + 1))
			if first := log.layout.getSegment(0); first.isSummary() {
				require.NoError(t, log.ExpandSummary(indexObjects[first.object]))
			} else if summary, content, isNeeded := log.PlanSummary(childCount, clusterID); isNeeded {
				indexObjects[summary.Object] = content
				require.NoError(t, log.CommitSummary(summary.BaseOffset, summary.EndOffset, summary.Object))
				maxStateBytes = max(maxStateBytes, len(log.layout.encode()))
			} else {
				break
			}
			editCount++
		}
	}
	require.Equal(t, retainedCount, log.CountRemoteSegments())
	require.EqualValues(t, retainedCount*(segmentBytes+20_000), log.GetRetainedBytes())
	require.Less(t, maxStateBytes, 48<<10)
	require.Less(t, editCount, retainedCount/100)
	decoded, err := decodeLayout(log.layout.encode())
	require.NoError(t, err)
	require.Equal(t, log.layout, decoded)
	t.Logf("%d edits, at most %d bytes", editCount, maxStateBytes)

	summary, content := summarize(log.layout.remote[1:3], clusterID)
	require.ErrorIs(t, log.ExpandSummary(content), ErrStaleEdit)
	log.RaiseAppendTime(AppendTime{BaseOffset: summary.baseOffset, LastAppendMillis: 2e12})
	require.ErrorIs(t, log.CommitSummary(summary.baseOffset, summary.end.offset, summary.object), ErrStaleEdit)
}
