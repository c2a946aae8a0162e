package monitoring

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func TestLogsAreJSONAndLimited(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, 3)
	node := c.Nodes[0]
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{node.AdminAddress}, Credentials: authtest.LoadUser(t, c.secretFile, readerName, authtest.Password)})
	defer client.Close()
	const refusalCount = 100
	for range refusalCount {
		_, err := client.ListUsers(c.ctx)
		require.ErrorIs(t, err, auth.ErrPermissionDenied)
	}
	require.NoError(t, node.Stop())

	var writtenCount, suppressedCount int
	for line := range strings.Lines(readFile(t, node.LogPath)) {
		var record map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		if record["msg"] == "refused an admin request" {
			writtenCount++
		} else if record["suppressed_message"] == "refused an admin request" {
			suppressedCount += int(record["suppressed_count"].(float64))
		}
	}
	require.Positive(t, suppressedCount)
	require.Equal(t, refusalCount, writtenCount+suppressedCount)
}
