package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/base/version"
)

type versionDocument struct {
	Version         string        `json:"version"`
	ClusterVersions version.Range `json:"cluster_versions"`
	GoVersion       string        `json:"go_version"`
	Platform        string        `json:"platform"`
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the release of this binary and the cluster versions that it supports",
		Example: "  churnlog version\n  churnlog version --json",
		Args:    requireArguments(),
	}
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		document := versionDocument{version.GetRelease(), version.Supported, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
		if *isJSON {
			return writeJSON(command.OutOrStdout(), document)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "churnlog version %s (cluster version %s, %s, %s)\n",
			document.Version, document.ClusterVersions, document.GoVersion, document.Platform)
		return err
	}
	return command
}
