package objectstoretest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing/iotest"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// Faults are the failures of a Faulty. The zero value has none.
type Faults struct {
	// Err, if set, fails every request before it has an effect.
	Err error
	// FailureProbability is that of a request that fails. A failed write has no effect, takes effect at
	// once, or does so up to MaxDelay later. A failed read may return the start of its body.
	FailureProbability float64
	// DuplicateProbability is that of a successful write that takes effect again up to MaxDelay later.
	DuplicateProbability float64
	MaxDelay             time.Duration
	// CorruptionProbability is that of a body with a flipped bit and no error. It affects
	// no write to an existing key, which would be a loss that the store alone has caused.
	CorruptionProbability float64
}

// Faulty is the access of one simulated machine to a Memory. Its behavior depends only on
// Random and the order of its calls. It ignores contexts, as a request in flight does.
type Faulty struct {
	Memory *Memory
	Faults Faults
	Random *rand.Rand
	// Schedule is schedtest.Simulator.Schedule.
	Schedule func(delay time.Duration, action func())
	// FaultCount is the number of faults that have been injected.
	FaultCount int
}

var errInjected = fmt.Errorf("%w: injected fault", objectstore.ErrUnavailable)

// Open is an objectstore.Opener that ignores the location.
func (f *Faulty) Open(objectstore.Location) (objectstore.Backend, error) { return f, nil }

func (f *Faulty) drawFault(probability float64) bool {
	isDrawn := probability > 0 && f.Random.Float64() < probability
	if isDrawn {
		f.FaultCount++
	}
	return isDrawn
}

func (f *Faulty) corruptBody(content []byte) []byte {
	if len(content) > 0 && f.drawFault(f.Faults.CorruptionProbability) {
		content = slices.Clone(content)
		content[f.Random.IntN(len(content))] ^= 1 << f.Random.IntN(8)
	}
	return content
}

func (f *Faulty) runWrite(write func()) error {
	scheduleWrite := func() { f.Schedule(time.Duration(f.Random.Int64N(int64(f.Faults.MaxDelay)+1)), write) }
	if f.Faults.Err != nil {
		return f.Faults.Err
	}
	if f.drawFault(f.Faults.FailureProbability) {
		[]func(){func() {}, write, scheduleWrite}[f.Random.IntN(3)]()
		return errInjected
	}
	if write(); f.drawFault(f.Faults.DuplicateProbability) {
		scheduleWrite()
	}
	return nil
}

// PutObject implements objectstore.Backend.
func (f *Faulty) PutObject(_ context.Context, key string, body io.Reader, sizeBytes int64) error {
	content, err := readBody(key, body, sizeBytes)
	if err != nil {
		return err
	}
	transmitted := f.corruptBody(content)
	return f.runWrite(func() {
		if _, exists := f.Memory.GetContent(key); exists {
			transmitted = content
		}
		f.Memory.SetContent(key, transmitted)
	})
}

// GetObject implements objectstore.Backend.
func (f *Faulty) GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	if f.Faults.Err != nil {
		return nil, f.Faults.Err
	}
	body, err := f.Memory.GetObject(ctx, key, position, maxBytes)
	if err != nil {
		return nil, err
	}
	content, _ := io.ReadAll(body) // reads memory
	if f.drawFault(f.Faults.FailureProbability) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(content[:f.Random.IntN(len(content)+1)]), iotest.ErrReader(errInjected))), nil
	}
	return io.NopCloser(bytes.NewReader(f.corruptBody(content))), nil
}

// ListObjects implements objectstore.Backend.
func (f *Faulty) ListObjects(ctx context.Context, prefix, startAfter string) ([]objectstore.ObjectInfo, error) {
	if f.Faults.Err != nil {
		return nil, f.Faults.Err
	}
	if f.drawFault(f.Faults.FailureProbability) {
		return nil, errInjected
	}
	return f.Memory.ListObjects(ctx, prefix, startAfter)
}

// DeleteObjects implements objectstore.Backend.
func (f *Faulty) DeleteObjects(ctx context.Context, keys []string) error {
	keys = slices.Clone(keys)
	return f.runWrite(func() { _ = f.Memory.DeleteObjects(ctx, keys) }) // never fails
}
