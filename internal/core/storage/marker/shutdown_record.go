package marker

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// The shutdown record is a marker with its owner, followed by the birth time of its own file if that is known.
// A restored record may have been revoked by an entry that no running voter has, so it must not count.
const (
	markerOwnerBytes = 12
	birthTimeBytes   = 8
)

// writeShutdownRecord relies on vfs.ReplaceFile to rename the temporary file that it finds.
func writeShutdownRecord(fileSystem vfs.FS, path string, markerContent []byte) error {
	file, err := fileSystem.OpenOrCreate(path + vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	if birthTime := vfs.GetBirthTime(fileSystem, path+vfs.TemporarySuffix); birthTime != 0 {
		markerContent = binary.NativeEndian.AppendUint64(markerContent, uint64(birthTime))
	}
	return errors.Join(file.Close(), vfs.ReplaceFile(fileSystem, path, markerContent))
}

// VerifyShutdownRecord returns an error that wraps ErrUnproven unless path is the original record of history.
func VerifyShutdownRecord(fileSystem vfs.FS, path string, history *wal.History) error {
	suffix, err := verifyMarkerFile(fileSystem, path, history)
	if len(suffix) == markerOwnerBytes+birthTimeBytes && int64(binary.NativeEndian.Uint64(suffix[markerOwnerBytes:])) != vfs.GetBirthTime(fileSystem, path) {
		return fmt.Errorf("%w: shutdown record %q is a copy", ErrUnproven, path)
	}
	return err
}
