//go:build linux

// Writeonce measures the disk traffic of three nodes that take batches of 68 KiB, with each way
// to make them durable. journal/writing-once.md has the results.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	nodeCount          = 3
	batchBytes         = 68 << 10
	walBytes           = 64 << 20
	pageBytes          = 4 << 10
	writebackUnitBytes = 256 << 10
	maxRunningFiles    = 32
)

// The ways to commit. All but twice write one page to the WAL, beside the segments.
const (
	twice    = "twice"     // the WAL has the batches, and segments are written behind
	buffered = "buffered"  // each segment is written and synced
	twoPhase = "two-phase" // the writeback of all segments starts before the first sync
	direct   = "direct"    // as buffered, with O_DIRECT and fallocate
)

type segmentFile struct {
	*os.File
	end, writebackEnd int64
}

type node struct {
	mode        string
	data        []byte
	wal         *os.File
	walOffset   int64
	segments    []segmentFile
	commitTimes []time.Duration
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func openFile(path string, flags int) *os.File {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o600)
	check(err)
	return file
}

func newNode(prefix, mode string, data []byte, partitionCount, storedBytes int) *node {
	n := &node{mode: mode, data: data, wal: openFile(prefix+"wal", unix.O_DIRECT), segments: make([]segmentFile, partitionCount)}
	for range walBytes / len(data) {
		n.writeWAL(len(data))
	}
	for index := range n.segments {
		if path := fmt.Sprint(prefix, index); mode == direct {
			n.segments[index].File = openFile(path, unix.O_DIRECT)
			check(unix.Fallocate(int(n.segments[index].Fd()), 0, 0, int64(storedBytes/partitionCount*3/2)))
		} else {
			n.segments[index].File = openFile(path, 0)
		}
	}
	return n
}

func (n *node) writeWAL(sizeBytes int) {
	if n.walOffset+int64(sizeBytes) > walBytes {
		n.walOffset = 0
	}
	_, err := n.wal.WriteAt(n.data[:sizeBytes], n.walOffset)
	check(err)
	check(unix.Fdatasync(int(n.wal.Fd())))
	n.walOffset += int64(sizeBytes)
}

// writeSegment appends data, and starts the writeback of the whole multiples of unitBytes.
func (s *segmentFile) writeSegment(data []byte, unitBytes int64) {
	_, err := s.WriteAt(data, s.end)
	check(err)
	s.end += int64(len(data))
	if end := s.end - s.end%unitBytes; end > s.writebackEnd {
		check(unix.Fadvise(int(s.Fd()), 0, s.writebackEnd+1, unix.FADV_DONTNEED))
		check(unix.SyncFileRange(int(s.Fd()), s.writebackEnd, end-s.writebackEnd, unix.SYNC_FILE_RANGE_WRITE))
		s.writebackEnd = end
	}
}

func (n *node) visitSegments(batchCounts map[int]int, visit func(segment *segmentFile, data []byte)) {
	var visits sync.WaitGroup
	running := make(chan struct{}, maxRunningFiles)
	for partition, batchCount := range batchCounts {
		running <- struct{}{}
		visits.Go(func() {
			visit(&n.segments[partition], n.data[:batchCount*batchBytes])
			<-running
		})
	}
	visits.Wait()
}

func (n *node) commitOnce(batchCounts map[int]int) {
	var walWrite sync.WaitGroup
	walWrite.Go(func() { n.writeWAL(pageBytes) })
	if n.mode == twoPhase {
		n.visitSegments(batchCounts, func(segment *segmentFile, data []byte) { segment.writeSegment(data, pageBytes) })
	}
	n.visitSegments(batchCounts, func(segment *segmentFile, data []byte) {
		if n.mode != twoPhase {
			segment.writeSegment(data, pageBytes)
		}
		check(unix.Fdatasync(int(segment.Fd())))
	})
	walWrite.Wait()
}

func (n *node) runCommits(batchesPerCommit, storedBytes int) {
	committed := make(chan map[int]int, 4)
	var behind sync.WaitGroup
	behind.Go(func() {
		for batchCounts := range committed {
			for partition, batchCount := range batchCounts {
				n.segments[partition].writeSegment(n.data[:batchCount*batchBytes], writebackUnitBytes)
			}
		}
	})
	for range storedBytes / (batchesPerCommit * batchBytes) {
		batchCounts, startTime := map[int]int{}, time.Now()
		for range batchesPerCommit {
			batchCounts[mathrand.N(len(n.segments))]++
		}
		if n.mode == twice {
			n.writeWAL(batchesPerCommit * batchBytes)
		} else {
			n.commitOnce(batchCounts)
		}
		if n.commitTimes = append(n.commitTimes, time.Since(startTime)); n.mode == twice {
			committed <- batchCounts
		}
	}
	close(committed)
	behind.Wait()
	for _, segment := range n.segments {
		behind.Go(func() { check(segment.Sync()); check(segment.Close()) })
	}
	behind.Wait()
	check(n.wal.Close())
}

func measureMode(parent, mode string, data []byte, partitionCount, batchesPerCommit, storedBytes int) string {
	directory, err := os.MkdirTemp(parent, "writeonce-")
	check(err)
	defer func() { check(os.RemoveAll(directory)) }()
	var nodes []*node
	for index := range nodeCount {
		nodes = append(nodes, newNode(filepath.Join(directory, fmt.Sprint(index, "-")), mode, data, partitionCount, storedBytes))
	}
	var running sync.WaitGroup
	startTime := time.Now()
	for _, n := range nodes {
		running.Go(func() { n.runCommits(batchesPerCommit, storedBytes) })
	}
	running.Wait()
	rate, commitTimes := float64(storedBytes)/1e6/time.Since(startTime).Seconds(), slices.Sorted(slices.Values(nodes[0].commitTimes))
	return fmt.Sprintf("%s %.0f MB/s %.1f ms", mode, rate, commitTimes[len(commitTimes)/2].Seconds()*1e3)
}

func main() {
	directory := flag.String("directory", "/var/tmp", "directory on the disk to measure")
	storedMegabytes := flag.Int("stored-mb", 600, "megabytes that each node stores in each case")
	flag.Parse()
	data, err := unix.Mmap(-1, 0, 16<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	check(err)
	rand.Read(data)
	for _, load := range []struct{ partitionCount, batchesPerCommit int }{{96, 120}, {96, 16}, {4, 120}} {
		fmt.Printf("partitions=%d batches_per_commit=%d", load.partitionCount, load.batchesPerCommit)
		for _, mode := range []string{twice, buffered, twoPhase, direct} {
			fmt.Print("; ", measureMode(*directory, mode, data, load.partitionCount, load.batchesPerCommit, *storedMegabytes*1e6))
		}
		fmt.Println()
	}
}
