package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestEnvironmentFillsOmittedFlags(t *testing.T) {
	command := &cobra.Command{Use: "test", Version: "1"}
	flags := command.Flags()
	name, zone, dataDirectory := flags.String("name", "", ""), flags.String("zone", "default", ""), flags.String("data-dir", "", "")
	partitionCount, isInsecure := flags.Int("partitions", 1, ""), flags.Bool("insecure", false, "")
	normalizeFlags(command)
	command.InitDefaultVersionFlag()
	environment := map[string]string{
		"CHURNLOG_NAME":       "from-environment",
		"CHURNLOG_ZONE":       " ",
		"CHURNLOG_DATA_DIR":   "\ufeff/var/lib/churn log\r\n",
		"CHURNLOG_PARTITIONS": "010",
		"CHURNLOG_INSECURE":   "tRUE\r",
		"CHURNLOG_VERSION":    "1.2.3",
	}

	require.NoError(t, flags.Parse([]string{"--name", " from-flag "}))
	require.NoError(t, applyEnvironment(flags, func(name string) string { return environment[name] }))

	require.Equal(t, "from-flag", *name)
	require.Equal(t, "default", *zone)
	require.Equal(t, "/var/lib/churn log", *dataDirectory)
	require.Equal(t, 10, *partitionCount)
	require.True(t, *isInsecure)
}

func TestInvalidEnvironmentVariableIsUsageError(t *testing.T) {
	shell := testShell{t: t, environment: map[string]string{"CHURNLOG_INSECURE": "maybe"}}
	require.Regexp(t, "CHURNLOG_INSECURE.*expected true or false", shell.requireExit(exitUsage, "serve").stderr)
}
