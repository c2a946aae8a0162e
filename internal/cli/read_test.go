package cli

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// backgroundCommand is a command that runs until it is interrupted.
type backgroundCommand struct {
	t        *testing.T
	stdout   *bufio.Scanner
	cancel   context.CancelFunc
	outcomes chan commandOutcome
}

func (s testShell) startCommand(commandLine string) *backgroundCommand {
	ctx, cancel := context.WithCancel(nodetest.NewContext(s.t))
	output, stdout := io.Pipe()
	command := &backgroundCommand{t: s.t, stdout: bufio.NewScanner(output), cancel: cancel, outcomes: make(chan commandOutcome, 1)}
	go func() {
		defer stdout.Close()
		command.outcomes <- s.runWithStreams(ctx, commandLine, strings.NewReader(""), stdout)
	}()
	return command
}

func (c *backgroundCommand) waitForLine(substring string) string {
	c.t.Helper()
	for c.stdout.Scan() {
		if strings.Contains(c.stdout.Text(), substring) {
			return c.stdout.Text()
		}
	}
	c.t.Fatalf("the command ended without printing %q: %+v", substring, <-c.outcomes)
	return ""
}

func (c *backgroundCommand) waitForExit(expectedStatus int) {
	c.t.Helper()
	outcome := <-c.outcomes
	require.Equal(c.t, expectedStatus, outcome.exitStatus, outcome.stderr)
}

func TestReadSelectsPartitionsAndFormats(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "--partition 2 --key-separator tab", "k\t\xff\tv\n")
	require.Equal(t, "k=\xff\tv\n", shell.requireExit(exitSuccess, "read events --key-separator =").stdout)
	require.Regexp(t, `^{"partition":2,"offset":0,"timestamp_ms":\d+,"key":"k","value_base64":"/wl2"}\n$`,
		shell.requireExit(exitSuccess, "read events --json").stdout)
	require.Empty(t, shell.requireExit(exitSuccess, "read events --partition 0").stdout)

	shell.requireAppend(exitSuccess, "--spread", strings.Repeat("a\n", 8))
	require.Equal(t, "a\na\n", shell.requireExit(exitSuccess, "read events --partition 3").stdout)
	require.Contains(t, shell.requireExit(exitFailure, "read absent").stderr, "topic not found")
}

func TestFollowEndsWithAnInterruptOrItsTopic(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	interrupted, orphaned := shell.startCommand("read events --follow"), shell.startCommand("read events --follow")
	for _, line := range []string{"first", "second"} {
		shell.requireAppend(exitSuccess, "", line)
		interrupted.waitForLine(line)
		orphaned.waitForLine(line)
	}
	interrupted.cancel()
	interrupted.waitForExit(exitSuccess)
	shell.requireExit(exitSuccess, "topic delete events --yes")
	orphaned.waitForExit(exitFailure)
}

func TestUnreachableBrokersAreNamed(t *testing.T) {
	address := nodetest.FindFreeAddresses(t, 1)[0]
	outcome := testShell{t: t}.requireExit(exitFailure, "read events --timeout 200ms --brokers "+address)
	require.Contains(t, outcome.stderr, "--brokers "+address)
}
