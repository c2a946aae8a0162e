// Growth measures what a phase in the life of a running cluster costs its nodes, and plots
// that against the size of the cluster. A whole run, with both programs in PATH, is:
//
//	bench/cluster/nodes.sh /var/tmp/nodes 10000 start               # on each machine, after node.sh ... create
//	bench/cluster/growth.sh events 10000 host-998 >> growth.jsonl   # after init, once per cluster size
//	growth measure churn --duration 50s                             # any other phase
//	growth plot < growth.jsonl > docs/growth.svg
//
// measure and refresh read CHURNLOG_ADMIN, and CHURNLOG_SECRET_FILE for a secured cluster.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

func main() {
	root := &cobra.Command{Use: "growth", SilenceUsage: true}
	root.AddCommand(newMeasureCommand(), newRefreshCommand(), newPlotCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// loadCredentials returns nil for a cluster that uses plaintext.
func loadCredentials() (credentials *auth.Credentials, err error) {
	if path := os.Getenv("CHURNLOG_SECRET_FILE"); path != "" {
		credentials, err = auth.LoadSecretCredentials(path)
	}
	return credentials, err
}
