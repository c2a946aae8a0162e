package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

// measurement is the output of all machines for one run of compare.sh.
type measurement struct {
	name   string
	phases []*phase
	// reports has the merged report of each complete load.
	reports []bench.Report
	// serverSamples and clientSamples have one element per machine.
	serverSamples, clientSamples [][]sample
	rebuilds                     []rebuild
	timings                      timing.Run
}

type phase struct {
	loadIndex, rate    int
	name               string
	startTime, endTime int64 // Unix seconds
	acknowledgedCount  int64
	copiedBytes        float64
	seconds            []bench.SecondReport
	latencies          bench.IntervalReport
	// shareTailMicros has the append p99.9 of each client machine, sorted. One starved client sets the pooled tail.
	shareTailMicros []int64
}

func (p *phase) includesTime(unixTime float64) bool {
	return float64(p.startTime) <= unixTime && unixTime <= float64(p.endTime)
}

// readMeasurement also returns the readable parts after an error.
func readMeasurement(name string, directories []string) (*measurement, error) {
	schedules, phaseErr := parseFiles(directories, "phases", parsePhases)
	serverSamples, serverErr := parseFiles(directories, "server.csv", parseSamples)
	clientSamples, clientErr := parseFiles(directories, "client.csv", parseSamples)
	rebuilds, serverMetrics, rebuildErr := readRebuilds(directories)
	recordings, timingErr := parseFiles(directories, "timings.jsonl", func(text string) ([]timing.Sample, error) { return timing.ReadSamples(strings.NewReader(text)) })
	err := errors.Join(phaseErr, serverErr, clientErr, rebuildErr, timingErr)

	m := &measurement{name: name, serverSamples: serverSamples, clientSamples: clientSamples, rebuilds: rebuilds}
	m.timings.Samples = slices.Concat(recordings...)
	m.timings.Steps = timing.ReplaceDrains(timing.ListSteps(m.timings.Samples), listDrains(m.rebuilds))
	slices.SortFunc(m.rebuilds, func(left, right rebuild) int { return cmp.Compare(left.times["draining"], right.times["draining"]) })
	if len(schedules) == 0 || len(schedules[0]) == 0 {
		return m, errors.Join(err, errors.New("no machine has started a phase"))
	}
	m.phases = schedules[0]
	for _, metrics := range serverMetrics {
		addCopies(m.phases, metrics)
	}
	for loadIndex := range m.phases[len(m.phases)-1].loadIndex + 1 {
		if loadErr := m.readLoad(directories, loadIndex); loadErr != nil {
			err = errors.Join(err, fmt.Errorf("load %d: %w", loadIndex, loadErr))
			m.addServerPhases(loadIndex)
		}
	}
	return m, err
}

// readRebuilds also returns the metrics of each server.
func readRebuilds(directories []string) (rebuilds []rebuild, serverMetrics [][]metric, err error) {
	for index := range directories {
		events, eventErr := parseFiles(directories[index:index+1], "events", parseRebuilds)
		metrics, metricErr := parseFiles(directories[index:index+1], "metrics", parseMetrics)
		serverRebuilds := slices.Concat(events...)
		addRefills(serverRebuilds, slices.Concat(metrics...))
		rebuilds, serverMetrics, err = append(rebuilds, serverRebuilds...), append(serverMetrics, metrics...), errors.Join(err, eventErr, metricErr)
	}
	return rebuilds, serverMetrics, err
}

func (m *measurement) readLoad(directories []string, loadIndex int) error {
	shares, err := parseFiles(directories, fmt.Sprintf("load-%d.json", loadIndex), func(text string) (share bench.Report, err error) {
		err = json.Unmarshal([]byte(text), &share)
		return share, err
	})
	if err != nil {
		return err
	}
	report, err := bench.MergeReports(shares)
	if err != nil {
		return err
	}
	phases := slices.DeleteFunc(slices.Clone(m.phases), func(p *phase) bool { return p.loadIndex != loadIndex })
	for index, p := range phases {
		interval := bench.Interval{Name: p.name, StartSecond: int(p.startTime - report.StartTime.Unix()), EndSecond: int(p.endTime - report.StartTime.Unix())}
		for _, second := range report.Timeline {
			if interval.StartSecond <= second.Second && second.Second < interval.EndSecond {
				p.acknowledgedCount += second.SampleCount
				p.seconds = append(p.seconds, second)
			}
		}
		if index == len(phases)-1 {
			// The slowest appends and reads of an overloaded system end after the last phase.
			interval.EndSecond = max(interval.EndSecond, len(report.Timeline), len(report.ReaderTimeline))
		}
		if err := report.AddInterval(interval); err != nil {
			return err
		}
		p.latencies = report.Intervals[index]
		for _, share := range shares {
			if share.AddInterval(interval) == nil {
				p.shareTailMicros = append(p.shareTailMicros, share.Intervals[len(share.Intervals)-1].AppendLatency.P999Micros)
			}
		}
		slices.Sort(p.shareTailMicros)
	}
	m.reports, m.timings.Phases = append(m.reports, report), append(m.timings.Phases, timing.ListPhases(&report, "")...)
	return addLatencies(m.rebuilds, report)
}

// addServerPhases keeps the servers' timings of a load whose reports are missing.
func (m *measurement) addServerPhases(loadIndex int) {
	for _, p := range m.phases {
		if p.loadIndex == loadIndex {
			m.timings.Phases = append(m.timings.Phases, timing.Phase{Name: p.name, StartTime: time.Unix(p.startTime, 0), EndTime: time.Unix(p.endTime, 0)})
		}
	}
}

// parseFiles skips the directories that lack the file.
func parseFiles[T any](directories []string, fileName string, parse func(string) (T, error)) (values []T, err error) {
	for _, directory := range directories {
		path := filepath.Join(directory, fileName)
		content, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		value, err := parse(string(content))
		if err != nil {
			return nil, fmt.Errorf("parse %q: %w", path, err)
		}
		values = append(values, value)
	}
	return values, nil
}

func parsePhases(text string) (phases []*phase, err error) {
	for line := range strings.Lines(text) {
		p := &phase{}
		if _, err := fmt.Sscan(line, &p.loadIndex, &p.rate, &p.name, &p.startTime, &p.endTime); err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		phases = append(phases, p)
	}
	return phases, nil
}
