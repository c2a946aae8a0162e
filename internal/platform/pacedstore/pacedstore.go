// Package pacedstore makes an objectstore.Backend follow objectstore.WithRate.
package pacedstore

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/time/rate"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// burstBytes is the most that a paced body transfers at once. It covers the lateness of a timer.
const burstBytes = 256 << 10

// Backend paces the bodies of another one.
type Backend struct{ objectstore.Backend }

// PutObject implements objectstore.Backend.
func (b Backend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	return b.Backend.PutObject(ctx, key, paceReader(ctx, body), sizeBytes)
}

// GetObject implements objectstore.Backend.
func (b Backend) GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	body, err := b.Backend.GetObject(ctx, key, position, maxBytes)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{paceReader(ctx, body), body}, nil
}

func paceReader(ctx context.Context, source io.Reader) io.Reader {
	if bytesPerSecond := objectstore.GetRate(ctx); bytesPerSecond > 0 {
		return pacedReader{ctx, source, rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)}
	}
	return source
}

type pacedReader struct {
	ctx     context.Context
	source  io.Reader
	limiter *rate.Limiter
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.source.Read(buffer[:min(len(buffer), burstBytes)])
	if waitErr := r.limiter.WaitN(r.ctx, readBytes); waitErr != nil {
		return 0, fmt.Errorf("%w: %w", objectstore.ErrUnavailable, waitErr)
	}
	return readBytes, err
}
