package cli

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// testShell runs commands in process, with a fixed environment.
type testShell struct {
	t           *testing.T
	environment map[string]string
}

type commandOutcome struct {
	exitStatus     int
	stdout, stderr string
}

func newTestShell(t *testing.T, adminAddress string) testShell {
	return testShell{t: t, environment: map[string]string{"CHURNLOG_ADMIN": adminAddress}}
}

func (s testShell) runArguments(ctx context.Context, arguments ...string) commandOutcome {
	var stdout, stderr strings.Builder
	exitStatus := Run(ctx, Process{
		Arguments: arguments,
		Getenv:    func(name string) string { return s.environment[name] },
		Stdin:     strings.NewReader(""),
		Stdout:    &stdout,
		Stderr:    &stderr,
	})
	return commandOutcome{exitStatus, stdout.String(), stderr.String()}
}

// requireExit runs commandLine, whose arguments contain no spaces.
func (s testShell) requireExit(expectedStatus int, commandLine string) commandOutcome {
	s.t.Helper()
	outcome := s.runArguments(nodetest.NewContext(s.t), strings.Fields(commandLine)...)
	require.Equal(s.t, expectedStatus, outcome.exitStatus, "churnlog %s\n%s", commandLine, outcome.stderr)
	return outcome
}

// requireDocument runs commandLine with --json and decodes its output.
func requireDocument[Document any](s testShell, commandLine string) Document {
	s.t.Helper()
	var document Document
	require.NoError(s.t, json.Unmarshal([]byte(s.requireExit(exitSuccess, commandLine+" --json").stdout), &document))
	return document
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	shell := newTestShell(t, nodetest.ReservePorts(t).AdminAddress)
	for commandLine, expectedMessage := range map[string]string{
		"":                                       "a command is required",
		"node":                                   "a command is required",
		"stauts --json":                          "did you mean status?",
		"node drian host-1 --wait":               "did you mean drain?",
		"status now":                             `unexpected argument "now"`,
		"status --absent":                        "unknown flag: --absent",
		"status --wait-for ready":                "expected available, healthy or balanced",
		"status --timeout 30":                    "expected a duration with a unit",
		"status --timeout 0":                     "--timeout must be positive",
		"status --admin ,":                       "--admin needs at least one address",
		"node drain":                             "NAME is required",
		"node drain a b":                         `unexpected argument "b"`,
		"node remove a/b":                        "invalid node name",
		"node remove a --node-id 0":              "--node-id must be positive",
		"node remove a --node-id=":               "expected a decimal integer",
		"node remove a --node-id -1":             "out of range",
		"node check-stop":                        "name or ID is required",
		"node check-stop a b --node-id 1":        "expected 2 node IDs",
		"node maintenance a --ttl 0":             "must be from 1s to 7d",
		"config get speed":                       "expected one of rebalancing,",
		"config set rebalancing":                 "needs a VALUE",
		"config set rebalancing maybe":           "expected on or off",
		"config set transfer-rate 50":            "expected at least 1000",
		"config set disk-limit 1":                "such as 90%",
		"config set disk-limit 99":               "expected 1% to 97%",
		"partition transfer-leader a":            "PARTITION is required",
		"partition transfer-leader a b":          "must be a number",
		"partition transfer-leader a 1 b c":      `unexpected argument "c"`,
		"completion ksh":                         `unknown command "ksh"`,
		"topic trim a --partition 0 --before 7":  "before offset 7; add --yes",
		"topic create __controller":              "reserved for an internal topic",
		"topic create a --partitions 0":          "--partitions is 0 and must be from 1 to 20000",
		"topic create a --replicas 0":            "--replicas is 0 and must be from 1 to 9",
		"topic create a --retention-time 1us":    "multiple of 1ms",
		"topic create a --max-batch-bytes 17MiB": "must be from 1 to 16777228",
		"topic describe ..":                      "invalid topic name",
		"topic alter a":                          "one of --partitions, --replicas",
		"topic delete a":                         "add --yes",
		"serve":                                  "--data-dir is required",
		"serve --cluster-id 12":                  "--cluster-id",
	} {
		outcome := shell.requireExit(exitUsage, commandLine)
		require.Contains(t, outcome.stderr, expectedMessage)
		require.Contains(t, outcome.stderr, "--help` for usage")
		require.Empty(t, outcome.stdout)
	}
}

func TestEveryCommandHasHelpWithExamples(t *testing.T) {
	shell := testShell{t: t}
	var visit func(command *cobra.Command)
	visit = func(command *cobra.Command) {
		help := shell.requireExit(exitSuccess, strings.TrimPrefix(command.CommandPath(), "churnlog")+" --help").stdout
		require.Contains(t, help, "Examples:")
		for _, subcommand := range command.Commands() {
			visit(subcommand)
		}
	}
	visit(newRootCommand())
}
