//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// streamRequest as the first byte of a connection asks for a stream instead of an echo.
	streamRequest    = 1
	streamChunkBytes = 256 << 10
)

func measureThroughput(output io.Writer, sourceAddresses []string, duration time.Duration) error {
	var totalBytes atomic.Int64
	var group errgroup.Group
	startTime := time.Now()
	for _, address := range sourceAddresses {
		group.Go(func() error {
			byteCount, err := receiveStream(address, startTime.Add(duration))
			totalBytes.Add(byteCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(output, "received_mb_per_s=%.0f\n", float64(totalBytes.Load())/1e6/time.Since(startTime).Seconds())
	return nil
}

// receiveStream reads at least one chunk, and continues until endTime.
func receiveStream(address string, endTime time.Time) (byteCount int64, err error) {
	connection, err := net.DialTimeout("tcp", address, maxStartSkew)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	_, err = connection.Write([]byte{streamRequest})
	err = errors.Join(err, connection.SetDeadline(endTime.Add(maxStartSkew)))
	chunk := make([]byte, streamChunkBytes)
	for ; err == nil && (byteCount == 0 || time.Now().Before(endTime)); byteCount += streamChunkBytes {
		_, err = io.ReadFull(connection, chunk)
	}
	return byteCount, err
}

// sendStream returns when the receiver has closed the connection.
func sendStream(connection net.Conn) {
	for chunk := make([]byte, streamChunkBytes); ; {
		if _, err := connection.Write(chunk); err != nil {
			return
		}
	}
}
