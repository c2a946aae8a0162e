package vfstest

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
)

// Operation is a kind of call to the file system.
type Operation string

// The operations that a Fault observes.
const (
	OperationOpen          Operation = "open"
	OperationCreate        Operation = "create"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationLock          Operation = "lock"
	OperationMap           Operation = "map"
	OperationGetUsage      Operation = "get usage"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSize          Operation = "get size"
	OperationSync          Operation = "sync"
	OperationTruncate      Operation = "truncate"
	OperationWriteback     Operation = "start writeback"
	OperationStore         Operation = "store"
)

// Fault runs before every operation. If it returns an error, the operation fails
// with that error and has no effect. It may call the methods of FS that are not
// part of vfs.FS, such as Clone.
type Fault func(operation Operation, path string) error

// SetFault replaces the fault. Nil removes it.
func (f *FS) SetFault(fault Fault) { f.fault.Store(&fault) }

// SetCapacity sets the volume size that GetUsage reports. It limits no write.
func (f *FS) SetCapacity(capacityBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacityBytes = capacityBytes
}

// CrashProcess closes every file, lock and mapping. Unsynced changes stay visible,
// as they do in the page cache, and a later power loss can still drop them.
func (f *FS) CrashProcess() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.handles)
}

// LosePower crashes the process, removes RuntimeDirectory and drops unsynced
// changes: all of them if random is nil, and otherwise a random subset of the
// sectors, sizes and directory entries.
func (f *FS) LosePower(random *rand.Rand) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.handles)
	f.root.dropUnsynced(random)
	f.replaceTree(RuntimeDirectory, nil)
}

// Clone returns an independent copy without the fault, in the state that a process
// crash would leave now.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New()
	clone.root, clone.capacityBytes = f.root.cloneTree(map[*inode]*inode{}), f.capacityBytes
	return clone
}

// Backup is an immutable copy of a directory at one instant.
type Backup struct {
	directory string
	root      *inode // nil if the directory did not exist
}

// Backup copies directory, including its unsynced changes.
func (f *FS) Backup(directory string) *Backup {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	backup := &Backup{directory: directory}
	if node, err := f.findInode(directory); err == nil {
		backup.root = node.cloneTree(map[*inode]*inode{})
		backup.root.syncTree()
	}
	return backup
}

// Restore durably replaces the directory of backup, which may come from another FS.
func (f *FS) Restore(backup *Backup) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(backup.directory, backup.root.cloneTree(map[*inode]*inode{}))
}

// RestoreUnsynced is Restore by a program that syncs nothing below the directory, such as tar.
func (f *FS) RestoreUnsynced(backup *Backup) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(backup.directory, backup.root.copyUnsynced())
}

// Wipe durably removes directory and everything below it.
func (f *FS) Wipe(directory string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(directory, nil)
}

// FlipBit inverts one bit of the byte at offset, as media damage would.
func (f *FS) FlipBit(path string, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findFile(path)
	if err == nil && (offset < 0 || offset >= int64(len(node.content))) {
		err = fs.ErrInvalid
	}
	if err != nil {
		return fmt.Errorf("flip a bit of %q at byte offset %d: %w", path, offset, err)
	}
	node.content[offset] ^= 1 << (offset % 8)
	return nil
}

// MakeUnreadable fails the reads of the byte at offset with a medium error, until it is overwritten.
func (f *FS) MakeUnreadable(path string, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findFile(path)
	if err == nil {
		node.unreadableOffsets = append(node.unreadableOffsets, offset)
	}
	return err
}

// AbandonWrites does to the file at path, if it exists, what Linux does when an fsync
// fails. The unsynced bytes stay readable, but a later sync makes them durable only
// if they have been written again.
func (f *FS) AbandonWrites(path string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node, err := f.findFile(path); err == nil {
		node.abandonContent()
	}
}

// CountOpenFiles returns the number of open files, locks and mappings.
func (f *FS) CountOpenFiles() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.handles)
}

// CountBytes returns the total size of the files at or below path.
func (f *FS) CountBytes(path string) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findInode(path)
	if err != nil {
		return 0
	}
	return node.countBytes()
}

// replaceTree durably binds path to node, or removes path if node is nil.
func (f *FS) replaceTree(path string, node *inode) {
	if len(splitPath(path)) == 0 {
		if f.root = node; node == nil {
			f.root = newDirectory()
		}
		return
	}
	parentPath, name := filepath.Split(filepath.Clean(path))
	parent := f.root
	for _, ancestorName := range splitPath(parentPath) {
		if parent.entries[ancestorName] == nil {
			parent.changeEntries(link{ancestorName, newDirectory()})
		}
		parent.syncEntries()
		parent = parent.entries[ancestorName]
	}
	parent.changeEntries(link{name, node})
	parent.syncEntries()
}
