package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

// FuzzParseDuration compares the parser with time.ParseDuration and with formatDuration.
func FuzzParseDuration(f *testing.F) {
	for _, text := range []string{"0", "500ms", "1H 30M", "1.5d", "1d12h", "106751d23h", "6M", "-1s", "1µs"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		duration, err := parseDuration(text)
		if expected, standardErr := time.ParseDuration(text); standardErr == nil && expected >= 0 {
			require.NoError(t, err)
			require.Equal(t, expected, duration)
		}
		if err == nil {
			actual, err := parseDuration(formatDuration(duration))
			require.NoError(t, err)
			require.Equal(t, duration, actual)
		}
	})
}

// FuzzParseSize checks that formatSize inverts the parser.
func FuzzParseSize(f *testing.F) {
	for _, text := range []string{"0", "1048588", "10 gib", "1.5MiB", "0.5", "1,5GB", "8EiB", "9223372036854775807"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if sizeBytes, err := parseSize[int64](text); err == nil {
			actual, err := parseSize[int64](formatSize(sizeBytes))
			require.NoError(t, err)
			require.Equal(t, sizeBytes, actual)
		}
	})
}

// FuzzDecimalValue compares sizes and durations that have a fraction with integer arithmetic.
func FuzzDecimalValue(f *testing.F) {
	f.Add(uint16(1500))
	f.Add(uint16(4100))
	f.Fuzz(func(t *testing.T, thousandths uint16) {
		number := fmt.Sprintf("%d.%03d", thousandths/1000, thousandths%1000)
		sizeBytes, err := parseSize[int64](number + "GB")
		require.NoError(t, err)
		require.Equal(t, int64(thousandths)*1_000_000, sizeBytes, "%sGB", number)
		duration, err := parseDuration(number + "d")
		require.NoError(t, err)
		require.Equal(t, time.Duration(thousandths)*(hoursPerDay*time.Hour/1000), duration, "%sd", number)
	})
}

// FuzzParseAddressList checks that an accepted list is accepted again in its displayed form.
func FuzzParseAddressList(f *testing.F) {
	for _, text := range []string{"a:1, [::1]:2,", "b:3\r\nc:4\n", "http://a:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := parseAddressList(text); err == nil {
			actual, err := parseAddressList(strings.Join(expected, ","))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

// FuzzParseTime checks that formatTime inverts the parser.
func FuzzParseTime(f *testing.F) {
	for _, text := range []string{"2027-01-08T06:30:00Z", "2027-01-08 06:30:00.5+01:00", "1799389800000", "15m", "0"} {
		f.Add(text)
	}
	now := time.Unix(1_800_000_000, 0).UTC()
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := parseTime(text, now); err == nil {
			actual, err := parseTime(formatTime(expected), now)
			require.NoError(t, err)
			require.WithinDuration(t, expected, actual, 0)
		}
	})
}

// FuzzLineFormat checks that the raw format of append loses no byte, and that the others
// ignore a byte order mark, carriage returns and empty lines.
func FuzzLineFormat(f *testing.F) {
	f.Add("a\n\n b \nc", "", false)
	f.Add("key::value::more\n::\n \n", "::", false)
	f.Add(`{"key": "k", "value": "v", "partition": 1}`+"\n{}\n", "", true)
	f.Fuzz(func(t *testing.T, input, keySeparator string, isJSON bool) {
		readRecords := func(format lineFormat, input string) (records []*kgo.Record, err error) {
			format.keySeparator, format.maxLineBytes = keySeparator, len(input)+1
			err = format.scanRecords(strings.NewReader(input), func(_ int64, record *kgo.Record) error {
				records = append(records, record)
				return nil
			})
			return records, err
		}
		if records, err := readRecords(lineFormat{isRaw: true}, input+"\n"); err == nil {
			var actual strings.Builder
			for _, record := range records {
				fmt.Fprintf(&actual, "%s%s%s\n", record.Key, keySeparator, record.Value)
			}
			require.Equal(t, input+"\n", actual.String())
		}
		if expected, err := readRecords(lineFormat{isJSON: isJSON}, input); err == nil && !strings.ContainsAny(input, "\r\ufeff") {
			actual, err := readRecords(lineFormat{isJSON: isJSON}, "\ufeff"+strings.ReplaceAll(input+"\n", "\n", "\r\n\r\n"))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
