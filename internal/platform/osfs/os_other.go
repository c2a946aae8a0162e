//go:build !linux

package osfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// getBlockBytes returns the unit of the block counts of volume.
func getBlockBytes(volume *unix.Statfs_t) uint64 { return uint64(volume.Bsize) }

// StartWriteback does nothing, because only Linux has the system call. Sync is
// that of os.File, which uses F_FULLFSYNC on macOS.
func (osFile) StartWriteback(_, _ int64) error { return nil }

// DropCache does nothing, for the same reason.
func (osFile) DropCache(_, _ int64) {}

// BypassCache does nothing, for the same reason.
func (osFile) BypassCache() {}

// Allocate fails, for the same reason.
func (osFile) Allocate(int64) error { return errors.ErrUnsupported }

// PunchHole fails, for the same reason.
func (osFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }

// DisableReadahead does nothing, for the same reason.
func (osFile) DisableReadahead() {}

// ReadDirect uses the cache, for the same reason.
func (f osFile) ReadDirect(destination []byte, offset int64) (int, error) {
	return f.ReadAt(destination, offset)
}

// isInMemory assumes a disk.
func isInMemory(string) bool { return false }

func (osFile) finishWriteback(_, _ int64) error { return nil }
