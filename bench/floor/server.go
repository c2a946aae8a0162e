package main

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	logFileBytes        = 128 << 20
	maxPendingResponses = 1024
	// The size of a connection's first frame identifies its sender.
	clientGreetingBytes, leaderGreetingBytes = 0, 1
)

// logWrite is a batch that waits for the next fsync.
type logWrite struct {
	sizeBytes int
	done      func()
}

// runServer serves until the process is killed.
func runServer(c *config) {
	_, port, err := net.SplitHostPort(c.addresses[c.index])
	exitOnError(err)
	listener, err := net.Listen("tcp", net.JoinHostPort(c.listenHost, port))
	exitOnError(err)
	writes := make(chan logWrite, maxPendingBatches)
	go syncWrites(c.directory, writes)
	requests := make(chan request, maxPendingBatches)
	startReplication := sync.OnceFunc(func() { go replicateRequests(c, requests, writes) })
	for {
		sender := newConnection(listener.Accept())
		go func() {
			for greetingBytes := range sender.receiveFrames {
				if greetingBytes == clientGreetingBytes {
					startReplication()
					serveClient(sender, requests)
				} else {
					serveLeader(sender, writes)
				}
			}
		}()
	}
}

func serveLeader(leader *connection, writes chan<- logWrite) {
	for sizeBytes := range leader.receiveFrames {
		writes <- logWrite{sizeBytes, func() { leader.sendFrame(0) }}
	}
}

// request is a client's frame. Its size goes to committedSizes once a majority has synced it.
type request struct {
	sizeBytes      int
	committedSizes chan<- int
}

// serveClient answers each request with the bytes of its readers.
func serveClient(client *connection, requests chan<- request) {
	committedSizes := make(chan int, maxPendingResponses)
	go func() {
		for sizeBytes := range committedSizes {
			client.sendFrame(readerCount * sizeBytes)
		}
	}()
	for sizeBytes := range client.receiveFrames {
		requests <- request{sizeBytes, committedSizes}
	}
}

// replicateRequests sends all waiting requests as one batch.
func replicateRequests(c *config, requests <-chan request, writes chan<- logWrite) {
	pendingBatches := make(chan []request, maxPendingBatches)
	var mutex sync.Mutex
	syncedCounts, committedCount := make([]int, c.replicaCount), 0
	recordSync := func(replicaIndex int) {
		mutex.Lock()
		defer mutex.Unlock()
		syncedCounts[replicaIndex]++
		for quorumCount := slices.Sorted(slices.Values(syncedCounts))[(c.replicaCount-1)/2]; committedCount < quorumCount; committedCount++ {
			for _, r := range <-pendingBatches {
				r.committedSizes <- r.sizeBytes
			}
		}
	}
	followers := make([]*connection, c.replicaCount-1)
	for index := range followers {
		follower := newConnection(net.Dial("tcp", c.addresses[(c.index+index+1)%len(c.addresses)]))
		follower.sendFrame(leaderGreetingBytes)
		followers[index] = follower
		go func() {
			for range follower.receiveFrames {
				recordSync(index)
			}
		}()
	}
	for first := range requests {
		batch, sizeBytes := []request{first}, first.sizeBytes
		for len(requests) > 0 && sizeBytes < maxFrameBytes/2 {
			batch = append(batch, <-requests)
			sizeBytes += batch[len(batch)-1].sizeBytes
		}
		pendingBatches <- batch
		writes <- logWrite{sizeBytes, func() { recordSync(len(followers)) }}
		for _, follower := range followers {
			follower.sendFrame(sizeBytes)
		}
		// One client has batched its records already.
		if c.connectionCount > 1 {
			time.Sleep(c.batchInterval)
		}
	}
}

// syncWrites covers all queued writes with one synchronous write to previously written blocks.
func syncWrites(directory string, writes <-chan logWrite) {
	file, err := os.OpenFile(directory+"/floor.log", os.O_CREATE|os.O_EXCL|os.O_WRONLY|unix.O_DSYNC, 0o600)
	exitOnError(err)
	exitOnError(os.Remove(file.Name()))
	content := make([]byte, logFileBytes)
	_, err = file.Write(content)
	exitOnError(err)
	offset := 0
	for first := range writes {
		batch, sizeBytes := []logWrite{first}, first.sizeBytes
		for len(writes) > 0 && sizeBytes < logFileBytes/2 {
			batch = append(batch, <-writes)
			sizeBytes += batch[len(batch)-1].sizeBytes
		}
		if offset+sizeBytes > logFileBytes {
			offset = 0
		}
		_, err := file.WriteAt(content[:sizeBytes], int64(offset))
		exitOnError(err)
		offset += sizeBytes
		for _, write := range batch {
			write.done()
		}
	}
}
