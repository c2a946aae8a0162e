//go:build linux

// Probe measures the round-trip time to another machine and the fsync time of this one,
// lightly enough to run beside a benchmark. It prints one name=number line per figure.
// Start it on both machines within 5 s:
//
//	go run ./bench/cluster/probe -listen :9100 -peer host-2:9100 -directory /var/tmp
//
// With -sources it instead measures the rate at which plain TCP brings bytes to this machine.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	messageBytes = 1 << 10
	blockBytes   = 4 << 10
	// pause separates two samples.
	pause = 10 * time.Millisecond
	// maxStartSkew is how long the listener is open before and after the measurement.
	maxStartSkew = 5 * time.Second
)

func main() {
	listenAddress := flag.String("listen", "127.0.0.1:9100", "where to echo the messages of other probes")
	peerAddress := flag.String("peer", "127.0.0.1:9100", "the -listen address of another probe")
	directory := flag.String("directory", "/var/tmp", "a directory on the disk to measure")
	duration := flag.Duration("duration", 30*time.Second, "length of the measurement")
	sources := flag.String("sources", "", "comma-separated -listen addresses of probes that each send one stream at full speed")
	flag.Parse()
	listener, err := net.Listen("tcp", *listenAddress)
	if err == nil {
		go serveProbes(listener)
		time.Sleep(maxStartSkew)
		if *sources == "" {
			err = measureAll(os.Stdout, *peerAddress, *directory, *duration)
		} else {
			err = measureThroughput(os.Stdout, strings.Split(*sources, ","), *duration)
		}
		time.Sleep(maxStartSkew)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
}

// serveProbes accepts connections until listener is closed.
func serveProbes(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go serveConnection(connection)
	}
}

// serveConnection ignores errors, because the peer reports them.
func serveConnection(connection net.Conn) {
	defer connection.Close()
	input := bufio.NewReader(connection)
	if first, err := input.Peek(1); err == nil && first[0] == streamRequest {
		sendStream(connection)
	} else {
		_, _ = io.Copy(connection, input)
	}
}

func measureAll(output io.Writer, peerAddress, directory string, duration time.Duration) error {
	var roundTrips, syncs []time.Duration
	var group errgroup.Group
	group.Go(func() (err error) {
		roundTrips, err = timeRoundTrips(peerAddress, duration)
		return err
	})
	group.Go(func() (err error) {
		syncs, err = timeSyncs(directory, duration)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	printPercentiles(output, "round_trip", roundTrips)
	printPercentiles(output, "fsync", syncs)
	return nil
}

func timeRoundTrips(peerAddress string, duration time.Duration) ([]time.Duration, error) {
	connection, err := net.DialTimeout("tcp", peerAddress, maxStartSkew)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(duration + maxStartSkew)); err != nil {
		return nil, err
	}
	message := make([]byte, messageBytes)
	return sampleLatencies(duration, func() error {
		_, writeErr := connection.Write(message)
		_, readErr := io.ReadFull(connection, message)
		return errors.Join(writeErr, readErr)
	})
}

// timeSyncs overwrites one block with direct I/O, as the WAL does.
func timeSyncs(directory string, duration time.Duration) ([]time.Duration, error) {
	file, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Direct I/O needs aligned memory.
	block, err := unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANONYMOUS|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	latencies, err := sampleLatencies(duration, func() error {
		_, err := file.WriteAt(block, 0)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	})
	return latencies, errors.Join(err, unix.Munmap(block))
}

// sampleLatencies returns at least one sample.
func sampleLatencies(duration time.Duration, operation func() error) (latencies []time.Duration, err error) {
	for deadline := time.Now().Add(duration); ; time.Sleep(pause) {
		startTime := time.Now()
		err = operation()
		latencies = append(latencies, time.Since(startTime))
		if err != nil || time.Now().After(deadline) {
			return latencies, err
		}
	}
}

func printPercentiles(output io.Writer, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []struct {
		name     string
		permille int
	}{{"p50", 500}, {"p99", 990}, {"p999", 999}, {"max", 1000}} {
		index := min(len(latencies)*percentile.permille/1000, len(latencies)-1)
		fmt.Fprintf(output, "%s_%s_us=%d\n", name, percentile.name, latencies[index].Microseconds())
	}
}
