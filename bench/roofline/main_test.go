//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureAllPrintsFiguresAndLeavesNoFile(t *testing.T) {
	var output strings.Builder
	m := &machine{directory: t.TempDir(), duration: time.Millisecond, output: &output}
	require.NoError(t, m.measureAll())
	require.Regexp(t, `^([a-z0-9_]+=\d+\n){21}$`, output.String())
	require.Positive(t, m.syncLatency)
	require.Positive(t, m.diskBytesPerSecond)

	require.NoError(t, os.Remove(m.directory))
	require.ErrorIs(t, m.measureDisk(), os.ErrNotExist)
}
