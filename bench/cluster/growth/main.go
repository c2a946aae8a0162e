// Growth measures what a phase in the life of a running cluster costs its nodes, and plots
// that against the size of the cluster. docs/scaling.md describes a whole run.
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
