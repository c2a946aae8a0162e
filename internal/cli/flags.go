package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	environmentPrefix = "CHURNLOG_"
	// textType is the type of a flag whose spaces and tabs are significant.
	textType = "text"
	// textArgumentsAnnotation marks a command that receives its positional arguments untrimmed.
	textArgumentsAnnotation = "text_arguments"
)

// applyEnvironment sets each flag that the command line omits from its environment
// variable, unless that is empty.
func applyEnvironment(flags *pflag.FlagSet, getenv func(string) string) error {
	var firstErr error
	flags.VisitAll(func(flag *pflag.Flag) {
		// Deployments often set CHURNLOG_VERSION for purposes of their own.
		if _, isBuiltIn := flag.Annotations[cobra.FlagSetByCobraAnnotation]; isBuiltIn || flag.Changed {
			return
		}
		name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if text := trimValue(flag.Value, getenv(name)); text != "" {
			if err := flags.Set(flag.Name, text); err != nil {
				firstErr = cmp.Or(firstErr, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	return firstErr
}

// trimInput removes a byte order mark and surrounding white space, which values
// acquire in files and command substitutions.
func trimInput(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }

// trimValue is trimInput, except that a value of textType loses only a byte order mark
// and a final line ending.
func trimValue(value pflag.Value, text string) string {
	if value.Type() == textType {
		return strings.TrimRight(strings.TrimPrefix(text, "\ufeff"), "\r\n")
	}
	return trimInput(text)
}

// addFlagAliases makes flags accept other spellings of the flag name.
func addFlagAliases(flags *pflag.FlagSet, name string, aliases ...string) {
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, spelling string) pflag.NormalizedName {
		if slices.Contains(aliases, spelling) {
			spelling = name
		}
		return pflag.NormalizedName(spelling)
	})
}

// normalizeFlags makes every flag of command and its descendants a normalizedValue.
func normalizeFlags(command *cobra.Command) {
	command.Flags().SortFlags = false
	command.Flags().VisitAll(func(flag *pflag.Flag) { flag.Value = normalizedValue{flag.Value} })
	for _, subcommand := range command.Commands() {
		normalizeFlags(subcommand)
	}
}

// normalizedValue trims its input, reads integers as decimal even with a leading zero,
// and reads Booleans in any letter case.
type normalizedValue struct{ pflag.Value }

func (v normalizedValue) Set(text string) error {
	text = trimValue(v, text)
	switch v.Type() {
	case "bool":
		if v.Value.Set(strings.ToLower(text)) != nil {
			return errors.New("expected true or false")
		}
	case "int", "int32", "int64", "uint", "uint64":
		number, err := strconv.ParseInt(text, 10, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			return errors.New("expected a decimal integer")
		}
		if err != nil || v.Value.Set(strconv.FormatInt(number, 10)) != nil {
			return errors.New("the number is out of range")
		}
	default:
		return v.Value.Set(text)
	}
	return nil
}
