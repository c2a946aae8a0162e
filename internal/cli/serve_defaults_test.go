package cli

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/kafka"
)

func TestDefaultShutdownTimeoutCoversTheMigrationOfClients(t *testing.T) {
	t.Parallel()
	help := testShell{t: t}.requireExit(0, "serve --help").stdout
	match := regexp.MustCompile(`(?s)--shutdown-timeout duration.*?\(default\s+(\w+)\)`).FindStringSubmatch(help)
	require.NotNil(t, match, help)
	timeout, err := time.ParseDuration(match[1])
	require.NoError(t, err)
	require.Greater(t, timeout, kafka.MaxMigrationTime)
}
