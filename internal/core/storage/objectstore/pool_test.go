package objectstore_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore/objectstoretest"
)

const poolName = "objects"

type fixture struct {
	t         *testing.T
	simulator *schedtest.Simulator
	process   *schedtest.Process
	memory    *objectstoretest.Memory
	store     *objectstore.Store
	pool      *objectstore.Pool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, simulator: schedtest.NewSimulator(1), memory: &objectstoretest.Memory{PageSize: 2}}
	f.process = f.simulator.NewProcess()
	f.store = objectstore.NewStore(func(objectstore.Location) (objectstore.Backend, error) { return f.memory, nil }, objectstore.Location{}, identity.Token{1})
	f.pool = objectstore.NewPool(objectstore.PoolConfig{Scheduler: f.process, Loop: f.process.NewQueue("loop"), Name: poolName, MaxRunningCount: 2, ProgressTimeout: 10 * time.Second})
	return f
}

func (f *fixture) runOperation(run func(*objectstore.Session) error) (err error) {
	isFinished := false
	f.pool.Run(f.t.Context(), f.store, run, func(result error) { err, isFinished = result, true })
	require.True(f.t, f.simulator.RunUntil(time.Minute, func() bool { return isFinished }))
	return err
}

func TestHungStoreFailsRunningAndWaitingOperationsOnce(t *testing.T) {
	f := newFixture(t)
	f.process.SetDelay(func(queueName string) time.Duration {
		return map[string]time.Duration{poolName: time.Minute}[queueName]
	})
	var errs []error
	for range 50 {
		f.pool.Run(t.Context(), f.store, (*objectstore.Session).CheckStoreID, func(err error) { errs = append(errs, err) })
	}
	f.simulator.RunFor(12 * time.Second)
	require.Len(t, errs, 50)
	require.ErrorIs(t, f.runOperation((*objectstore.Session).CheckStoreID), objectstore.ErrUnavailable, "both queues still hang")

	f.process.SetDelay(nil)
	f.simulator.RunFor(time.Minute)
	require.Len(t, errs, 50)
	for _, err := range errs {
		require.ErrorIs(t, err, objectstore.ErrUnavailable)
	}
	require.NoError(t, f.runOperation(func(*objectstore.Session) error { return nil }))
}

func TestCheckStoreID(t *testing.T) {
	f := newFixture(t)
	require.ErrorIs(t, f.runOperation((*objectstore.Session).CheckStoreID), objectstore.ErrWrongStore)
	for _, id := range []identity.Token{{2}, f.store.ID} {
		require.NoError(t, f.runOperation(func(session *objectstore.Session) error { return session.WriteStoreID(id) }))
		require.Equal(t, id == f.store.ID, f.runOperation((*objectstore.Session).CheckStoreID) == nil)
	}
}

func TestVerifySegmentDetectsEveryDifference(t *testing.T) {
	f, digest := newFixture(t), sha256.Sum256([]byte("content"))
	key := objectstore.SegmentKey{Digest: objectstore.Digest(digest[:])}
	verify := func(session *objectstore.Session) error { return session.VerifySegment(key, int64(len("content"))) }
	require.ErrorIs(t, f.runOperation(verify), objectstore.ErrNotFound)
	for content, expected := range map[string]error{"content": nil, "conten": objectstore.ErrDamaged, "contents": objectstore.ErrDamaged, "Content": objectstore.ErrDamaged} {
		f.memory.SetContent(key.String(), []byte(content))
		require.ErrorIs(t, f.runOperation(verify), expected, content)
	}
}

func TestParseSegmentKeyAcceptsOnlyCanonicalKeys(t *testing.T) {
	expected := objectstore.SegmentKey{
		ClusterID: identity.ClusterID{1}, Partition: objectstore.PartitionID{TopicID: identity.Token{2}, Index: 13},
		BaseOffset: 5, EndOffset: 1 << 40, Digest: objectstore.Digest{3},
	}
	key := expected.String()
	require.Equal(t, "01000000000000000000000000000000/topics/02000000000000000000000000000000/13/"+
		"00000001099511627776-00000000000000000005-03000000000000000000000000000000.segment", key)
	actual, isSegment := objectstore.ParseSegmentKey(key)
	require.True(t, isSegment)
	require.Equal(t, expected, actual)
	for _, other := range []string{"", "store-id", key + ".copy", key[1:], key[:len(key)-1], "/" + key} {
		_, isSegment := objectstore.ParseSegmentKey(other)
		require.False(t, isSegment, other)
	}
}

func TestTransfersStartOnlyBelowTheByteLimit(t *testing.T) {
	f := newFixture(t)
	loop := f.process.NewQueue("loop")
	pool := objectstore.NewPool(objectstore.PoolConfig{
		Scheduler: f.process, Loop: loop, Name: poolName, MaxRunningCount: 10, MaxRunningBytes: 100, ProgressTimeout: time.Minute,
	})
	f.process.SetDelay(func(queueName string) time.Duration {
		return map[string]time.Duration{poolName: time.Second}[queueName]
	})
	finishedCount := 0
	for range 8 {
		pool.RunTransfer(t.Context(), f.store, 25, func(*objectstore.Session) error { return nil }, func(error) { finishedCount++ })
	}
	f.simulator.RunFor(1500 * time.Millisecond)
	require.Equal(t, 4, finishedCount)
	f.simulator.RunFor(time.Second)
	require.Equal(t, 8, finishedCount)
}
