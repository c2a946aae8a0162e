package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON reports of all shares of a run",
		Long: `Combine the JSON reports of all shares of a run.

Each FILE is the output of "churnlog bench --share I/N --json" or, if its name ends in .jsonl or
.jsonl.gz, of "churnlog bench record". Those add the tables of where the time went, for each
--interval. The exit status is 1 if a share is missing, belongs to another run or failed its check.`,
		Example: "  churnlog bench merge share-1.json share-2.json --interval steady=0-1m --interval churn=1m-5m --html report.html",
	}
	output, tables := addBenchOutputFlags(command), addTimingFlags(command.Flags())
	command.RunE = func(command *cobra.Command, paths []string) error {
		if len(paths) == 0 {
			return newUsageError("the argument FILE is required")
		}
		reports, samples, err := readRunFiles(paths)
		if err != nil {
			return err
		}
		hasTables := len(samples) > 0 || tables.form != ""
		if hasTables && output.isJSON {
			return newUsageError("the tables of --tables and of .jsonl files are part of the text report, which --json replaces")
		}
		merged, err := bench.MergeReports(reports)
		if err != nil {
			return err
		}
		if err = output.writeReport(command, &merged); hasTables && (err == nil || errors.Is(err, bench.ErrCheckFailed)) {
			run := &timing.Run{Phases: timing.ListPhases(&merged, "all"), Samples: samples, Steps: timing.ListSteps(samples)}
			return cmp.Or(tables.writeTables(command.OutOrStdout(), run), err)
		}
		return err
	}
	return command
}

func readRunFiles(paths []string) (reports []bench.Report, samples []timing.Sample, err error) {
	for _, path := range paths {
		if strings.HasSuffix(strings.TrimSuffix(strings.ToLower(path), ".gz"), ".jsonl") {
			recorded, err := readSampleFile(path)
			if err != nil {
				return nil, nil, err
			}
			samples = append(samples, recorded...)
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		var report bench.Report
		if err := json.Unmarshal([]byte(trimInput(string(content))), &report); err != nil {
			return nil, nil, fmt.Errorf("%q is not the output of bench --json: %w", path, err)
		}
		reports = append(reports, report)
	}
	return reports, samples, nil
}

// benchOutput holds the flags that select the forms of a bench.Report.
type benchOutput struct {
	isJSON    bool
	page      *htmlOutput
	intervals []bench.Interval
}

func addBenchOutputFlags(command *cobra.Command) *benchOutput {
	output := &benchOutput{page: addHTMLFlag(command)}
	command.Flags().BoolVar(&output.isJSON, "json", false, "print the report as JSON")
	command.Flags().Func("interval", "also report the latencies of `NAME=START-END`, such as churn=1m-5m; can be repeated", output.addInterval)
	return output
}

func (o *benchOutput) addInterval(text string) error {
	name, times, _ := strings.Cut(text, "=")
	startText, endText, _ := strings.Cut(times, "-")
	var start, end time.Duration
	err := cmp.Or(newDurationValue(&start).Set(startText), newDurationValue(&end).Set(endText))
	if err != nil || start%time.Second != 0 || end%time.Second != 0 {
		return errors.New("expected NAME=START-END with whole seconds since the end of the warm-up, such as churn=1m-90s")
	}
	interval := bench.Interval{Name: trimInput(name), StartSecond: int(start / time.Second), EndSecond: int(end / time.Second)}
	o.intervals = append(o.intervals, interval)
	return interval.Validate()
}

// writeReport also returns an error if the report's check failed.
func (o *benchOutput) writeReport(command *cobra.Command, report *bench.Report) (err error) {
	for _, interval := range o.intervals {
		if err := report.AddInterval(interval); err != nil {
			return err
		}
	}
	text := escapeLines(report.FormatText())
	if o.isJSON {
		err = writeJSON(command.OutOrStdout(), report)
	} else {
		_, err = io.WriteString(command.OutOrStdout(), text)
	}
	checkErr := report.Check.GetError()
	return cmp.Or(err, o.page.writePage(text, checkErr, bench.Section{Title: "Append latency", Report: report}), checkErr)
}

// htmlOutput holds --html. Its methods do nothing without that flag.
type htmlOutput struct {
	command *cobra.Command
	path    string
}

func addHTMLFlag(command *cobra.Command) *htmlOutput {
	output := &htmlOutput{command: command}
	command.Flags().StringVar(&output.path, "html", "", "also write a report with a plot of latency over time to this `file`")
	return output
}

// checkWritable finds a wrong path before a long run. It keeps the content of an existing file.
func (o *htmlOutput) checkWritable() error {
	if o.path == "" {
		return nil
	}
	file, err := os.OpenFile(o.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return fmt.Errorf("--html: %w", err)
	}
	return file.Close()
}

func (o *htmlOutput) writePage(summary string, runErr error, sections ...bench.Section) error {
	if o.path == "" {
		return nil
	}
	if runErr != nil {
		summary += fmt.Sprintf("\nFAILED: %v\n", runErr)
	}
	page, err := bench.RenderHTML(o.command.CommandPath(), summary, sections...)
	if err != nil {
		return err
	}
	return os.WriteFile(o.path, page, 0o644)
}
