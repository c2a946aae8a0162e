// Command floor measures the lowest append latency that a cluster's network and disks allow.
//
// It moves the bytes of all replicas and three readers, with one fsync per replica, and does
// nothing else: no consensus, encryption, checksums or segment files. Each server replicates to the next ones.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"
)

const (
	recordBytes = 1 << 10
	readerCount = 3
	// maxPendingBatches bounds the unanswered batches of a connection.
	maxPendingBatches = 1 << 16
)

type config struct {
	addresses               []string
	index, clientCount      int
	directory, latencyPath  string
	listenHost              string
	rate, replicaCount      int
	connectionCount         int
	batchInterval, duration time.Duration
}

func main() {
	var c config
	servers := flag.String("servers", "", "comma-separated HOST:PORT of all servers")
	flag.IntVar(&c.index, "index", 0, "index of this server or client, from 0")
	flag.IntVar(&c.clientCount, "clients", 0, "run one of this many clients instead of a server")
	flag.StringVar(&c.listenHost, "listen-host", "", "IP address on which a server listens (default: all)")
	flag.StringVar(&c.directory, "directory", "/var/tmp", "directory of a server's log file")
	flag.IntVar(&c.rate, "rate", 60000, "appends per second, of all clients together")
	flag.IntVar(&c.replicaCount, "replicas", 5, "number of servers that sync each record")
	flag.IntVar(&c.connectionCount, "connections", 1, "client connections of each server, which get the records in turn")
	flag.DurationVar(&c.batchInterval, "batch-interval", time.Millisecond, "time between two batches for one server")
	flag.DurationVar(&c.duration, "duration", 15*time.Second, "length of the measurement")
	flag.StringVar(&c.latencyPath, "latencies", "", "file to which a client writes each latency in microseconds, so that those of all clients can be pooled")
	flag.Parse()
	c.addresses = strings.Split(*servers, ",")
	exitOnError(c.validate())
	if c.clientCount > 0 {
		runClient(&c)
	} else {
		runServer(&c)
	}
}

func (c *config) validate() error {
	switch {
	case len(c.addresses) < c.replicaCount:
		return fmt.Errorf("-servers has %d addresses: expected at least %d", len(c.addresses), c.replicaCount)
	case c.index < 0 || c.index >= len(c.addresses) || c.clientCount > 0 && c.index >= c.clientCount:
		return fmt.Errorf("-index %d is out of range", c.index)
	case c.rate <= 0 || c.replicaCount <= 0 || c.connectionCount <= 0 || c.batchInterval <= 0 || c.duration <= 0:
		return errors.New("-rate, -replicas, -connections, -batch-interval and -duration must be positive")
	}
	return nil
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
