package segment

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const oneBlockIndexBytes = indexEntryBytes + indexChecksumBytes

// appendRecords adds one batch of 100 bytes.
func (l *layout) appendRecords(recordCount int64) {
	end := boundary{offset: l.endOffset + recordCount, position: max(l.active.end.position, fileHeaderBytes) + 100}
	l.appendBatch(indexEntry{end: end, maxTimestamp: 7}, 1000+l.endOffset)
}

// newRolledLayout returns segmentCount rolled segments of 10 records each.
func newRolledLayout(segmentCount int) *layout {
	var l layout
	for range segmentCount {
		l.appendRecords(10)
		l.rollActive(oneBlockIndexBytes)
	}
	return &l
}

func describeUpload(segment segmentInfo, clusterNumber byte) Upload {
	object := RemoteObject{Digest: [16]byte{byte(segment.baseOffset)}, ClusterID: identity.ClusterID{clusterNumber}}
	return Upload{segment.baseOffset, segment.end.offset, segment.rewriteID, segment.getFileBytes(), object}
}

// finishOutput adds one batch of 70 bytes that ends the output of the rewrite.
func (l *layout) finishOutput() {
	l.extendRewrite([]indexEntry{{end: boundary{offset: l.rewrite.endOffset, position: l.rewrite.output.end.position + 70}}})
}

func TestLayoutWithoutUploadsOrRewritesKeepsTheEncodingOfEarlierReleases(t *testing.T) {
	l := newRolledLayout(2)
	l.appendRecords(5)
	l.trimBefore(3)
	require.Equal(t, "010000000632030014e801380ed00fd00f1428e801380ee40fe40f2832e801000ef80ff80f1c1900000000000000740000000000000007000000000000008ce19325", hex.EncodeToString(l.encode()))
}

func TestOnlyTheOldestRolledLocalSegmentBecomesRemote(t *testing.T) {
	l := newRolledLayout(2)
	l.appendRecords(5)
	retainedBatchBytes, localBytes, first := l.closedBatchBytes, l.getLocalBytes(), l.rolled[0]
	for _, modify := range []func(*Upload){
		func(upload *Upload) { *upload = describeUpload(l.rolled[1], 1) },
		func(upload *Upload) { upload.EndOffset++ },
		func(upload *Upload) { upload.FileBytes-- },
		func(upload *Upload) { upload.RewriteID++ },
	} {
		upload := describeUpload(first, 1)
		modify(&upload)
		require.ErrorIs(t, l.markRemote(upload), ErrStaleEdit)
	}
	require.NoError(t, l.markRemote(describeUpload(first, 1)))
	require.ErrorIs(t, l.markRemote(describeUpload(first, 1)), ErrStaleEdit)
	require.Equal(t, []int64{0, 0, 10}, []int64{l.startOffset, l.getFirstRetainedOffset(), l.getFirstLocalOffset()})
	require.Equal(t, localBytes-first.getFileBytes(), l.getLocalBytes())
	require.Equal(t, retainedBatchBytes, l.closedBatchBytes)
	require.NoError(t, l.markRemote(describeUpload(l.rolled[0], 1)))
	require.ErrorIs(t, l.markRemote(describeUpload(l.active, 1)), ErrStaleEdit)
}

func TestRewriteNeedsWholeRolledLocalSegments(t *testing.T) {
	l := newRolledLayout(3)
	l.appendRecords(5)
	require.NoError(t, l.markRemote(describeUpload(l.rolled[0], 1)))
	for _, offsets := range []Offsets{{0, 20, 0}, {11, 20, 0}, {10, 21, 0}, {10, 10, 0}, {20, 10, 0}, {20, 35, 0}, {30, 35, 0}} {
		require.ErrorIs(t, l.beginRewrite(1, offsets.Start, offsets.End), ErrStaleEdit, "%+v", offsets)
	}
	require.ErrorIs(t, l.beginRewrite(2, 10, 30), ErrStaleEdit)
	require.NoError(t, l.beginRewrite(1, 10, 30))
	l.finishOutput()
	l.installRewrite(oneBlockIndexBytes)
	require.Equal(t, []segmentInfo{{
		fileKey: fileKey{10, 1}, end: boundary{30, fileHeaderBytes + 70}, indexBytes: oneBlockIndexBytes, firstAppendMillis: 1010, lastAppendMillis: 1020,
	}}, l.rolled)
}

