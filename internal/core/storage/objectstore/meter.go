package objectstore

import (
	"context"
	"io"
	"sync/atomic"
)

// Traffic counts what a provider charges for. It includes failed requests.
type Traffic struct {
	// ReadCount is the number of GET requests, and WriteCount that of PUT, LIST and DELETE requests.
	ReadCount, WriteCount    uint64
	SentBytes, ReceivedBytes uint64
}

// Meter counts the Traffic of backends. Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	readCount, writeCount, sentBytes, receivedBytes atomic.Uint64
}

// GetTraffic returns the totals.
func (m *Meter) GetTraffic() Traffic {
	return Traffic{ReadCount: m.readCount.Load(), WriteCount: m.writeCount.Load(), SentBytes: m.sentBytes.Load(), ReceivedBytes: m.receivedBytes.Load()}
}

// WrapOpener returns an Opener whose backends m counts, or nil if open is nil.
func (m *Meter) WrapOpener(open Opener) Opener {
	if open == nil {
		return nil
	}
	return func(location Location) (Backend, error) {
		backend, err := open(location)
		return meteredBackend{backend, m}, err
	}
}

type meteredBackend struct {
	backend Backend
	meter   *Meter
}

func (b meteredBackend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	b.meter.writeCount.Add(1)
	return b.backend.PutObject(ctx, key, countingReader{body, &b.meter.sentBytes}, sizeBytes)
}

func (b meteredBackend) GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	b.meter.readCount.Add(1)
	body, err := b.backend.GetObject(ctx, key, position, maxBytes)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{countingReader{body, &b.meter.receivedBytes}, body}, nil
}

func (b meteredBackend) ListObjects(ctx context.Context, prefix, startAfter string) ([]ObjectInfo, error) {
	b.meter.writeCount.Add(1)
	return b.backend.ListObjects(ctx, prefix, startAfter)
}

func (b meteredBackend) DeleteObjects(ctx context.Context, keys []string) error {
	b.meter.writeCount.Add(1)
	return b.backend.DeleteObjects(ctx, keys)
}

type countingReader struct {
	source     io.Reader
	totalBytes *atomic.Uint64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer)
	r.totalBytes.Add(uint64(readBytes))
	return readBytes, err
}
