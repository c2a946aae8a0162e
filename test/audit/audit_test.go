package audit

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	// The import invalidates cached test results when the binary's code changes.
	_ "github.com/churnlog/churnlog/internal/cli"
	"github.com/churnlog/churnlog/test/audit/client"
)

func TestShortAuditFindsNoViolation(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "churnlog")
	output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/churnlog").CombinedOutput()
	require.NoError(t, err, "%s", output)
	report, err := Run(t.Context(), Config{
		BinaryPath: binaryPath, OutputDirectory: t.TempDir(), Seed: 1, RoundCount: 2, NodeCount: 5, ReplicaCount: 3,
		MaxFaultDuration: 3 * time.Second, HasTransactions: true, HasACLs: true, Log: t.Output(),
	})
	require.NoError(t, err)
	for kind, violation := range report.Violations {
		t.Errorf("%s: %+v", kind, *violation)
	}
	for _, name := range []string{
		"franz-go append succeeded", "franz-go records", "probe records", "probe end offsets", "commit succeeded", "store: segment GET",
		"omitted: aborted", "access allowed", "access denied", "pipelined append succeeded", "token accepted", "certificate refused",
	} {
		require.Positive(t, report.Counts[name], name)
	}
}

func TestIdentifyRecordDetectsAChangeOfAnyField(t *testing.T) {
	const id = 7
	require.EqualValues(t, id, identifyRecord(buildRecord(id)).ID)
	for name, change := range map[string]func(*client.Record){
		"key":       func(r *client.Record) { r.Key += "x" },
		"value":     func(r *client.Record) { r.Value += "x" },
		"header":    func(r *client.Record) { r.Header = "8" },
		"timestamp": func(r *client.Record) { r.Timestamp++ },
	} {
		record := buildRecord(id)
		change(&record)
		require.Zero(t, identifyRecord(record).ID, name)
	}
}
