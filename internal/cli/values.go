package cli

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

const hoursPerDay = 24

var (
	dayPattern = regexp.MustCompile(`^([0-9.]+)d([0-9].*)?$`)
	// monthPattern matches what could mean months as well as minutes.
	monthPattern = regexp.MustCompile(`^[0-9.]+ *M$`)
	// unixMillisPattern matches the years 2001 to 2286, and so no time in seconds or microseconds.
	unixMillisPattern = regexp.MustCompile(`^[0-9]{13}$`)
	// unitPattern matches a unit with the spaces around it.
	unitPattern = regexp.MustCompile(` *(\pL+) *`)
)

// parsedValue is a flag whose type is defined by a pair of functions.
type parsedValue[T any] struct {
	target   *T
	typeName string
	parse    func(string) (T, error)
	format   func(T) string
}

func (v parsedValue[T]) Type() string   { return v.typeName }
func (v parsedValue[T]) String() string { return v.format(*v.target) }

func (v parsedValue[T]) Set(text string) (err error) {
	*v.target, err = v.parse(text)
	return err
}

// newDurationValue returns a flag for a duration such as 1m30s or 7d. As with the other
// flag types, the default is the current value of target.
func newDurationValue(target *time.Duration) pflag.Value {
	return parsedValue[time.Duration]{target, "duration", parseDuration, formatDuration}
}

// newTimeValue returns a flag for an absolute time, or for a duration before now.
func newTimeValue(target *time.Time) pflag.Value {
	parse := func(text string) (time.Time, error) { return parseTime(text, time.Now()) }
	return parsedValue[time.Time]{target, "time", parse, formatTime}
}

// newSizeValue returns a flag for a number of bytes such as 1048576, 10GB or 10GiB.
func newSizeValue[T int | int64](target *T) pflag.Value {
	return parsedValue[T]{target, "size", parseSize[T], formatSize[T]}
}

// newAddressListValue returns a flag for comma-separated HOST:PORT addresses. Its first
// use replaces the default, and each further use extends the list.
func newAddressListValue(target *[]string) pflag.Value {
	var accumulated []string
	parse := func(text string) ([]string, error) {
		addresses, err := parseAddressList(text)
		accumulated = append(accumulated, addresses...)
		return accumulated, err
	}
	return parsedValue[[]string]{target, "addresses", parse, func(addresses []string) string { return strings.Join(addresses, ",") }}
}

// newTextValue returns a flag for a part of a record.
func newTextValue(target *string) pflag.Value {
	return parsedValue[string]{target, textType, func(text string) (string, error) { return text, nil }, strings.Clone}
}

// newSeparatorValue returns a flag for the text between a key and a value.
func newSeparatorValue(target *string) pflag.Value {
	return parsedValue[string]{target, textType, parseSeparator, strings.Clone}
}

func parseSeparator(text string) (string, error) {
	switch word := strings.ToLower(strings.TrimSpace(text)); {
	case text == "" || strings.Contains(text, "\n"):
		return "", errors.New("expected at least one character, and no line break")
	case word == "tab" || word == `\t`:
		return "\t", nil
	case word == "space":
		return " ", nil
	default:
		return text, nil
	}
}

func parseDuration(text string) (time.Duration, error) {
	if monthPattern.MatchString(text) {
		return 0, errors.New(`the unit "M" is ambiguous; use "m" for minutes or "d" for days`)
	}
	dayText, remainderText := "0", unitPattern.ReplaceAllString(strings.ToLower(text), "$1")
	if match := dayPattern.FindStringSubmatch(remainderText); match != nil {
		dayText, remainderText = match[1], "0s"+match[2]
	}
	daysAsHours, dayErr := time.ParseDuration(dayText + "h")
	remainder, remainderErr := time.ParseDuration(remainderText)
	switch {
	case dayErr != nil || remainderErr != nil:
		return 0, errors.New("expected a duration with a unit, such as 500ms, 1m30s or 7d")
	case remainder < 0:
		return 0, errors.New("a duration must not be negative")
	case daysAsHours > (math.MaxInt64-remainder)/hoursPerDay:
		return 0, errors.New("a duration must not exceed 292 years")
	}
	return daysAsHours*hoursPerDay + remainder, nil
}

// formatDuration returns a short, exact form that parseDuration accepts.
func formatDuration(duration time.Duration) string {
	switch day := hoursPerDay * time.Hour; {
	case duration == 0:
		return "0"
	case duration%day == 0:
		return fmt.Sprintf("%dd", duration/day)
	case duration%time.Hour == 0:
		return fmt.Sprintf("%dh", duration/time.Hour)
	case duration%time.Minute == 0:
		return fmt.Sprintf("%dm", duration/time.Minute)
	default:
		return duration.String()
	}
}

// parseTime refuses a time without a zone, which could mean UTC as well as local time.
func parseTime(text string, now time.Time) (time.Time, error) {
	if unixMillisPattern.MatchString(text) {
		millis, err := strconv.ParseInt(text, 10, 64)
		return time.UnixMilli(millis), err
	}
	if age, err := parseDuration(text); err == nil && text != "0" { // 0 could mean 1970 as well as now
		return now.Add(-age), nil
	}
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return time.Time{}, errors.New("expected a time with a zone such as 2027-01-08T06:30:00Z, 13 digits of Unix milliseconds, or a duration such as 15m")
	}
	return parsed, nil
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Format(time.RFC3339Nano)
}

func parseSize[T int | int64](text string) (T, error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("a comma in a size is ambiguous; write 1500MB or 1.5GB")
	}
	// ParseBytes computes with floats, which makes 4.1GB one byte too small.
	sizeBytes, err := humanize.ParseBigBytes(text)
	if err != nil || !sizeBytes.IsInt64() || int64(T(sizeBytes.Int64())) != sizeBytes.Int64() {
		return 0, errors.New("expected a size below 8EiB, such as 1048576, 10GB or 10GiB")
	}
	if sizeBytes.Sign() == 0 && strings.ContainsAny(text, "123456789") {
		return 0, errors.New("a size must be 0 or at least one byte")
	}
	return T(sizeBytes.Int64()), nil
}

// formatSize returns a short, exact form that parseSize accepts.
func formatSize[T int | int64](sizeBytes T) string {
	for _, text := range []string{humanize.IBytes(uint64(sizeBytes)), humanize.Bytes(uint64(sizeBytes))} {
		if parsed, _ := parseSize[T](text); parsed == sizeBytes && sizeBytes != 0 {
			return strings.ReplaceAll(text, " ", "")
		}
	}
	return strconv.FormatInt(int64(sizeBytes), 10)
}

func parseAddressList(text string) ([]string, error) {
	addresses := strings.FieldsFunc(text, func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
	for _, address := range addresses {
		_, port, splitErr := net.SplitHostPort(address)
		portNumber, portErr := strconv.ParseUint(port, 10, 16)
		parsed, urlErr := url.Parse("//" + address)
		if errors.Join(splitErr, portErr, urlErr) != nil || portNumber == 0 || parsed.Host != address {
			return nil, fmt.Errorf("address %q is not HOST:PORT, without a scheme and with a port from 1 to 65535", address)
		}
	}
	return addresses, nil
}
