//go:build linux

package main

import (
	"errors"
	"io"
	"net"
	"runtime"
)

func (m *machine) measureLoopback() error {
	single, singleErr := m.timeExchanges(1, recordBytes)
	parallel, parallelErr := m.timeExchanges(4*runtime.NumCPU(), recordBytes)
	stream, streamErr := m.timeExchanges(1, chunkBytes)
	streams, streamsErr := m.timeExchanges(runtime.NumCPU(), chunkBytes)
	if err := errors.Join(singleErr, parallelErr, streamErr, streamsErr); err != nil {
		return err
	}
	m.roundTripTime, m.loopbackBytesPerSecond = single.p50, streams.callsPerSecond*chunkBytes
	m.printMicros("round_trip_p50", single.p50)
	m.printFigure("round_trips_per_s", parallel.callsPerSecond)
	m.printFigure("one_stream_mb_per_s", stream.callsPerSecond*chunkBytes/1e6)
	m.printFigure("all_streams_mb_per_s", m.loopbackBytesPerSecond/1e6)
	return nil
}

// timeExchanges sends requestBytes on each TCP connection and waits for a response of one byte.
func (m *machine) timeExchanges(connectionCount, requestBytes int) (timing, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return timing{}, err
	}
	defer listener.Close()
	exchanges := make([]func() error, connectionCount)
	for index := range exchanges {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return timing{}, err
		}
		defer client.Close()
		server, err := listener.Accept()
		if err != nil {
			return timing{}, err
		}
		go answerRequests(server, make([]byte, requestBytes))
		request := make([]byte, requestBytes)
		exchanges[index] = func() error {
			_, writeErr := client.Write(request)
			_, readErr := io.ReadFull(client, request[:1])
			return errors.Join(writeErr, readErr)
		}
	}
	return m.timeCalls(exchanges...)
}

// answerRequests returns when the client closes conn.
func answerRequests(conn net.Conn, request []byte) {
	defer conn.Close()
	for {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		if _, err := conn.Write(request[:1]); err != nil {
			return
		}
	}
}
