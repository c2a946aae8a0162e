//go:build linux

// Storagelayout compares ways to lay out a node's records on disk. It models only
// their I/O: there is no framing, checksum, replication or recovery. The results
// are discussed in journal/storage-layout.md.
//
//	go run ./bench/storagelayout -directory /var/tmp
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"time"
)

// The append workloads are all combinations of these. The rates are one node's
// share of 60,000 appends/s with 5 replicas on 120 and on 12 machines.
var (
	writerCounts = []int{1, 6}
	writerRates  = []int{2500, 25000, unlimitedRate}
)

type options struct {
	directory      string
	runCount       int
	appendDuration time.Duration
	walBytes       int64
	storedBytes    int64
}

func main() {
	parent := flag.String("directory", ".", "a directory on the disk to measure; the defaults need up to 20 GiB")
	runCount := flag.Int("runs", 3, "runs of each case")
	appendDuration := flag.Duration("duration", 6*time.Second, "length of each append case")
	walMiB := flag.Int64("wal-mib", 512, "size of each writer's WAL in MiB, at least 8")
	storedMiB := flag.Int64("stored-mib", 2048, "MiB of records in the read, copy and delete cases, at least 8")
	flag.Parse()
	if *walMiB < 8 || *storedMiB < 8 || *appendDuration <= 0 {
		flag.Usage()
		os.Exit(2)
	}

	directory := mustGet(os.MkdirTemp(*parent, "storagelayout"))
	defer os.RemoveAll(directory)
	runCases(options{
		directory:      directory,
		runCount:       *runCount,
		appendDuration: *appendDuration,
		walBytes:       *walMiB << 20,
		storedBytes:    *storedMiB << 20,
	})
}

// runCases alternates the layouts, so that a drift in disk speed affects all alike.
func runCases(settings options) {
	var appends, replicas table
	for run := range settings.runCount {
		log.Printf("run %d of %d", run+1, settings.runCount)
		seed := uint64(run)
		for _, writerCount := range writerCounts {
			for _, rate := range writerRates {
				for _, candidate := range layouts {
					label := fmt.Sprintf("%d x %s, %s", writerCount, formatRate(rate), candidate.name)
					appends.addRun(label, measureAppends(settings, candidate, writerCount, rate, seed))
				}
			}
		}
		for _, candidate := range layouts {
			measureReplicas(settings, candidate, seed, &replicas)
		}
	}
	appends.writeMarkdown(os.Stdout)
	replicas.writeMarkdown(os.Stdout)
}

// mustSucceed ends the program after an I/O error, which invalidates every measurement.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}
