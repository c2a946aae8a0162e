//go:build !linux

package osfs

import (
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// NewAsyncWriter returns fallback, because the cheaper writer needs Linux.
func (osFS) NewAsyncWriter(_ sched.Queue, fallback vfs.AsyncWriter) vfs.AsyncWriter { return fallback }
