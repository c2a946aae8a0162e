// Package volume gives a node its own ext4 file system on a loop device, which can fill up and lose unsynced writes. It needs root.
package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	imageSize, blockBytes = "2G", 4096
	loopDeviceMajor       = 7
	// shutdownRequest is EXT4_IOC_SHUTDOWN, and withoutLogFlush is EXT4_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest, withoutLogFlush = 0x8004587d, 2
)

// Volume is the directory at which the image beside it is mounted.
type Volume string

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

// Create formats and mounts a sparse image. The caller must call Unmount.
func (v Volume) Create() error {
	if err := errors.Join(os.MkdirAll(string(v), 0o700), runProgram("mkfs.ext4", "-q", "-m", "0", "-b", fmt.Sprint(blockBytes), string(v)+".img", imageSize)); err != nil {
		return err
	}
	return v.Mount()
}

// Mount replays the journal. The commit interval keeps the kernel from syncing metadata by itself.
func (v Volume) Mount() error {
	return runProgram("mount", "-o", "loop,discard,noauto_da_alloc,commit=300", string(v)+".img", string(v))
}

// Unmount waits until no file is open.
func (v Volume) Unmount(ctx context.Context) error {
	return poll.WaitUntil(ctx, func() error { return unix.Unmount(string(v), 0) })
}

// CutPower drops all unsynced writes. Every later access fails until Unmount and Mount.
func (v Volume) CutPower() error {
	root, err := os.Open(string(v))
	if err != nil {
		return err
	}
	defer root.Close()
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(string(v)), &parent)); err != nil {
		return err
	}
	// The request must reach no other file system.
	if own.Dev == parent.Dev || unix.Major(uint64(own.Dev)) != loopDeviceMajor { //nolint:unconvert // Dev has 32 bits on Darwin.
		return fmt.Errorf("%s is not the mount point of a loop device", v)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutLogFlush)
}

func (v Volume) getFillerPath() string { return filepath.Join(string(v), "filler") }

// Fill allocates every free block, as another program might. It can be repeated.
func (v Volume) Fill() error {
	command := exec.Command("fallocate", "--length", imageSize, v.getFillerPath())
	command.Env = append(os.Environ(), "LC_ALL=C")
	if output, err := command.CombinedOutput(); !bytes.Contains(output, []byte("No space left")) {
		return fmt.Errorf("fallocate on %s: expected ENOSPC, actual %q: %w", v, output, err)
	}
	return nil
}

// Free undoes Fill.
func (v Volume) Free() error { return os.Remove(v.getFillerPath()) }
