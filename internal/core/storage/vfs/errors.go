package vfs

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// allocatingOperations are the values of fs.PathError.Op that lose nothing when they fail.
var allocatingOperations = []string{"open", "create", "mkdir", "rename", "write", "truncate"}

// errnoUnclean is EUCLEAN, with which Linux reports a damaged inode. No other system has that number.
const errnoUnclean = syscall.Errno(117)

// IsNoSpace reports whether an operation failed for lack of space or quota, and may be
// repeated. That never holds for a sync, after which the kernel may have dropped pages.
func IsNoSpace(err error) bool {
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		return slices.Contains(allocatingOperations, pathErr.Op) && isNoSpaceCode(pathErr)
	}
	renameErr, isRenameErr := errors.AsType[*os.LinkError](err)
	return isRenameErr && isNoSpaceCode(renameErr)
}

// NewNoSpaceError returns the error of a write to path that lacks space.
func NewNoSpaceError(path string) error {
	return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
}

func isNoSpaceCode(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnreadable reports whether the device or the file system has failed to supply stored data. That
// is every error code of a read but ENOMEM, because direct I/O returns the codes of the block layer.
func IsUnreadable(err error) bool {
	code, hasCode := errors.AsType[syscall.Errno](err)
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr && pathErr.Op == "read" {
		return hasCode && code != syscall.ENOMEM
	}
	return code == syscall.EIO || code == syscall.EBADMSG || code == errnoUnclean
}

// isForeignDirectoryError reports whether SyncDirectory failed on a directory that
// is unreadable or on a read-only volume, in which MkdirAll created nothing.
func isForeignDirectoryError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}