func TestUnknownFlagsNeedAnUpgrade(t *testing.T) {
	l := newRolledLayout(1)
	require.NoError(t, l.markRemote(describeUpload(l.rolled[0], 1)))
	encoded := l.encode()
	encoded[len(encoded)-1] = knownSectionFlags + 1
	_, err := decodeLayout(encoded)
	require.ErrorIs(t, err, vfs.ErrUnsupportedVersion)
}

func (l *layout) editRandomly(t *testing.T, random *rand.Rand) {
	switch choice := random.IntN(20); {
	case choice < 6:
		l.appendRecords(1 + random.Int64N(5))
	case choice < 11 && l.hasActive():
		l.rollActive(int64(len(l.activeIndex.encode())))
	case choice == 11:
		l.trimBefore(l.startOffset + random.Int64N(8))
	case choice == 12 && len(l.rolled) > 0:
		require.NoError(t, l.markRemote(describeUpload(l.rolled[0], byte(random.IntN(3)))))
	case choice == 13 && l.countSegments() > 0:
		index := random.IntN(l.countSegments())
		l.editTimes(index, index+1, func(segment *segmentInfo) { segment.lastAppendMillis++ })
	case l.rewrite != nil && l.rewrite.output.end.offset == l.rewrite.endOffset && choice < 18:
		l.installRewrite(oneBlockIndexBytes)
	case l.rewrite != nil && choice < 18:
		l.finishOutput()
	case len(l.rolled) > 0:
		first := random.IntN(len(l.rolled))
		require.NoError(t, l.beginRewrite(l.lastRewriteID+1, l.rolled[first].baseOffset, l.rolled[min(first+random.IntN(3), len(l.rolled)-1)].end.offset))
	}
}

func TestRandomEditsKeepTheInvariantsOfTheList(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var l layout
		var history []layout
		listedKeys := map[fileKey]bool{}
		for range 150 {
			previous, previousState := l, l.encode()
			l.editRandomly(t, random)
			require.Equal(t, previousState, previous.encode(), "seed %d: the edit has changed a copy", seed)
			decoded, err := decodeLayout(l.encode())
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, l.encode(), decoded.encode(), "seed %d", seed)
			require.Equal(t, []int64{l.remoteFileBytes, l.rolledFileBytes, l.closedBatchBytes}, []int64{decoded.remoteFileBytes, decoded.rolledFileBytes, decoded.closedBatchBytes})
			require.Equal(t, l.remote, decoded.remote, "seed %d", seed)

			history = append(history, l)
			currentKeys, localBytes := map[fileKey]bool{}, int64(0)
			for file := range l.listFiles() {
				currentKeys[file.fileKey], listedKeys[file.fileKey], localBytes = true, true, localBytes+file.getFileBytes()
				isObsolete := slices.ContainsFunc(history, func(earlier layout) bool { return earlier.isObsolete(file.fileKey) })
				require.False(t, isObsolete, "seed %d: %+v is listed after it became obsolete", seed, file.fileKey)
			}
			require.Equal(t, localBytes, l.getLocalBytes(), "seed %d", seed)
			for key := range listedKeys {
				if !currentKeys[key] && !l.isObsolete(key) {
					t.Fatalf("seed %d: %+v has left the list, and is not obsolete", seed, key)
				}
			}
		}
	}
}

func TestFileNamesHaveOneSpelling(t *testing.T) {
	for _, key := range []fileKey{{}, {12, 0}, {12, 34}} {
		actual, isSegment := parseFileName(key.formatName())
		require.True(t, isSegment)
		require.Equal(t, key, actual)
	}
	for _, name := range []string{"12.segment", "00000000000000000012-0.segment", "00000000000000000012-01.segment", "00000000000000000012-.segment", "00000000000000000012-1"} {
		_, isSegment := parseFileName(name)
		require.False(t, isSegment, name)
	}
}
