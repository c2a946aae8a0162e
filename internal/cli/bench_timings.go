package cli

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

const minRecordInterval = 100 * time.Millisecond

func newBenchRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "record",
		Short: "Record the timings of nodes until SIGINT or SIGTERM",
		Long: `Record the timings of nodes until SIGINT or SIGTERM.

The command polls each address, also while its node is rebuilt, and prints one line of JSON per
sample. Run it once for all nodes or on each machine, and pass the files to "bench merge".`,
		Example: "  churnlog bench record --admin host-1:9094,host-2:9094 > timings.jsonl",
		Args:    requireArguments(),
	}
	addresses, interval := []string{"127.0.0.1:9094"}, time.Second
	command.Flags().Var(newAddressListValue(&addresses), "admin", "comma-separated admin addresses of the nodes to record")
	command.Flags().Var(newDurationValue(&interval), "sample-interval", "time between the samples of a node")
	var options credentialOptions
	options.addCredentialFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(addresses) == 0 || interval < minRecordInterval {
			return newUsageError("expected an address in --admin, and a --sample-interval of at least %s", minRecordInterval)
		}
		credentials, err := options.loadCredentials()
		if err != nil {
			return err
		}
		client := admin.NewClient(admin.ClientConfig{Addresses: addresses, Credentials: credentials})
		defer client.Close()
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		var writeErr error
		encoder := json.NewEncoder(command.OutOrStdout())
		err = timing.Record(ctx, client, addresses, interval, func(sample timing.Sample) {
			if writeErr = cmp.Or(writeErr, encoder.Encode(sample)); writeErr != nil {
				cancel()
			}
		})
		return cmp.Or(writeErr, err)
	}
	return command
}

// timingOutput holds the flags of the tables that show where the time of a run went.
type timingOutput struct {
	// form is empty, "full" or "compact".
	form   string
	limits timing.Limits
}

func addTimingFlags(flags *pflag.FlagSet) *timingOutput {
	output := &timingOutput{}
	flags.Func("tables", "end with the tables of where the time went, in this `form`: full or compact", func(text string) error {
		if output.form = strings.ToLower(trimInput(text)); output.form != "full" && output.form != "compact" {
			return errors.New("expected full or compact")
		}
		return nil
	})
	flags.Var(newDurationValue(&output.limits.AppendTime), "append-limit", "least time of an append on this hardware, for --tables")
	flags.Var(newSizeValue(&output.limits.CopyBytesPerSecond), "copy-limit", "most bytes per second that one node can receive and store, for --tables")
	return output
}

func (o *timingOutput) writeTables(output io.Writer, run *timing.Run) error {
	run.Limits = o.limits
	text := run.FormatMarkdown
	if o.form == "compact" {
		text = run.FormatCompact
	}
	_, err := io.WriteString(output, "\n"+escapeLines(text()))
	return err
}

func escapeLines(text string) string {
	var escaped strings.Builder
	for line := range strings.Lines(text) {
		fmt.Fprintln(&escaped, escapeText(strings.TrimSuffix(line, "\n")))
	}
	return escaped.String()
}

func readSampleFile(path string) ([]timing.Sample, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var input io.Reader = file
	if strings.EqualFold(filepath.Ext(path), ".gz") {
		if input, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("decompress %q: %w", path, err)
		}
	}
	samples, err := timing.ReadSamples(input)
	if err != nil {
		return nil, fmt.Errorf("%q is not the output of bench record: %w", path, err)
	}
	return samples, nil
}
