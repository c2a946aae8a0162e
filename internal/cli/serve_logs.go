package cli

import (
	"errors"
	"io"
	"log/slog"
	"strings"

	"github.com/spf13/pflag"
)

type logOptions struct {
	level  slog.Level
	format string // "text" or "json"
}

func (o *logOptions) addFlags(flags *pflag.FlagSet) {
	flags.TextVar(&o.level, "log-level", o.level, "lowest `level` to log: debug, info, warn or error")
	flags.Var(parsedValue[string]{&o.format, "format", parseLogFormat, strings.Clone}, "log-format", "format of log lines: text or json")
}

func parseLogFormat(text string) (string, error) {
	format := strings.ToLower(strings.TrimSpace(text))
	if format != "text" && format != "json" {
		return "", errors.New("expected text or json")
	}
	return format, nil
}

func (o *logOptions) newHandler(output io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: o.level}
	if o.format == "json" {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}
