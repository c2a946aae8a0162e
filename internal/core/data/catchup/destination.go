package catchup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// syncIntervalChunks bounds the unsynced bytes of a transfer in the page cache, and so the bulk
	// writes that a sync of the WAL can find ahead of it. Their writeback starts at once.
	syncIntervalChunks = 8
	// cursorIntervalChunks bounds what is copied again after a restart.
	cursorIntervalChunks = 64
)

// errSyncFailed marks an error that a retry would hide: the kernel reports a
// failed writeback once, and may then treat the lost pages as clean.
var errSyncFailed = errors.New("sync failed")

// destination is the disk side of a transfer. Its methods block, and are called
// one at a time. It writes in place, beside the open machine.
type destination struct {
	config    *Config
	directory string
	// progress describes written bytes. All are durable, except for the end of file.
	progress      cursor
	localFiles    []statemachine.File // of the open machine, when it was last observed
	obsoleteNames []string            // removed from progress and not yet unlinked

	file          vfs.File // nil between files
	fileName      string
	unsyncedBytes int64 // of file
	cachedBytes   int64 // those of unsyncedBytes that have not bypassed the page cache
	unsavedBytes  int64 // written since the cursor was saved
	syncErr       error

	isPrepared       bool
	hasDirectory     bool
	hasUnsyncedNames bool
	hasCursorFile    bool
}

func newDestination(config *Config, directory string, generation raft.Generation) *destination {
	return &destination{config: config, directory: directory, progress: cursor{Generation: generation, Files: map[string]fileProgress{}}}
}

// prepare finds, once, the durable prefixes that the machine and earlier transfers wrote.
func (d *destination) prepare(local statemachine.Snapshot, neededFiles []statemachine.File) error {
	if d.isPrepared {
		return nil
	}
	durableFiles := local.Files()
	switch err := local.Sync(); {
	case err == nil:
	case !vfs.IsNoSpace(err):
		return d.recordSyncResult(err)
	case len(neededFiles) > 0 && slices.ContainsFunc(durableFiles, func(file statemachine.File) bool { return file.Name == neededFiles[0].Name }):
		return err
	default: // the installation makes all files of the machine obsolete, which frees the space
		durableFiles = nil
	}
	if err := d.loadCursor(); err != nil {
		return err
	}
	d.localFiles, d.isPrepared = local.Files(), true
	for _, file := range durableFiles {
		d.progress.Files[file.Name] = fileProgress{SizeBytes: max(file.SizeBytes, d.progress.Files[file.Name].SizeBytes)}
	}
	return nil
}

// listMissingRanges returns the newest file first. The oldest are the ones that
// retention may delete during the round, which would waste their copy.
func (d *destination) listMissingRanges(files []statemachine.File) []fileRange {
	var missing []fileRange
	for _, file := range slices.Backward(files) {
		if offset := d.progress.Files[file.Name].SizeBytes; offset < file.SizeBytes {
			missing = append(missing, fileRange{Name: file.Name, Offset: offset, SizeBytes: file.SizeBytes - offset})
		}
	}
	return missing
}

// observeLocalFiles gives up exclusive use of all files if the machine has applied
// entries since it was last observed, because it may have reached any of them.
func (d *destination) observeLocalFiles(localFiles []statemachine.File) {
	if slices.Equal(localFiles, d.localFiles) {
		return
	}
	d.localFiles = localFiles
	for name, file := range d.progress.Files {
		d.progress.Files[name] = fileProgress{SizeBytes: file.SizeBytes}
	}
}

