//go:build !linux

package hugepage

import "errors"

func collapseHeap(func() bool) error { return errors.ErrUnsupported }
