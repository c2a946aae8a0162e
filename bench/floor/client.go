package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const warmUpTime = time.Second

// runClient loads every clientCount-th server and prints the latencies.
func runClient(c *config) {
	results := make([][]time.Duration, len(c.addresses))
	var loads sync.WaitGroup
	for index := c.index; index < len(c.addresses); index += c.clientCount {
		loads.Go(func() { results[index] = loadServer(c, c.addresses[index]) })
	}
	loads.Wait()
	latencies := slices.Concat(results...)
	if len(latencies) == 0 {
		exitOnError(fmt.Errorf("no record was answered at -rate %d", c.rate))
	}
	slices.Sort(latencies)
	if c.latencyPath != "" {
		var lines []byte
		for _, latency := range latencies {
			lines = fmt.Appendln(lines, latency.Microseconds())
		}
		exitOnError(os.WriteFile(c.latencyPath, lines, 0o644))
	}
	getMillis := func(quantile float64) float64 {
		return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
	}
	fmt.Printf("p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f max_ms=%.1f\n", getMillis(0.5), getMillis(0.99), getMillis(0.999), getMillis(1))
}

// loadServer returns the latency of each record, counted from the time at which it was due.
// The record with index i goes to connection i modulo their number.
func loadServer(c *config, address string) []time.Duration {
	connections := make([]*connection, c.connectionCount)
	var loads sync.WaitGroup
	for index := range connections {
		loads.Go(func() {
			connections[index] = newConnection(net.Dial("tcp", address))
			connections[index].sendFrame(clientGreetingBytes)
		})
	}
	loads.Wait()
	recordInterval := time.Second * time.Duration(len(c.addresses)) / time.Duration(c.rate)
	latencies := make([]time.Duration, (warmUpTime+c.duration)/recordInterval)
	time.Sleep(rand.N(c.batchInterval))
	startTime := time.Now()
	go func() {
		sentCount := 0
		for range time.Tick(c.batchInterval) {
			dueCount := min(int(time.Since(startTime)/recordInterval), len(latencies))
			for index := sentCount; index < min(dueCount, sentCount+len(connections)); index++ {
				connections[index%len(connections)].sendFrame((1 + (dueCount-1-index)/len(connections)) * recordBytes)
			}
			sentCount = dueCount
		}
	}()
	for recordIndex, server := range connections[:min(len(connections), len(latencies))] {
		loads.Go(func() {
			for sizeBytes := range server.receiveFrames {
				elapsed := time.Since(startTime)
				for range sizeBytes / readerCount / recordBytes {
					latencies[recordIndex] = elapsed - time.Duration(recordIndex+1)*recordInterval
					recordIndex += len(connections)
				}
				if recordIndex >= len(latencies) {
					return
				}
			}
			exitOnError(fmt.Errorf("server %s closed a connection before record %d of %d", address, recordIndex, len(latencies)))
		})
	}
	loads.Wait()
	return latencies[warmUpTime/recordInterval:]
}
