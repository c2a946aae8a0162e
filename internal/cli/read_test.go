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
	require.Regexp(t, `(?s)waiting for topic "absent" to be created.*topic not found`, shell.requireExit(exitFailure, "read absent").stderr)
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
	address := nodetest.ReservePorts(t).KafkaAddress
	outcome := testShell{t: t}.requireExit(exitFailure, "read events --timeout 200ms --brokers "+address)
	require.Contains(t, outcome.stderr, "--brokers "+address)
}

func TestReadStartsAtAnOffsetOrTime(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "--json", `{"value":"a","timestamp_ms":1700000000000}
		{"value":"b","timestamp_ms":1700000001000}
		{"value":"c"}`)
	for flags, expected := range map[string]string{
		"--start-offset 1": "b c", "--start-offset 3": "", "--start-offset 9": "",
		"--tail 0": "", "--tail 1": "c", "--tail 9": "a b c",
		"--start-time 1700000000001": "b c", "--start-time 2023-11-14T23:13:21+01:00": "b c", "--start-time 1h": "c",
		"--start-time 1969-12-31T23:59:59.999Z": "a b c", "--start-time 2200-01-01T00:00:00Z": "",
	} {
		require.Equal(t, strings.Fields(expected), strings.Fields(shell.requireExit(exitSuccess, "read events "+flags).stdout), flags)
	}
	for _, flags := range []string{
		"--start-offset -1", "--tail -1", "--tail 1 --start-offset 1", "--start-time 2023-11-14T22:13:21", "--start-time 1700000000", "--start-time 0",
	} {
		shell.requireExit(exitUsage, "read events "+flags)
	}
}

func TestFollowWaitsForItsOffsetAndFindsAddedPartitions(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "", "skipped\n0\n")
	follower := shell.startCommand("read events --follow --start-offset 1")
	require.Equal(t, "0", follower.waitForLine(""))
	shell.requireExit(exitSuccess, "topic alter events --partitions 5")
	for _, partition := range []string{"1", "4"} {
		shell.requireAppend(exitSuccess, "--partition "+partition, "skipped\n"+partition)
		require.Equal(t, partition, follower.waitForLine(""))
	}
	follower.cancel()
	follower.waitForExit(exitSuccess)
}

func TestReadOmitsAPartitionThatIsAddedAfterItsFirstRecord(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "", "earlier\n")
	stdout := &callbackWriter{beforeFirstWrite: func() {
		shell.requireExit(exitSuccess, "topic alter events --partitions 5")
		shell.requireAppend(exitSuccess, "--partition 4", "later\n")
	}}
	outcome := shell.runWithStreams(nodetest.NewContext(t), "read events", strings.NewReader(""), stdout)
	require.Equal(t, "earlier\n", stdout.written.String())
	if !strings.Contains(outcome.stderr, "read it again") { // a busy machine can exceed partitionCountTimeout
		require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
	}
}

type callbackWriter struct {
	beforeFirstWrite func()
	written          strings.Builder
}

func (w *callbackWriter) Write(data []byte) (int, error) {
	if w.written.Len() == 0 {
		w.beforeFirstWrite()
	}
	return w.written.Write(data)
}
