package main

import (
	"net"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	logFileBytes = 128 << 20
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
	for {
		go serveConnection(c, newConnection(listener.Accept()), writes)
	}
}

func serveConnection(c *config, sender *connection, writes chan<- logWrite) {
	for greetingBytes := range sender.receiveFrames {
		if greetingBytes == clientGreetingBytes {
			replicateBatches(c, sender, writes)
			return
		}
		for sizeBytes := range sender.receiveFrames {
			writes <- logWrite{sizeBytes, func() { sender.sendFrame(0) }}
		}
	}
}

// replicateBatches answers each batch with the bytes of its readers, once a majority has synced it.
func replicateBatches(c *config, client *connection, writes chan<- logWrite) {
	pendingSizes := make(chan int, maxPendingBatches)
	var mutex sync.Mutex
	var syncedCounts [followerCount + 1]int
	answeredCount := 0
	recordSync := func(replicaIndex int) {
		mutex.Lock()
		defer mutex.Unlock()
		syncedCounts[replicaIndex]++
		sorted := syncedCounts
		slices.Sort(sorted[:])
		for ; answeredCount < sorted[followerCount/2]; answeredCount++ {
			client.sendFrame(readerCount * <-pendingSizes)
		}
	}
	var followers [followerCount]*connection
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
	for sizeBytes := range client.receiveFrames {
		pendingSizes <- sizeBytes
		writes <- logWrite{sizeBytes, func() { recordSync(followerCount) }}
		for _, follower := range followers {
			follower.sendFrame(sizeBytes)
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
