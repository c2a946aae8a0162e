//go:build linux

// Roofline measures the limits of this machine's disk, loopback and CPU, and derives
// those of a cluster that runs on it. It prints one name=number line per figure. Its
// limits count two round trips and one fsync for the latency of an append, and five
// transfers and five or ten writes of 1 KiB for the rate. Disks allow bursts, so compare
// only runs of equal -duration.
//
//	go run ./bench/roofline -directory /var/tmp
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// The reference workload on one machine.
const (
	nodeCount    = 6
	replicaCount = 5
	recordBytes  = 1 << 10
)

const (
	blockBytes = 4 << 10
	chunkBytes = 1 << 20
)

// machine collects the figures.
type machine struct {
	directory string
	// duration is the length of each measurement.
	duration time.Duration
	output   io.Writer

	syncLatency, roundTripTime                 time.Duration // the lowest medians
	diskBytesPerSecond, loopbackBytesPerSecond float64       // the highest rates
}

func main() {
	m := &machine{output: os.Stdout}
	flag.StringVar(&m.directory, "directory", "/var/tmp", "a directory on the disk to measure, with 1.5 GiB free")
	flag.DurationVar(&m.duration, "duration", 2*time.Second, "length of each measurement")
	flag.Parse()
	if m.duration <= 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := m.measureAll(); err != nil {
		fmt.Fprintln(os.Stderr, "roofline:", err)
		os.Exit(1)
	}
}

func (m *machine) measureAll() error {
	for _, measure := range []func() error{m.measureCPU, m.measureLoopback, m.measureDisk} {
		if err := measure(); err != nil {
			return err
		}
	}
	m.printMicros("limit_append_p50", 2*m.roundTripTime+m.syncLatency)
	const appendBytes = replicaCount * recordBytes
	m.printFigure("limit_loopback_appends_per_s", m.loopbackBytesPerSecond/appendBytes)
	m.printFigure("limit_one_write_appends_per_s", m.diskBytesPerSecond/appendBytes)
	m.printFigure("limit_two_writes_appends_per_s", m.diskBytesPerSecond/appendBytes/2)
	return nil
}

func (m *machine) printFigure(name string, value float64) {
	fmt.Fprintf(m.output, "%s=%.0f\n", name, value)
}

func (m *machine) printMicros(name string, duration time.Duration) {
	m.printFigure(name+"_us", duration.Seconds()*1e6)
}

// timing summarizes repeated calls.
type timing struct {
	callsPerSecond float64 // of all goroutines together
	p50, p99       time.Duration
}

// timeCalls repeats each of operations on its own goroutine for m.duration.
func (m *machine) timeCalls(operations ...func() error) (timing, error) {
	latencies := make([][]time.Duration, len(operations))
	var group errgroup.Group
	startTime := time.Now()
	for index, operation := range operations {
		group.Go(func() error {
			for elapsed := time.Since(startTime); ; {
				err := operation()
				latency := time.Since(startTime) - elapsed
				latencies[index] = append(latencies[index], latency)
				if elapsed += latency; err != nil || elapsed >= m.duration {
					return err
				}
			}
		})
	}
	err := group.Wait()
	elapsed := time.Since(startTime)
	all := slices.Concat(latencies...)
	slices.Sort(all)
	return timing{float64(len(all)) / elapsed.Seconds(), all[len(all)/2], all[len(all)*99/100]}, err
}
