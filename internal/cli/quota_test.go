package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestQuotasAreSetListedAndDeleted(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t, nodetest.StartCluster(t, 1)[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "quota set --default-user --producer-rate 10MB/s --consumer-rate 1MiB")
	shell.requireExit(exitSuccess, "quota set --client-id importer --producer-rate 5000 --consumer-rate 1")
	shell.requireExit(exitSuccess, "quota set --client-id importer --consumer-rate None")
	require.Regexp(t, `\n- +importer +5.*/s +-\n\(default\) +- +10MB/s +1.*MiB/s\n$`, shell.requireExit(exitSuccess, "quota list").stdout)

	for _, arguments := range []string{
		"set --producer-rate 1", "set --default-user", "set --default-user --producer-rate 0", "set team --default-user --producer-rate 1", "delete",
	} {
		shell.requireExit(exitUsage, "quota "+arguments)
	}
	require.Contains(t, shell.requireExit(exitFailure, "quota set absent --producer-rate 1").stderr, "user not found")
	require.Contains(t, shell.requireExit(exitFailure, "quota list absent").stderr, "user not found")
	require.Contains(t, shell.requireExit(exitFailure, "quota delete --default-client-id").stderr, "quota not found")
	shell.requireExit(exitSuccess, "quota delete --default-user")
	expected := admin.Quota{QuotaEntity: admin.QuotaEntity{ClientID: "importer"}, ProducerByteRate: new(int64(5000))}
	require.Equal(t, []admin.Quota{expected}, requireDocument[admin.QuotaList](shell, "quota list").Quotas)

	require.Contains(t, shell.requireExit(exitFailure, "quota delete --client-id Importer").stderr, "Run `churnlog quota list`")
	shell.requireExit(exitSuccess, "quota set --client-id (default) --producer-rate 1")
	require.Regexp(t, `\n- +"\(default\)" +1B/s`, shell.requireExit(exitSuccess, "quota list").stdout)
}

func TestUsageErrorsOfQuotasAndUsersNameTheAlternative(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t, nodetest.StartCluster(t, 1)[0].AdminListenAddress)
	for arguments, expected := range map[string]string{
		"quota set --producer-rate 1":                        "expected USER, --default-user, --client-id or --default-client-id",
		"quota set --default-user --producer-rate unlimited": `"none" deletes the rate`,
		"user create billing@example.com --role read":        "only a user with --no-password",
	} {
		require.Contains(t, shell.requireExit(exitUsage, arguments).stderr, expected)
	}
}
