//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a child in its parent's process group. Without a
// parent-death signal, the terminal's signals then still end it.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
