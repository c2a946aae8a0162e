package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func runCommand(arguments ...string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.Execute()
	return output.String(), err
}

func writeSummary(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "summary.json")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestMergedReplaysEqualOneRun(t *testing.T) {
	expected, err := runCommand("run", "--first-seed", "2", "--seeds", "2")
	require.NoError(t, err)
	arguments := []string{"merge"}
	for _, seed := range []string{"2", "3"} {
		summary, err := runCommand("replay", seed)
		require.NoError(t, err)
		arguments = append(arguments, writeSummary(t, summary))
	}
	actual, err := runCommand(arguments...)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestViolationFailsTheCommand(t *testing.T) {
	_, err := runCommand("merge", writeSummary(t, `{"seed_count": 9, "violations": [{"seed": 7, "check": "order"}]}`))
	require.ErrorContains(t, err, "seed 7 failed the order check")
	_, err = runCommand("run", "--seeds", "1", "--seed-timeout", "1ns")
	require.ErrorContains(t, err, "seed 1 failed the hang check")
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for _, arguments := range [][]string{{"run", "--parallel", "0"}, {"replay", "x"}, {"merge", writeSummary(t, "")}} {
		_, err := runCommand(arguments...)
		require.Error(t, err, "%v", arguments)
	}
}
