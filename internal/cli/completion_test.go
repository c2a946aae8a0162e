package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// noFileCompletion is the last line of a completion with cobra.ShellCompDirectiveNoFileComp.
const noFileCompletion = ":4\n"

// completeLine returns what a shell receives if the user presses Tab after commandLine.
func (s testShell) completeLine(commandLine string) string {
	return s.runArguments(s.t.Context(), strings.Split("__complete "+commandLine, " ")...).stdout
}

func TestCompletionOffersTheNamesInTheCluster(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 2)
	shell := newNodeShell(t, c.nodes[0], c.secretFile)
	shell.requireExit(exitSuccess, "topic create orders")
	shell.requireExit(exitSuccess, "user create alice --role read")
	for commandLine, expected := range map[string]string{
		"node drain ":                         "host-0\nhost-1\n",
		"node remove host-0 ":                 "",
		"node check-stop host-0 host-1":       "host-1\n",
		"topic describe ":                     "events\norders\n",
		"topic alter o":                       "orders\n",
		"topic trim o":                        "orders\n",
		"topic delete o":                      "orders\n",
		"verify e":                            "events\n",
		"append e":                            "events\n",
		"read ":                               "events\norders\n",
		"partition transfer-leader events ":   "",
		"partition transfer-leader events 0 ": "host-0\nhost-1\n",
		"user delete ":                        "alice\n",
	} {
		// On a busy machine, one attempt can exceed completionTimeout.
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Equal(t, expected+noFileCompletion, shell.completeLine(commandLine))
		}, nodetest.Timeout, time.Millisecond, commandLine)
	}
}

func TestCompletionWithoutAClusterIgnoresTheCommandTimeout(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t, nodetest.ReservePorts(t).AdminAddress)
	require.Equal(t, noFileCompletion, shell.completeLine("node drain --timeout 1h "))
}

func TestCompletionOmitsRepeatedAndUnsafeNames(t *testing.T) {
	actual, _ := selectCompletions([]string{"a2", "a$(id)", "a\x1b[2J", "a\nb", "a1", "a2", "b"}, "a")
	require.Equal(t, []string{"a1", "a2"}, actual)
}
