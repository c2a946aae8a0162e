package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readScript returns the `sh` blocks between a heading and the next one, joined in order.
// pagePath is relative to the directory docs.
func readScript(t *testing.T, pagePath, heading string) string {
	t.Helper()
	return strings.Join(readBlocks(t, pagePath, heading), "")
}

// readBlocks is readScript with one element per block. It returns at least one.
func readBlocks(t *testing.T, pagePath, heading string) []string {
	t.Helper()
	page, err := os.ReadFile(filepath.Join("../../docs", pagePath))
	require.NoError(t, err)
	var blocks []string
	var currentHeading, openFence, block string
	for line := range strings.Lines(string(page)) {
		switch trimmed := strings.TrimSpace(line); {
		case openFence != "" && trimmed == "```":
			if openFence == "```sh" && currentHeading == heading {
				blocks = append(blocks, block)
			}
			openFence, block = "", ""
		case openFence != "":
			block += line
		case strings.HasPrefix(trimmed, "```"):
			openFence = trimmed
		case strings.HasPrefix(line, "#"):
			currentHeading = strings.TrimLeft(trimmed, "# ")
		}
	}
	require.NotEmpty(t, blocks, "%s has no sh block under the heading %q", pagePath, heading)
	return blocks
}
