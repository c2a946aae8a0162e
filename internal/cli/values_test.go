package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0":      0,
		"500ms":  500 * time.Millisecond,
		"1m30s":  90 * time.Second,
		"1H 30M": 90 * time.Minute,
		"7d":     168 * time.Hour,
		"7 D":    168 * time.Hour,
		"1.5d":   36 * time.Hour,
		"1d12h":  36 * time.Hour,
	} {
		for _, form := range []string{text, formatDuration(expected)} {
			actual, err := parseDuration(form)
			require.NoError(t, err, form)
			require.Equal(t, expected, actual, form)
		}
	}
	for text, expectedMessage := range map[string]string{
		"":        "with a unit",
		"30":      "with a unit",
		"1 0s":    "with a unit",
		"1d12":    "with a unit",
		"1,5d":    "with a unit",
		"-1d":     "with a unit",
		"-1s":     "negative",
		"6M":      "ambiguous",
		"213504d": "292 years", // wraps to 25 minutes
	} {
		_, err := parseDuration(text)
		require.ErrorContains(t, err, expectedMessage, text)
	}
}

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]int64{
		"0":       0,
		"1048588": 1<<20 + 12,
		"10GB":    10e9,
		"010GB":   10e9,
		"4.1GB":   4.1e9,
		"10GiB":   10 << 30,
		"10 gib":  10 << 30,
		"1.5MiB":  3 << 19,
	} {
		for _, form := range []string{text, formatSize(expected)} {
			actual, err := parseSize[int64](form)
			require.NoError(t, err, form)
			require.Equal(t, expected, actual, form)
		}
	}
	for _, text := range []string{"", "-1", "0.5", "1.2.3", "GB", "1,5GB", "10XB", "8EiB", "99999999999999999999"} {
		_, err := parseSize[int64](text)
		require.Error(t, err, text)
	}
}

func TestAddressListReplacesDefaultThenAccumulates(t *testing.T) {
	addresses := []string{"default:1"}
	value := newAddressListValue(&addresses)
	require.NoError(t, value.Set("a:1, [::1]:2,"))
	require.NoError(t, value.Set("b:3\r\nc:4\n"))
	require.Equal(t, []string{"a:1", "[::1]:2", "b:3", "c:4"}, addresses)

	for _, text := range []string{"a", "a:0", "a:65536", "a:http", "http://a:1", "user@a:1", "a/b:1"} {
		require.ErrorContains(t, value.Set(text), "is not HOST:PORT", text)
	}
}
