package catchup

import (
	"encoding/binary"
	"log/slog"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// requireValidRanges checks that a source would accept the first chunk of each range.
func requireValidRanges(t *testing.T, ranges []fileRange) {
	for _, missing := range ranges {
		require.Equal(t, replicasDirectory, path.Dir(path.Join(replicasDirectory, missing.Name)))
		missing.SizeBytes = min(missing.SizeBytes, maxChunkBytes)
		require.NoError(t, missing.validate())
	}
}

// FuzzResponse decodes a frame from a source as a response with a manifest.
func FuzzResponse(f *testing.F) {
	body := codec.Marshal(manifest{Files: []statemachine.File{{Name: "aa", SizeBytes: 9}, {Name: "a.b", SizeBytes: 1}}, MachineState: []byte{1}})
	for _, seed := range []response{{requestID: 1, body: body}, {requestID: 2, err: errMissingFile}} {
		body, trailer := encodeResponse(seed)
		f.Add(append(body, trailer...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var decoded manifest
		result, err := decodeResponse(frame)
		if err == nil && result.err == nil {
			decoded, err = decodeManifest(result.body)
		}
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
		requireValidRanges(t, newDestination(nil, replicasDirectory, 0).listMissingRanges(decoded.Files))
	})
}

// FuzzSourceRequest checks that a source answers any frame or closes its stream, and then releases the session.
func FuzzSourceRequest(f *testing.F) {
	const groupID = 2
	f.Add(codec.Marshal(sourceRequest{ID: 1, GroupID: groupID}))
	for _, sizeBytes := range []int64{40, 211} {
		f.Add(codec.Marshal(sourceRequest{ID: 1, GroupID: groupID, Range: &fileRange{Name: formatFileName(0), Offset: 30, SizeBytes: sizeBytes}}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		c, recorder := newTestCluster(t, 1), &responseRecorder{}
		source := c.nodes[leaderID]
		c.addGroup(groupID, 100).machines[leaderID].expectsInvalidRanges = true
		stream, err := c.receiver.config.Transport.OpenStream(leaderID, recorder)
		require.NoError(t, err)
		stream.Send(frame)
		c.waitUntil(time.Second, func() bool { return recorder.isClosed || len(recorder.errs) == 1 })
		stream.Close()
		c.waitUntil(time.Second, func() bool { return len(source.server.sessions) == 0 && source.server.unsentBytes == 0 })
	})
}

// FuzzCursor loads any document, with a valid checksum, as the cursor. The transfer must
// request the bytes that the disk lacks, and unlink nothing outside its directory.
func FuzzCursor(f *testing.F) {
	const directory, foreignPath, storedBytes = replicasDirectory + "/1", replicasDirectory + "/other", 10
	for _, files := range []map[string]fileProgress{
		{"file": {SizeBytes: 5, IsExclusive: true}},
		{"file": {SizeBytes: storedBytes + 1}},
		{"file": {SizeBytes: -1}},
		{"../other": {IsExclusive: true}},
	} {
		f.Add(codec.Marshal(cursor{Files: files}))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		disk := vfstest.New()
		require.NoError(t, disk.MkdirAll(directory))
		require.NoError(t, vfs.ReplaceFile(disk, foreignPath, []byte{1}))
		require.NoError(t, vfs.ReplaceFile(disk, directory+"/file", make([]byte, storedBytes)))
		d := newDestination(&Config{FS: disk, Logger: slog.New(slog.DiscardHandler)}, directory, 0)
		content := append(binary.LittleEndian.AppendUint32(nil, cursorFormatVersion), document...)
		content = append(binary.LittleEndian.AppendUint32(nil, codec.Checksum(content)), content...)
		require.NoError(t, vfs.ReplaceFile(disk, d.getPath(cursorFileName), content))
		require.NoError(t, d.loadCursor())

		latest := manifest{Files: []statemachine.File{{Name: "file", SizeBytes: 2 * storedBytes}}}
		missing := d.listMissingRanges(latest.Files)
		requireValidRanges(t, missing)
		require.LessOrEqual(t, missing[0].Offset, int64(storedBytes))
		require.NoError(t, d.deleteObsoleteFiles(latest))
		require.Positive(t, disk.CountBytes(foreignPath))
	})
}
