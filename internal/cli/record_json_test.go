package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestJSONRoundTripKeepsEveryPartOfARecord(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 1)
	manyHeaders := strings.Repeat(`{"key":"","value":""},`, 100_000)
	expected := `{"partition":3,"offset":0,"timestamp_ms":1700000000000}
{"partition":3,"offset":1,"timestamp_ms":0,"key":"","value":""}
{"partition":3,"offset":2,"timestamp_ms":-1,"key_base64":"/wA=","value_base64":"gAo="}
{"partition":3,"offset":3,"timestamp_ms":5,"value":" é\r\n\u0000 ","headers":[{"key":"b","value":"1"},{"key":"a"},{"key":"b","value":"2"}]}
{"partition":3,"offset":4,"timestamp_ms":5,"headers":[` + manyHeaders + `{"key_base64":"/w==","value_base64":"/g=="}]}
{"partition":3,"offset":5,"timestamp_ms":5,"value":"` + strings.Repeat(`\u0001`, 1_000_000) + `"}
`
	shell.requireAppend(exitSuccess, "--json", expected)
	require.True(t, expected == shell.requireExit(exitSuccess, "read events --json").stdout)
}

func TestJSONAsEditorsSaveItEqualsCleanInput(t *testing.T) {
	actual, err := scanValues(lineFormat{isJSON: true}, strings.NewReader("\ufeff\r\n{\"value\":\"a\"}\r\n \t\n {\"Value\":\"b\"} "))
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, actual)
}

func TestInvalidJSONRecordNamesTheCause(t *testing.T) {
	for line, expectedMessage := range map[string]string{
		`null`:                              "one whole JSON object",
		`{`:                                 "one whole JSON object",
		`[{"value":"a"}]`:                   "one whole JSON object",
		`{"value":"a"}{"value":"b"}`:        "after the JSON object, at byte offset 13",
		"{\"value\":\"\xe9\"}":              "not UTF-8",
		`{"shipment":7}`:                    `unknown field "shipment"`,
		`{"value":{"shipment":7}}`:          `field "value" cannot be a JSON object`,
		`{"headers":{"a":"b"}}`:             `field "headers" cannot be a JSON object`,
		`{"value_base64":"!"}`:              "base64",
		`{"key":"a","key_base64":"YQ=="}`:   "key and key_base64 are both set",
		`{"headers":[{"key":"a"},{}]}`:      "headers[1]: key is missing",
		`{"partition":-1}`:                  "partition is -1",
		`{"timestamp_ms":1700000000000000}`: "timestamp_ms is 1700000000000000",
	} {
		_, err := parseRecordDocument([]byte(line))
		require.ErrorContains(t, err, expectedMessage, line)
	}
}

// FuzzRecordDocument checks that parsing inverts printing for any bytes.
func FuzzRecordDocument(f *testing.F) {
	f.Add([]byte("\ufffd<\u2028"), []byte{0xed, 0xa0, 0x80})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		expected := &kgo.Record{Key: key, Value: value, Headers: []kgo.RecordHeader{{Key: string(value), Value: key}}, Timestamp: time.UnixMilli(1)}
		line, err := json.Marshal(newRecordDocument(expected))
		require.NoError(t, err)
		actual, err := parseRecordDocument([]byte(escapeJSON(string(line))))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestUnpairedSurrogateEscapeIsRefused(t *testing.T) {
	for _, text := range []string{`\udc80`, `\uD83D`, `\ud83d\u0041`, `\ud83d\ud83d\ude00`, `\ude00\ud83d`, `\\\udcff`} {
		_, err := parseRecordDocument([]byte(`{"key":"` + text + `"}`))
		require.ErrorContains(t, err, "unpaired surrogate", text)
	}
	record, err := parseRecordDocument([]byte(`{"key":"\ud83d\uDE00\\udc80\ufffd"}`))
	require.NoError(t, err)
	require.Equal(t, "\U0001f600\\udc80\ufffd", string(record.Key))
}
