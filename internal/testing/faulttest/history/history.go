// Package history records what Kafka clients sent and received, and checks the record
// against the guarantees of a linearizable, append-only log.
//
// It imports nothing from the server. Every append carries a unique Value, all times
// come from one monotonic clock, and a history ends with a complete read of each partition.
package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Kind is the type of an Operation.
type Kind string

const (
	// KindAppend is a record of an idempotent producer, with all its retries. One client
	// sends its values in increasing order.
	KindAppend Kind = "append"
	// KindProduce is one Produce attempt without idempotence.
	KindProduce Kind = "produce"
	// KindFetch is one Fetch attempt from Offset.
	KindFetch Kind = "fetch"
	// KindListOffsets is one attempt to get the latest offset.
	KindListOffsets Kind = "list-offsets"
	// KindPoll is a delivery to a consumer that starts at offset 0.
	KindPoll Kind = "poll"
	// KindFinalRead is a delivery to the consumer that starts after all appends have ended.
	KindFinalRead Kind = "final-read"
)

// Outcome is what a client learned about an Operation.
type Outcome string

const (
	// OutcomeOK is a success.
	OutcomeOK Outcome = "ok"
	// OutcomeRefused is a retriable error that guarantees that the operation has no effect.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown is a timeout or a lost connection. The operation may take effect later.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeFailed is an error that no fault justifies.
	OutcomeFailed Outcome = "failed"
)

// Value identifies one appended record. 0 stands for bytes that no client sent.
type Value uint64

// Record is one record that a client read.
type Record struct {
	Offset int64 `json:"offset"`
	Value  Value `json:"value"`
}

// Operation is one request for one partition, with its result.
type Operation struct {
	Kind      Kind   `json:"kind"`
	Client    string `json:"client"`
	Partition int32  `json:"partition"`
	// StartTime precedes the first byte sent, and EndTime follows the last byte received.
	StartTime time.Duration `json:"start_ns"`
	EndTime   time.Duration `json:"end_ns"`
	Outcome   Outcome       `json:"outcome"`
	Error     string        `json:"error,omitempty"`

	Value Value `json:"value,omitempty"`
	// Offset is the acknowledged offset of a write, or the requested offset of a Fetch.
	Offset        int64    `json:"offset,omitempty"`
	HighWatermark int64    `json:"high_watermark,omitempty"`
	Records       []Record `json:"records,omitempty"`
}

// IsWrite reports whether o tries to append Value.
func (o *Operation) IsWrite() bool { return o.Kind == KindAppend || o.Kind == KindProduce }

// GetProvenEndOffset returns how many records were certainly committed at EndTime.
func (o *Operation) GetProvenEndOffset() int64 {
	switch {
	case o.Outcome != OutcomeOK:
		return 0
	case o.IsWrite():
		return o.Offset + 1
	default:
		return o.HighWatermark
	}
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s by %s from %s to %s", o.Kind, o.Client, o.StartTime, o.EndTime)
}

// Recorder writes a history as JSON lines. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	file      *os.File

	mutex  sync.Mutex
	output *bufio.Writer
	err    error
}

// NewRecorder creates the file at path and starts the clock.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{startTime: time.Now(), file: file, output: bufio.NewWriter(file)}, nil
}

// GetTime returns the time since NewRecorder.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.startTime) }

// RecordOperation sets operation.EndTime and writes operation. Close reports a failure.
func (r *Recorder) RecordOperation(operation Operation) {
	operation.EndTime = r.GetTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = cmp.Or(r.err, json.NewEncoder(r.output).Encode(operation))
}

// Close completes the file. No RecordOperation may run during or after it.
func (r *Recorder) Close() error { return errors.Join(r.err, r.output.Flush(), r.file.Close()) }

// ReadFile returns the operations that a Recorder wrote to path, in their order.
func ReadFile(path string) ([]*Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var operations []*Operation
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		operation := new(Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("read operation %d of %q: %w", len(operations)+1, path, err)
		}
		operations = append(operations, operation)
	}
}
