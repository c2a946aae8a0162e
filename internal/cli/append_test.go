package cli

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// startTopic returns a shell for a new cluster with the topic "events" of 4 partitions.
func startTopic(t *testing.T, nodeCount int) (testShell, []*nodetest.Node) {
	nodes := nodetest.StartCluster(t, nodeCount)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.environment["CHURNLOG_BROKERS"] = nodes[0].KafkaListenAddress
	shell.requireExit(exitSuccess, "topic create events --partitions 4")
	return shell, nodes
}

// runWithStreams leaves the stdout field of its outcome empty.
func (s testShell) runWithStreams(ctx context.Context, commandLine string, stdin io.Reader, stdout io.Writer) commandOutcome {
	return s.runProcess(ctx, strings.Fields(commandLine), stdin, stdout)
}

func (s testShell) runProcess(ctx context.Context, arguments []string, stdin io.Reader, stdout io.Writer) commandOutcome {
	var stderr strings.Builder
	exitStatus := Run(ctx, Process{
		Arguments: arguments,
		Getenv:    func(name string) string { return s.environment[name] },
		Stdin:     stdin,
		Stdout:    stdout,
		Stderr:    &stderr,
	})
	return commandOutcome{exitStatus: exitStatus, stderr: stderr.String()}
}

func (s testShell) requireAppend(expectedStatus int, flags, input string) (stderr string) {
	s.t.Helper()
	outcome := s.runWithStreams(nodetest.NewContext(s.t), "append events "+flags, strings.NewReader(input), io.Discard)
	require.Equal(s.t, expectedStatus, outcome.exitStatus, outcome.stderr)
	return outcome.stderr
}

func scanValues(format lineFormat, input io.Reader) (values []string, err error) {
	format.maxLineBytes = 16
	err = format.scanRecords(input, func(_ int64, record *kgo.Record) error {
		values = append(values, string(record.Value))
		return nil
	})
	return values, err
}

func TestInputAsEditorsSaveItEqualsCleanInput(t *testing.T) {
	for _, input := range []string{"a\n b \n", "a\n b ", "a\r\n b \r\n", "a\r\r\n b \r\r\n", "\ufeffa\n b \n", "\ufeff\r\n\na\n\r\n b \n\n"} {
		actual, err := scanValues(lineFormat{}, iotest.OneByteReader(strings.NewReader(input)))
		require.NoError(t, err)
		require.Equal(t, []string{"a", " b "}, actual, "input %q", input)
	}
}

