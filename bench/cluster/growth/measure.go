package main

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"
)

// quantity is the sum of some metrics. Of a counter, the increase during the phase is reported.
type quantity struct {
	name      string
	isCounter bool
	metrics   []string
}

var quantities = []quantity{
	{"cpu_seconds", true, []string{"process_cpu_seconds_total"}},
	{"frames", true, []string{"churnlog_peer_sent_frames_total", "churnlog_peer_received_frames_total"}},
	{"bytes", true, []string{"churnlog_peer_sent_bytes_total", "churnlog_peer_received_bytes_total"}},
	{"dials", true, []string{"churnlog_peer_dials_total"}},
	{"link_losses", true, []string{"churnlog_peer_link_losses_total"}},
	{"elections", true, []string{"churnlog_raft_elections_won_total"}},
	{"view_versions", true, []string{"churnlog_metadata_version"}},
	{"connections", false, []string{"churnlog_peer_connections"}},
	{"watchers", false, []string{"churnlog_metadata_watchers"}},
	{"resident_bytes", false, []string{"process_resident_memory_bytes"}},
}

func (q quantity) evaluate(before, after sample) (total float64) {
	const startTime = "process_start_time_seconds"
	for _, metric := range q.metrics {
		total += after.values[metric]
		if q.isCounter && math.Abs(after.values[startTime]-before.values[startTime]) <= 1 {
			total -= before.values[metric]
		}
	}
	return total
}

// summary describes one quantity over the nodes.
type summary struct {
	Mean       float64 `json:"mean"`
	Max        float64 `json:"max"`
	Controller float64 `json:"controller"`
}

// phaseReport is one line of output.
type phaseReport struct {
	Phase string `json:"phase"`
	// NodeCount is the number of nodes that answered before and after the phase.
	NodeCount       int `json:"node_count"`
	UnansweredCount int `json:"unanswered_count"`
	// Seconds is the mean time between the two samples of a node.
	Seconds        float64 `json:"seconds"`
	CommandSeconds float64 `json:"command_seconds"`
	// PropagationMillis is the time that the last change took from the controller leader to the last node.
	PropagationMillis float64            `json:"propagation_ms"`
	Quantities        map[string]summary `json:"quantities"`
}

func newMeasureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "measure PHASE [-- COMMAND...]",
		Short: "Print as JSON what all nodes do while COMMAND runs",
		Args:  cobra.MinimumNArgs(1),
	}
	minDuration := command.Flags().Duration("duration", 0, "minimum length of the phase")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return measurePhase(command.Context(), arguments[0], arguments[1:], *minDuration)
	}
	return command
}

func measurePhase(ctx context.Context, phase string, commandLine []string, minDuration time.Duration) error {
	client, nodes, err := connectToCluster(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	before := scrapeNodes(ctx, client, nodes)
	startTime := time.Now()
	if len(commandLine) > 0 {
		command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
		command.Stdout, command.Stderr = os.Stderr, os.Stderr
		err = command.Run()
	}
	commandDuration := time.Since(startTime)
	time.Sleep(minDuration - commandDuration)

	report := summarizeSamples(before, scrapeNodes(ctx, client, nodes))
	report.Phase, report.CommandSeconds, report.UnansweredCount = phase, commandDuration.Seconds(), len(nodes)-report.NodeCount
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}

func summarizeSamples(before, after map[string]sample) phaseReport {
	var names []string
	for name := range after {
		if _, exists := before[name]; exists {
			names = append(names, name)
		}
	}
	report := phaseReport{NodeCount: len(names), Quantities: map[string]summary{}}
	var commitTime, lastUpdateTime time.Time
	for _, name := range names {
		first, last := before[name], after[name]
		isController := last.values["churnlog_controller_leader"] == 1
		report.Seconds += last.requestedAt.Sub(first.requestedAt).Seconds() / float64(len(names))
		if last.getUpdateTime().After(lastUpdateTime) {
			lastUpdateTime = last.getUpdateTime()
		}
		for _, q := range quantities {
			value, s := q.evaluate(first, last), report.Quantities[q.name]
			s.Mean, s.Max = s.Mean+value/float64(len(names)), max(s.Max, value)
			if isController {
				s.Controller, commitTime = value, last.getUpdateTime()
			}
			report.Quantities[q.name] = s
		}
	}
	if report.Quantities["view_versions"].Controller > 0 {
		report.PropagationMillis = lastUpdateTime.Sub(commitTime).Seconds() * 1000
	}
	return report
}
