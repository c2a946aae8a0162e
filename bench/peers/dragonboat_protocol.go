package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// Dragonboat is a library without a client protocol. This is a minimal one: pipelined
// messages of little-endian uint64 fields.

const readBufferBytes = 256 << 10

// proposal has the fields id, shardID, timeout and the length of value, and then value.
type proposal struct {
	id, shardID uint64
	timeout     time.Duration
	value       []byte
}

func (p *proposal) encode(buffer []byte) []byte {
	return append(appendFields(buffer, p.id, p.shardID, uint64(p.timeout), uint64(len(p.value))), p.value...)
}

// decode reuses the memory of p.value.
func (p *proposal) decode(reader io.Reader) error {
	var timeout, valueBytes uint64
	if err := readFields(reader, &p.id, &p.shardID, &timeout, &valueBytes); err != nil {
		return err
	}
	p.timeout, p.value = time.Duration(timeout), slices.Grow(p.value[:0], int(valueBytes))[:valueBytes]
	_, err := io.ReadFull(reader, p.value)
	return err
}

type proposalResult struct {
	id uint64
	// leaderID is a replica ID, or 0.
	leaderID  uint64
	isApplied bool
}

func (r proposalResult) encode(buffer []byte) []byte {
	if r.isApplied {
		return appendFields(buffer, r.id, r.leaderID, 1)
	}
	return appendFields(buffer, r.id, r.leaderID, 0)
}

func readProposalResult(reader io.Reader) (result proposalResult, err error) {
	var status uint64
	err = readFields(reader, &result.id, &result.leaderID, &status)
	result.isApplied = status == 1
	return result, err
}

func appendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func readFields(reader io.Reader, fields ...*uint64) error {
	encoded := make([]byte, 8*len(fields))
	_, err := io.ReadFull(reader, encoded)
	for index, field := range fields {
		*field = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return err
}

// batchWriter sends all messages that arrived during its last write in the next one. The
// producer's limit on unacknowledged records bounds its buffer.
type batchWriter struct {
	mutex   sync.Mutex
	pending []byte
	signal  wakeup.Signal
	// close also closes the connection.
	close context.CancelFunc
}

func startBatchWriter(conn net.Conn) *batchWriter {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { conn.Close() })
	w := &batchWriter{signal: wakeup.NewSignal(), close: cancel}
	go func() {
		defer cancel()
		var batch []byte
		for err := error(nil); err == nil && w.signal.Wait(ctx); {
			w.mutex.Lock()
			batch, w.pending = w.pending, batch[:0]
			w.mutex.Unlock()
			if len(batch) > 0 {
				_, err = conn.Write(batch)
			}
		}
	}()
	return w
}

func (w *batchWriter) writeMessage(encode func([]byte) []byte) {
	w.mutex.Lock()
	w.pending = encode(w.pending)
	w.mutex.Unlock()
	w.signal.Notify()
}