func TestLinesThatEndInACarriageReturnAreRefused(t *testing.T) {
	plain, keyed, document := lineFormat{}, lineFormat{keySeparator: "="}, lineFormat{isJSON: true}
	for _, test := range []struct {
		format              lineFormat
		input, expectedLine string
		expectedCount       int
	}{
		{plain, "a\rb\r", "line 1", 0},
		{plain, "\na\rb\n", "line 2", 0},
		{plain, strings.Repeat("a\r", 100), "line 1", 0},
		{keyed, "k=a\rk=b\r", "line 1", 0},
		{keyed, "k=a\nk=b\rk=c\n", "line 2", 1},
		{document, "{}\n{}\r{}\r", "line 2", 1},
	} {
		actual, err := scanValues(test.format, iotest.OneByteReader(strings.NewReader(test.input)))
		require.ErrorIs(t, err, errLoneCarriageReturn, "input %q", test.input)
		require.ErrorContains(t, err, test.expectedLine+":")
		require.Len(t, actual, test.expectedCount)
	}
	actual, err := scanValues(plain, strings.NewReader("copying\n10%\r20%\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"copying", "10%\r20%"}, actual)
}

func TestRawInputKeepsEveryByte(t *testing.T) {
	actual, err := scanValues(lineFormat{isRaw: true}, strings.NewReader("\xff\xfea\r\n\nb"))
	require.NoError(t, err)
	require.Equal(t, []string{"\xff\xfea\r", "", "b"}, actual)
}

func TestInvalidInputNamesItsLine(t *testing.T) {
	_, err := scanValues(lineFormat{}, strings.NewReader("\xff\xfea\x00"))
	require.ErrorContains(t, err, "UTF-16")
	for expectedMessage, rest := range map[string]io.Reader{
		"line 3: the key separator": strings.NewReader(" \nb\nk=c\n"),
		"line 2 exceeds":            strings.NewReader("k=" + strings.Repeat("b", 16)),
		"read line 2":               io.MultiReader(strings.NewReader("k=truncated"), iotest.ErrReader(io.ErrClosedPipe)),
	} {
		actual, err := scanValues(lineFormat{keySeparator: "="}, io.MultiReader(strings.NewReader("k=a\n"), rest))
		require.ErrorContains(t, err, expectedMessage)
		require.Equal(t, []string{"a"}, actual)
	}
}

func TestReadReturnsLinesInTheOrderOfTheirAppends(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	require.Empty(t, shell.requireExit(exitSuccess, "read events").stdout)
	var input strings.Builder
	for number := range 2 * maxUnacknowledgedRecordCount {
		fmt.Fprintln(&input, "line", number)
	}
	require.Contains(t, shell.requireAppend(exitSuccess, "", input.String()), "appended 200,000 records")

	longestLine := strings.Repeat("x", 1000-batchOverheadBytes) + "\n"
	stderr := shell.requireAppend(exitFailure, "--max-batch-bytes 1000", longestLine+"x"+longestLine+"unsent\n")
	require.Contains(t, stderr, "appended 1 record ")
	require.Contains(t, stderr, "line 2: the record has 901 bytes")
	require.True(t, input.String()+longestLine == shell.requireExit(exitSuccess, "read events").stdout)
}

func TestAppendReportsRefusals(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	require.Contains(t, shell.requireExit(exitFailure, "append absent").stderr, "topic not found")
	require.Contains(t, shell.requireAppend(exitFailure, "--partition 4", ""), "partitions 0 to 3")
	for _, flags := range []string{
		"--partition -1", "--spread --partition 1", "--max-batch-bytes 1", "--timeout 0", "--key-separator=",
		"--header name", "--header =value", "--json --key k", "--json --raw",
	} {
		shell.requireAppend(exitUsage, flags, "")
	}
	require.Contains(t, shell.requireAppend(exitFailure, "--json", `{"partition":4}`), "line 1: partition is 4")
	shell.requireExit(exitSuccess, "topic alter events --max-batch-bytes 10")
	require.Contains(t, shell.requireAppend(exitFailure, "", "a\n"), "line 1: the topic's batch limit")
}

func TestAppendTimesOutWhileItsInputStaysOpen(t *testing.T) {
	t.Parallel()
	shell, nodes := startTopic(t, 1)
	stdin, input := io.Pipe()
	defer input.Close()
	ctx, outcomes := nodetest.NewContext(t), make(chan commandOutcome, 1)
	go func() {
		defer stdin.Close()
		outcomes <- shell.runWithStreams(ctx, "append events --timeout 3s", stdin, io.Discard)
	}()
	fmt.Fprintln(input) // returns once the command has connected
	nodes[0].Stop()
	fmt.Fprintln(input, "a")
	outcome := <-outcomes
	require.Equal(t, exitFailure, outcome.exitStatus)
	require.Contains(t, outcome.stderr, "no acknowledgement for 1 more")
	require.Contains(t, outcome.stderr, "timed out")
}

func TestAppendUsesTheBatchLimitOfItsTopic(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	var expected strings.Builder
	for _, limit := range []int{1000, 3 << 20} {
		incompressible := make([]byte, limit)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible) // never fails
		input := strings.Repeat(base64.StdEncoding.EncodeToString(incompressible)[:limit-batchOverheadBytes]+"\n", 3)
		shell.requireExit(exitSuccess, fmt.Sprint("topic alter events --max-batch-bytes ", limit))
		shell.requireAppend(exitSuccess, "", "\ufeff"+strings.ReplaceAll(input, "\n", "\r\n"))
		expected.WriteString(input)
	}
	require.True(t, expected.String() == shell.requireExit(exitSuccess, "read events").stdout)
}

func TestEqualKeysSelectOnePartitionInEveryFormat(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "--key foobar --header a=1 --header a==,", "flag\n")
	shell.requireAppend(exitSuccess, "--key-separator :", "foobar:separator\n")
	shell.requireAppend(exitSuccess, "--json", `{"key":"foobar","value":"json"}`)
	// The Java client hashes this key to -790332482.
	require.Equal(t, "flag\nseparator\njson\n", shell.requireExit(exitSuccess, "read events --partition 2").stdout)
	require.Contains(t, shell.requireExit(exitSuccess, "read events --json").stdout,
		`"key":"foobar","value":"flag","headers":[{"key":"a","value":"1"},{"key":"a","value":"=,"}]}`)
}

