package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testNamePattern matches `package.TestName` and `package.TestName/scenario_file`.
var testNamePattern = regexp.MustCompile("`([a-z/]+)\\.(Test\\w+)(?:/(\\w+))?`")

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func hasTest(t *testing.T, directory, name string) bool {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	require.NoError(t, err)
	for _, path := range paths {
		if strings.Contains(readText(t, path), "\nfunc "+name+"(") {
			return true
		}
	}
	return false
}

func TestEveryFailureScenarioNamesExistingTests(t *testing.T) {
	rows := regexp.MustCompile(`(?m)^\| (\d+) \|.*\| (.*) \|$`).FindAllStringSubmatch(readText(t, "../../journal/failure-scenarios.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		for reference := range strings.SplitSeq(row[2], ", ") {
			match := testNamePattern.FindStringSubmatch(reference)
			require.NotNil(t, match, "scenario %s: %q is not a test name", row[1], reference)
			directory, name, scenarioFile := filepath.Join("../../internal", match[1]), match[2], match[3]
			require.True(t, hasTest(t, directory, name), "scenario %s: %s does not exist", row[1], reference)
			if scenarioFile != "" {
				require.FileExists(t, filepath.Join(directory, "testdata/scenarios", scenarioFile), "scenario %s", row[1])
			}
		}
	}
}
