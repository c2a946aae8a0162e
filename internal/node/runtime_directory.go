package node

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minRegularUserID is the first UID whose files in /dev/shm systemd-logind deletes at a logout.
const minRegularUserID = 1000

// UseDefaultRuntimeDirectory selects a private directory that survives a logout, and that
// no process uses after a reboot. journal/runtime-directory.md compares the locations.
func (c *Config) UseDefaultRuntimeDirectory() {
	userID, memoryParent := os.Geteuid(), os.TempDir()
	if runtime.GOOS == "linux" {
		memoryParent = "/dev/shm"
	}
	switch {
	case userID == 0:
		c.selectRuntimeDirectory("/run", memoryParent, readBootName())
	case userID >= minRegularUserID:
		c.selectRuntimeDirectory("/tmp", memoryParent, readBootName())
	default: // a service's user, whose /tmp may last for only one process
		c.selectRuntimeDirectory("", memoryParent, "")
	}
}

// selectRuntimeDirectory prefers parent, which a reboot need not clear, to memoryParent, a tmpfs.
func (c *Config) selectRuntimeDirectory(parent, memoryParent, bootName string) {
	name := fmt.Sprintf("churnlog-%d", os.Geteuid())
	directory := filepath.Join(memoryParent, name)
	if bootName != "" && unix.Access(parent, unix.W_OK) == nil {
		directory = filepath.Join(parent, name+"-"+bootName)
	}
	c.RuntimeDirectory, c.CheckRuntimeDirectory = directory, checkPrivateDirectory
}

// readBootName returns a name that changes when the machine reboots or the container
// restarts, or "" if the system has none.
func readBootName() string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	// Containers share the kernel's boot ID, but not process 1, which only hidepid conceals.
	var initStat procfs.ProcStat
	if initProcess, err := procfs.NewProc(1); err == nil {
		initStat, _ = initProcess.Stat()
	}
	return fmt.Sprintf("%s-%d", strings.TrimSpace(string(bootID)), initStat.Starttime)
}

// checkPrivateDirectory fails if another user could forge or delete a marker in path.
func checkPrivateDirectory(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); !info.IsDir() || ownerID != os.Geteuid() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("%q has owner %d and mode %s: expected a directory that only user %d can write", path, ownerID, info.Mode(), os.Geteuid())
	}
	return nil
}
