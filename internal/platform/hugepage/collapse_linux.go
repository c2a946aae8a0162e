package hugepage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	smallPageBytes = 4 << 10
	hugePageBytes  = 2 << 20
	// A range with fewer resident bytes would enlarge the process too much.
	minResidentBytes = hugePageBytes / 4 * 3
	// maxStepBytes share one system call, which interrupts every core.
	maxStepBytes = 8 * hugePageBytes

	modePath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// heapObject locates the heap.
var heapObject atomic.Pointer[[64]byte]

// collapseHeap calls mayContinue before each step. Its error wraps errors.ErrUnsupported if no later call can succeed.
func collapseHeap(mayContinue func() bool) error {
	if mode, _ := os.ReadFile(modePath); !bytes.Contains(mode, []byte("[madvise]")) || os.Getpagesize() != smallPageBytes {
		return fmt.Errorf("%s is %q: %w", modePath, mode, errors.ErrUnsupported)
	}
	heapObject.Store(new([64]byte))
	start, end, err := findMapping(uintptr(unsafe.Pointer(heapObject.Load())))
	if err != nil {
		return err
	}
	return collapseRange(start, end, mayContinue)
}

// findMapping returns the range of the mapping that contains address.
func findMapping(address uintptr) (start, end uintptr, err error) {
	mappings, err := os.ReadFile("/proc/self/maps")
	for line := range bytes.Lines(mappings) {
		if _, scanErr := fmt.Sscanf(string(line), "%x-%x", &start, &end); scanErr == nil && start <= address && address < end {
			return start, end, nil
		}
	}
	return 0, 0, errors.Join(fmt.Errorf("find the mapping of address %#x: %w", address, errors.ErrUnsupported), err)
}

// collapseRange changes no content, so the memory may be in use.
func collapseRange(start, end uintptr, mayContinue func() bool) error {
	for start = (start + hugePageBytes - 1) &^ (hugePageBytes - 1); start+hugePageBytes <= end && mayContinue(); {
		var sizeBytes uintptr
		for sizeBytes < maxStepBytes && start+sizeBytes+hugePageBytes <= end && isMostlyResident(start+sizeBytes) {
			sizeBytes += hugePageBytes
		}
		if sizeBytes > 0 {
			switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, sizeBytes, unix.MADV_COLLAPSE); errno {
			case 0, unix.EAGAIN, unix.EBUSY: // a page was in use for I/O
			case unix.ENOMEM:
				return fmt.Errorf("collapse %d bytes: %w", sizeBytes, errno)
			default: // before Linux 6.1, or disabled for this process
				return fmt.Errorf("collapse %d bytes: %w: %w", sizeBytes, errno, errors.ErrUnsupported)
			}
		}
		start += max(sizeBytes, hugePageBytes)
	}
	return nil
}

func isMostlyResident(hugePageAddress uintptr) bool {
	var states [hugePageBytes / smallPageBytes]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, hugePageAddress, hugePageBytes, uintptr(unsafe.Pointer(&states)))
	residentBytes := 0
	for _, state := range states {
		residentBytes += int(state&1) * smallPageBytes
	}
	return errno == 0 && residentBytes >= minResidentBytes
}
