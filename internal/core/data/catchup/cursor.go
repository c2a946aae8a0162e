package catchup

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	cursorFileName      = "catchup.cursor"
	cursorFormatVersion = 1
)

// cursor records which bytes of a directory are valid. File sizes cannot: after a
// power loss, a file may have its full size and lack any unsynced sector.
type cursor struct {
	// Index is that of the newest manifest from which Files has names.
	Index raft.Index              `cbor:"1,keyasint"`
	Files map[string]fileProgress `cbor:"2,keyasint"` // by name
	// Generation is that of the sources. Another one may have other bytes at the same positions.
	Generation raft.Generation `cbor:"9,keyasint,omitempty"`
}

type fileProgress struct {
	// SizeBytes is the length of the valid prefix.
	SizeBytes int64 `cbor:"1,keyasint"`
	// IsExclusive means that the machine has not reached the file, so the transfer may unlink it.
	IsExclusive bool `cbor:"2,keyasint,omitempty"`
}

// loadCursor resumes the transfer of an earlier process. Whatever is unreadable or
// inconsistent is copied again.
func (d *destination) loadCursor() error {
	stored, err := vfs.ReadDocument[cursor](d.config.FS, d.getPath(cursorFileName), cursorFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		d.config.Logger.Warn("discarded a catch-up cursor", "error", err)
	}
	if stored.Generation != d.progress.Generation {
		stored = cursor{}
	}
	d.progress.Index = stored.Index
	for _, name := range slices.Sorted(maps.Keys(stored.Files)) {
		if file := stored.Files[name]; isMachineFileName(name) && file.SizeBytes >= 0 && d.hasBytes(name, file.SizeBytes) {
			d.progress.Files[name] = file
		}
	}
	// A discarded entry must not survive until its file has grown to that size again.
	return d.saveCursor()
}

func (d *destination) hasBytes(name string, minBytes int64) bool {
	sizeBytes, err := vfs.GetFileSize(d.config.FS, d.getPath(name))
	return err == nil && sizeBytes >= minBytes
}

func (d *destination) saveCursor() error {
	if err := d.syncAll(); err != nil {
		return err
	}
	d.unsavedBytes, d.hasCursorFile = 0, true
	return vfs.WriteDocument(d.config.FS, d.getPath(cursorFileName), cursorFormatVersion, d.progress)
}

func (d *destination) removeCursor() error {
	err := errors.Join(d.removeFile(cursorFileName), d.removeFile(cursorFileName+vfs.TemporarySuffix))
	if err != nil || !d.hasCursorFile {
		return err
	}
	d.hasCursorFile = false
	return d.config.FS.SyncDirectory(d.directory)
}
