package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	anyHeadingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

// listFiles requires a match for each of patterns, which start at the root of the repository.
func listFiles(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join("../..", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		paths = append(paths, matches...)
	}
	return paths
}

func listAnchors(page string) (anchors []string) {
	for _, heading := range anyHeadingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(punctuationPattern.ReplaceAllString(heading[1], "")), " ", "-"))
	}
	return anchors
}

func TestEveryRelativeLinkHasATarget(t *testing.T) {
	for _, path := range listFiles(t, "*.md", "docs/*.md", "docs/runbooks/*.md", "examples/*.md", "journal/*.md", "journal/bugs/*.md") {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(readText(t, path), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, path) && anchor != "" {
				assert.Contains(t, listAnchors(readText(t, target)), anchor, "%s links to %s", path, target)
			}
		}
	}
}

func TestTroubleshootingQuotesExistingMessages(t *testing.T) {
	var source strings.Builder
	for _, path := range listFiles(t, "internal/*/*.go", "internal/*/*/*.go", "internal/*/*/*/*.go") {
		if !strings.HasSuffix(path, "_test.go") {
			source.WriteString(readText(t, path))
		}
	}
	rows := regexp.MustCompile("(?m)^\\| `([^`]+)` \\|").FindAllStringSubmatch(readText(t, "../../docs/troubleshooting.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		assert.True(t, strings.Contains(source.String(), row[1]), "no source file has the message %q", row[1])
	}
}
