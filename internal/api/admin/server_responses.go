package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// A client has writeTimeout to receive each writeChunkBytes. One chunk needs no reservation.
	writeChunkBytes = 64 << 10
	writeTimeout    = 10 * time.Second
	// maxUnsentBytes bounds the responses that wait for their clients. A larger one is sent alone.
	maxUnsentBytes = 64 << 20
	// contendedWriteTimeout is how long a response may take while another waits for its memory.
	contendedWriteTimeout   = time.Second
	reservationPollInterval = 20 * time.Millisecond
)

// maxBuilderCounts has the routes whose responses grow with the number of partitions or consumer
// groups, and how many requests of each may build their response at a time.
var maxBuilderCounts = map[string]int64{
	"GET /v1/topics":                    16,
	"GET /v1/topics/{name}":             16,
	"GET /v1/local/replicas":            8,
	"GET /v1/consumer-groups":           1,
	"GET /v1/consumer-groups/{name...}": 4,
	"GET /v1/transactions":              1,
	"GET /v1/transactions/{name...}":    4,
}

// limitBuilders applies maxBuilderCounts. A slow client delays no request, because its turn ends
// before its response is sent.
func limitBuilders(pattern string, handler http.HandlerFunc) http.HandlerFunc {
	if maxBuilderCounts[pattern] == 0 {
		return handler
	}
	builders := semaphore.NewWeighted(maxBuilderCounts[pattern])
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		markBusy := getConnection(request).markIdle()
		err := builders.Acquire(ctx, 1)
		if markBusy(); err != nil {
			writeError(writer, fmt.Errorf("too many concurrent requests of %s: %w", pattern, errcode.ErrUnavailable))
			return
		}
		release := sync.OnceFunc(func() { builders.Release(1) })
		defer release()
		writer.(*responseWriter).onSend = release
		handler(writer, request.WithContext(ctx))
	}
}

// responseWriter bounds the time and the memory that a client takes to receive a response.
type responseWriter struct {
	http.ResponseWriter
	request *http.Request
	memory  *responseMemory
	// onSend is called before each wait for the client.
	onSend func()
}

// Unwrap supports http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *responseWriter) Write(data []byte) (writtenBytes int, err error) {
	client := getConnection(w.request)
	defer client.markIdle()()
	if len(data) > writeChunkBytes {
		if err := w.memory.reserve(w.request.Context(), client, len(data)); err != nil {
			client.socket.Close() // or the client would take the empty body for a complete one
			return 0, err
		}
		defer w.memory.release(client, len(data))
	}
	w.onSend()
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		client.extendWriteDeadline()
		chunkBytes, err := w.ResponseWriter.Write(chunk)
		if writtenBytes += chunkBytes; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// responseMemory enforces maxUnsentBytes. It is safe for concurrent use.
type responseMemory struct {
	mutex         sync.Mutex
	reservedBytes int
	reservedAt    map[*connection]time.Time
}

func (m *responseMemory) reserve(ctx context.Context, client *connection, sizeBytes int) error {
	for !m.tryReserve(client, sizeBytes) {
		if !wakeup.Sleep(ctx, reservationPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// tryReserve disconnects the clients that have exceeded contendedWriteTimeout if it fails.
func (m *responseMemory) tryReserve(client *connection, sizeBytes int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.reservedBytes == 0 || m.reservedBytes+sizeBytes <= maxUnsentBytes {
		m.reservedBytes += sizeBytes
		m.reservedAt[client] = time.Now()
		return true
	}
	for holder, reservedAt := range m.reservedAt {
		if time.Since(reservedAt) > contendedWriteTimeout {
			holder.socket.Close()
		}
	}
	return false
}

func (m *responseMemory) release(client *connection, sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes -= sizeBytes
	delete(m.reservedAt, client)
}
