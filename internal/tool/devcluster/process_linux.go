package devcluster

import "syscall"

// newProcessAttributes ties a child to its parent. In a process group of its own it
// does not receive the terminal's SIGINT, so the parent decides when it stops.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