func TestFlagsThatHoldRecordTextKeepWhiteSpace(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	shell.environment["CHURNLOG_PARTITION"] = "0"
	for _, test := range []struct{ flag, value, line, expected string }{
		{"key-separator", ", ", "S,1, a", `"key":"S,1","value":"a"`},
		{"key-separator", " | ", "S1 | a", `"key":"S1","value":"a"`},
		{"key-separator", "\t", "S 1\ta", `"key":"S 1","value":"a"`},
		{"key-separator", " ", "S1 a b", `"key":"S1","value":"a b"`},
		{"key-separator", "\ufeff: \r\n", "S1: a", `"key":"S1","value":"a"`},
		{"key-separator", " Tab ", "S1\ta", `"key":"S1","value":"a"`},
		{"key", " S1\t\r", "a", `"key":" S1\t","value":"a"`},
		{"header", "unit= kg ", "a", `{"key":"unit","value":" kg "}`},
	} {
		variable := environmentPrefix + strings.ToUpper(strings.ReplaceAll(test.flag, "-", "_"))
		for _, arguments := range [][]string{{"--" + test.flag, test.value}, nil} {
			if arguments == nil {
				shell.environment[variable] = test.value
			}
			outcome := shell.runProcess(nodetest.NewContext(t), append([]string{"append", "events"}, arguments...), strings.NewReader(test.line), io.Discard)
			delete(shell.environment, variable)
			require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
			require.Contains(t, shell.requireExit(exitSuccess, "read events --tail 1 --json").stdout, test.expected)
		}
	}
	shell.requireAppend(exitSuccess, "--key S1", "a")
	require.Equal(t, "S1, a\n", shell.runArguments(t.Context(), "read", "events", "--tail", "1", "--key-separator", ", ").stdout)
}

func TestLinesOfJSONKeepTheirOrderAndEndAtTheFirstInvalidOne(t *testing.T) {
	const validCount = 20_000
	var input strings.Builder
	var expected []string
	for index := range validCount {
		expected = append(expected, fmt.Sprint(index))
		fmt.Fprintf(&input, "{\"value\":\"%d\"}\n", index)
	}
	input.WriteString(strings.Repeat("{\"unknown\":1}\n{\"value\":\"later\"}\n", 100))
	for _, reader := range []io.Reader{strings.NewReader(input.String()), iotest.DataErrReader(strings.NewReader(input.String()))} {
		var actual []string
		err := lineFormat{isJSON: true, maxLineBytes: 50_000}.scanRecords(reader, func(_ int64, record *kgo.Record) error {
			actual = append(actual, string(record.Value))
			return nil
		})
		require.ErrorContains(t, err, fmt.Sprintf("line %d: ", validCount+1))
		require.Equal(t, expected, actual)
	}
}
