//go:build linux

package main

import (
	"net"
	"sync"
	"time"
)

const (
	// One direction of a connection holds at most maxChunkCount reads of maxChunkBytes.
	maxChunkBytes = 256 << 10
	maxChunkCount = 1024
)

type chunk struct {
	buffer    *[maxChunkBytes]byte
	sizeBytes int
	dueAt     time.Time
}

var chunkBuffers = sync.Pool{New: func() any { return new([maxChunkBytes]byte) }}

// serveDelayProxy forwards the connections of listener to targetAddress, and delays each direction.
// Unlike a distant network, it does not limit them to their TCP window per round trip.
func serveDelayProxy(listener net.Listener, targetAddress string, delay time.Duration) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		dialed, err := net.Dial("tcp", targetAddress)
		if err != nil {
			accepted.Close()
			continue
		}
		go copyDelayed(dialed, accepted, delay)
		go copyDelayed(accepted, dialed, delay)
	}
}

func copyDelayed(destination, source net.Conn, delay time.Duration) {
	defer destination.Close()
	chunks := make(chan chunk, maxChunkCount)
	go func() {
		defer close(chunks)
		for {
			buffer := chunkBuffers.Get().(*[maxChunkBytes]byte)
			readBytes, err := source.Read(buffer[:])
			if err != nil {
				return
			}
			chunks <- chunk{buffer, readBytes, time.Now().Add(delay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		if _, err := destination.Write(next.buffer[:next.sizeBytes]); err != nil {
			source.Close()
		}
		chunkBuffers.Put(next.buffer)
	}
}
