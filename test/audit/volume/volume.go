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
	"slices"

	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	volumeSize, deviceSize = "2G", "3G"
	loopDeviceMajor        = 7
	// shutdownRequest is EXT4_IOC_SHUTDOWN, and withoutLogFlush is EXT4_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest, withoutLogFlush = 0x8004587d, 2
)

// Volume is a mount point. Its image is a file of a second file system, whose page cache acts as the device's write cache.
type Volume string

// layer is a file system in an image.
type layer struct{ imagePath, imageSize, mountPoint string }

// listLayers returns the device first.
func (v Volume) listLayers() []layer {
	device := string(v) + "-device"
	return []layer{{device + ".img", deviceSize, device}, {filepath.Join(device, "volume.img"), volumeSize, string(v)}}
}

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

// Create formats and mounts sparse images. The caller must call Unmount.
func (v Volume) Create() error {
	for _, l := range v.listLayers() {
		if err := errors.Join(os.MkdirAll(l.mountPoint, 0o700), runProgram("mkfs.ext4", "-q", "-m", "0", "-b", "4096", l.imagePath, l.imageSize), l.mount()); err != nil {
			return err
		}
	}
	return nil
}

// Mount replays the journals.
func (v Volume) Mount() error {
	for _, l := range v.listLayers() {
		if err := l.mount(); err != nil {
			return err
		}
	}
	return nil
}

// mount sets options that keep the kernel from syncing by itself.
func (l layer) mount() error {
	return runProgram("mount", "-o", "loop,discard,noauto_da_alloc,commit=300", l.imagePath, l.mountPoint)
}

// Unmount waits until no file is open.
func (v Volume) Unmount(ctx context.Context) (err error) {
	for _, l := range slices.Backward(v.listLayers()) {
		err = errors.Join(err, poll.WaitUntil(ctx, func() error { return unix.Unmount(l.mountPoint, 0) }))
	}
	return err
}

// CutPower drops all unsynced writes, also direct ones. Every later access fails until Unmount and Mount.
func (v Volume) CutPower() (err error) {
	for _, l := range v.listLayers() {
		err = errors.Join(err, l.shutDown())
	}
	return err
}

func (l layer) shutDown() error {
	root, err := os.Open(l.mountPoint)
	if err != nil {
		return err
	}
	defer root.Close()
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(l.mountPoint), &parent)); err != nil {
		return err
	}
	// The request must reach no other file system.
	if own.Dev == parent.Dev || unix.Major(uint64(own.Dev)) != loopDeviceMajor { //nolint:unconvert // Dev has 32 bits on Darwin.
		return fmt.Errorf("%s is not the mount point of a loop device", l.mountPoint)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutLogFlush)
}

func (v Volume) getFillerPath() string { return filepath.Join(string(v), "filler") }

// Fill allocates every free block, as another program might. It can be repeated.
func (v Volume) Fill() error {
	command := exec.Command("fallocate", "--length", volumeSize, v.getFillerPath())
	command.Env = append(os.Environ(), "LC_ALL=C")
	if output, err := command.CombinedOutput(); !bytes.Contains(output, []byte("No space left")) {
		return fmt.Errorf("fallocate on %s: expected ENOSPC, actual %q: %w", v, output, err)
	}
	return nil
}

// Free undoes Fill.
func (v Volume) Free() error { return os.Remove(v.getFillerPath()) }