// deleteObsoleteFiles unlinks the copied files that retention has since deleted at
// the source, so a long transfer needs no more space than its result. Files that
// the machine may own are left to its own deletion, which follows a checkpoint.
func (d *destination) deleteObsoleteFiles(latest manifest) error {
	if err := d.finishFile(); err != nil { // an abandoned round may have left one open
		return err
	}
	if latest.Checkpoint.Position.Index < d.progress.Index {
		return nil // a file that this source does not list may be newer, not obsolete
	}
	d.progress.Index = latest.Checkpoint.Position.Index

	obsolete := maps.Clone(d.progress.Files)
	for _, file := range latest.Files {
		delete(obsolete, file.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(obsolete)) {
		delete(d.progress.Files, name)
		if obsolete[name].IsExclusive {
			d.obsoleteNames = append(d.obsoleteNames, name)
		}
	}
	if len(d.obsoleteNames) > 0 && d.hasCursorFile {
		if err := d.saveCursor(); err != nil {
			return err
		}
	}
	for ; len(d.obsoleteNames) > 0; d.obsoleteNames = d.obsoleteNames[1:] {
		if err := d.removeFile(d.obsoleteNames[0]); err != nil {
			return err
		}
	}
	return nil
}

// writeRange extends the prefix of a file.
func (d *destination) writeRange(name string, offset int64, parts [][]byte, endsFile bool) error {
	if expected := d.progress.Files[name].SizeBytes; offset != expected {
		return fmt.Errorf("write %q after a failed write: expected byte offset %d, actual %d", name, expected, offset)
	}
	if err := d.openFile(name); err != nil {
		return err
	}
	isDirect, err := vfs.WriteParts(d.file, parts, offset)
	if err != nil {
		return err
	}
	sizeBytes := vfs.SumPartBytes(parts)
	d.progress.Files[name] = fileProgress{SizeBytes: offset + sizeBytes, IsExclusive: d.progress.Files[name].IsExclusive}
	d.unsyncedBytes += sizeBytes
	d.unsavedBytes += sizeBytes
	if endsFile {
		err = d.finishFile()
	} else if !isDirect {
		err = d.paceWriteback(offset, sizeBytes)
	}
	if err == nil && d.unsavedBytes >= cursorIntervalChunks*d.config.ChunkBytes {
		return d.saveCursor()
	}
	return err
}

func (d *destination) paceWriteback(offset, sizeBytes int64) error {
	if d.cachedBytes += sizeBytes; d.cachedBytes > (syncIntervalChunks-1)*d.config.ChunkBytes { // the next chunk could exceed the interval
		return d.syncFile()
	}
	return d.recordSyncResult(d.file.StartWriteback(offset, sizeBytes))
}

func (d *destination) openFile(name string) error {
	if d.file != nil && d.fileName == name {
		return nil
	}
	if err := d.finishFile(); err != nil {
		return err
	}
	file, err := d.openOrCreateFile(name)
	if err != nil {
		return err
	}
	d.file, d.fileName = file, name
	if _, isKnown := d.progress.Files[name]; !isKnown {
		isLocal := slices.ContainsFunc(d.localFiles, func(local statemachine.File) bool { return local.Name == name })
		d.progress.Files[name] = fileProgress{IsExclusive: !isLocal}
	}
	// Should the machine reach the file after all, the kernel orders its buffered writes with
	// these, or else fails the next sync. The unaligned end of a file is written buffered.
	if d.progress.Files[name].IsExclusive {
		file.BypassCache()
	}
	return nil
}

// openOrCreateFile causes no directory sync for a file with a valid prefix. Its name
// is durable, or else hasUnsyncedNames is set already.
func (d *destination) openOrCreateFile(name string) (vfs.File, error) {
	if d.progress.Files[name].SizeBytes > 0 {
		if file, err := d.config.FS.Open(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	if err := d.ensureDirectory(); err != nil {
		return nil, err
	}
	d.hasUnsyncedNames = true
	return d.config.FS.OpenOrCreate(d.getPath(name))
}

func (d *destination) ensureDirectory() error {
	if d.hasDirectory {
		return nil
	}
	if err := d.config.FS.MkdirAll(d.directory); err != nil {
		return err
	}
	d.hasDirectory = true
	return d.recordSyncResult(d.config.FS.SyncDirectory(filepath.Dir(d.directory)))
}

func (d *destination) syncFile() error {
	if d.unsyncedBytes == 0 {
		return d.syncErr
	}
	d.unsyncedBytes, d.cachedBytes = 0, 0
	defer d.file.DropCache(0, 0)
	return d.recordSyncResult(d.file.Sync())
}

func (d *destination) finishFile() error {
	defer d.closeFile()
	return d.syncFile()
}

// closeFile does not sync.
func (d *destination) closeFile() {
	if d.file != nil {
		d.file.Close()
		d.file = nil
	}
}

// syncAll makes everything that progress describes durable.
func (d *destination) syncAll() error {
	if err := d.syncFile(); err != nil || !d.hasUnsyncedNames {
		return err
	}
	d.hasUnsyncedNames = false
	return d.recordSyncResult(d.config.FS.SyncDirectory(d.directory))
}

// cleanUp leaves only the machine's files in the directory.
func (d *destination) cleanUp() error {
	d.closeFile()
	return d.removeCursor()
}

// removeFile succeeds if the file does not exist.
func (d *destination) removeFile(name string) error {
	if err := d.config.FS.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *destination) getPath(name string) string { return filepath.Join(d.directory, name) }

// recordSyncResult makes the first failed sync fail all later ones, so no cursor
// or checkpoint can claim bytes that it lost.
func (d *destination) recordSyncResult(err error) error {
	if err != nil && d.syncErr == nil {
		d.syncErr = fmt.Errorf("%w: %w", errSyncFailed, err)
	}
	return d.syncErr
}
