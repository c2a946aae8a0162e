package hugepage

import (
	"bytes"
	"errors"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapseKeepsContentAndSkipsSparseRanges(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 5*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	aligned := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePageBytes:][:4*hugePageBytes]
	start, expected := uintptr(unsafe.Pointer(&aligned[0])), bytes.Repeat([]byte{7}, 2*hugePageBytes)
	copy(aligned, expected)

	mappingStart, mappingEnd, err := findMapping(start)
	require.NoError(t, err)
	require.LessOrEqual(t, mappingStart, start)
	require.GreaterOrEqual(t, mappingEnd, start+uintptr(len(aligned)))

	if err := collapseRange(start, start+uintptr(len(aligned)), func() bool { return true }); !errors.Is(err, unix.ENOMEM) && !errors.Is(err, errors.ErrUnsupported) {
		require.NoError(t, err)
	}
	require.True(t, isMostlyResident(start+hugePageBytes))
	require.False(t, isMostlyResident(start+2*hugePageBytes))
	require.True(t, bytes.Equal(expected, aligned[:len(expected)]))
}
