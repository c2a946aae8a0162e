package cli

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../docs/" + name)
	require.NoError(t, err)
	return string(page)
}

// selectSections returns the sections of page whose heading has the given word.
func selectSections(page, word string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(page, "\n## "), func(section string) bool {
		heading, _, _ := strings.Cut(section, "\n")
		return !slices.Contains(strings.Fields(heading), word)
	}), "\n")
}

func TestEveryCommandAndFlagIsDocumentedInItsSection(t *testing.T) {
	page := readPage(t, "cli.md")
	for _, command := range newRootCommand().Commands() {
		text := selectSections(page, command.Name())
		assert.NotEmpty(t, text, "docs/cli.md has no section for %s", command.Name())
		if strings.Contains(text, "(benchmark.md)") {
			text += readPage(t, "benchmark.md")
		}
		assertDocumented(t, command, text+selectSections(page, "Conventions"))
	}
}

func assertDocumented(t *testing.T, command *cobra.Command, text string) {
	assertMentioned := func(pattern, subject string) {
		assert.True(t, regexp.MustCompile(pattern+`[^\w-]`).MatchString(text), "%s %s is not documented", command.CommandPath(), subject)
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) { assertMentioned("--"+flag.Name, "--"+flag.Name) })
	for _, subcommand := range command.Commands() {
		// Alternatives may share a row, as in `rotate prepare\|activate`.
		assertMentioned(command.Name()+` (\S+\|)?`+subcommand.Name(), subcommand.Name())
		assertDocumented(t, subcommand, text)
	}
}
