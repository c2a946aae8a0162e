package vfs

import (
	"errors"
	"syscall"
)

// IsUnreadable reports whether a read failed because the device or the file system
// has lost the data, as with a bad sector or a failed checksum of its own.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}
