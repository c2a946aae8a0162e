package storage

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

const (
	identityPath = dataDirectory + "/identity"
	viewPath     = dataDirectory + "/view"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestFirstStartWritesLittleAndIgnoresLostAndFound(t *testing.T) {
	node := newTestNode(t, 1, vfstest.New())
	require.NoError(t, node.fileSystem.MkdirAll(dataDirectory+"/lost+found"))
	config := node.newConfig()
	config.WALFileBytes, config.WALBudgetBytes = 0, 0
	var err error
	node.store, err = Open(config)
	require.NoError(t, err)
	require.NotZero(t, node.store.GetIdentity().JoinToken)
	require.Nil(t, node.store.TakeView())
	node.addReplica(1)
	node.finishBackgroundWork()
	require.Less(t, node.fileSystem.CountBytes(dataDirectory)-defaultWALFileBytes/reserveDivisor, int64(300<<10))
}

func TestOpenRefusalSaysWhatToDo(t *testing.T) {
	for name, test := range map[string]struct {
		prepare        func(*vfstest.FS) error
		expectedErr    error
		expectedAdvice string
	}{
		"missing identity": {
			func(fileSystem *vfstest.FS) error { return fileSystem.Remove(identityPath) },
			documents.ErrIdentityMissing, "empty --data-dir",
		},
		"damaged identity": {
			func(fileSystem *vfstest.FS) error { return fileSystem.FlipBit(identityPath, 12) },
			ErrIdentityUnreadable, "empty --data-dir",
		},
		"another name": {
			func(fileSystem *vfstest.FS) error {
				return vfs.WriteDocument(fileSystem, identityPath, identityVersion, Identity{Name: "host-2"})
			},
			documents.ErrNameMismatch, `--name "host-2"`,
		},
		"newer identity": {
			func(fileSystem *vfstest.FS) error {
				return vfs.WriteDocument(fileSystem, identityPath, identityVersion+1, 0)
			},
			vfs.ErrUnsupportedVersion, "upgrade",
		},
		"newer view": {
			func(fileSystem *vfstest.FS) error { return vfs.WriteDocument(fileSystem, viewPath, viewVersion+1, 0) },
			vfs.ErrUnsupportedVersion, "upgrade",
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startJoinedNode(t)
			node.killProcess()
			require.NoError(t, test.prepare(node.fileSystem))
			_, err := Open(node.newConfig())
			require.ErrorIs(t, err, test.expectedErr)
			require.ErrorContains(t, err, test.expectedAdvice)
			require.Zero(t, node.fileSystem.CountOpenFiles())
			require.Len(t, node.listPaths(vfstest.RuntimeDirectory), 1, "a refusal must keep the marker")
		})
	}
}

func TestDirectoryIsLockedUntilClose(t *testing.T) {
	node := startJoinedNode(t)
	_, err := Open(node.newConfig())
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, node.store.Close())
	node.startProcess()
}

func TestSaveViewSkipsSupersededViews(t *testing.T) {
	node := startJoinedNode(t)
	var encoded, acknowledged []byte
	for version := range byte(4) {
		node.store.SaveView(func() []byte {
			encoded = append(encoded, version)
			return []byte{version}
		}, func() { acknowledged = append(acknowledged, version) })
	}
	node.finishBackgroundWork()
	require.Equal(t, []byte{0, 3}, encoded)
	require.Equal(t, []byte{0, 1, 2, 3}, acknowledged)
	node.restartProcess()
	require.Equal(t, []byte{3}, node.store.TakeView())
}

func TestDamagedViewIsTreatedAsAbsent(t *testing.T) {
	node := startJoinedNode(t)
	node.store.SaveView(func() []byte { return []byte("view") }, func() {})
	node.finishBackgroundWork()
	require.NoError(t, node.fileSystem.FlipBit(viewPath, 10))
	node.restartProcess()
	require.Nil(t, node.store.TakeView())
}

func TestUsageIsRefreshed(t *testing.T) {
	node := startJoinedNode(t)
	require.Less(t, node.store.GetUsage().GetUsedFraction(), 0.5)
	node.fileSystem.SetCapacity(1)
	node.waitUntil(func() bool { return node.store.GetUsage().GetUsedFraction() == 1 })
}

// appendingOwner appends an entry whenever the previous one is durable, and never applies.
type appendingOwner struct {
	dormantOwner
	replica    *Replica
	entryCount uint64
	done       func([]raft.Entry, error)
}

func (o *appendingOwner) HandleDurable(sequence uint64) {
	if sequence == o.entryCount {
		o.done(o.stored.State.Entries, nil)
		return
	}
	entry := raft.Entry{Index: raft.Index(sequence + 1), Term: 1, Data: make([]byte, 1+sequence*50)}
	o.stored.State.Entries = append(o.stored.State.Entries, entry)
	o.replica.Append(&raft.Write{Sequence: sequence + 1, HasHardState: true, Entries: []raft.Entry{entry}}, nil)
	o.replica.store.Flush()
}

func TestRestartOnOperatingSystemKeepsStateAndProof(t *testing.T) {
	dataPath, runtimePath := t.TempDir(), t.TempDir()
	runProcess := func(bootID identity.BootID, run func(*Store, func([]raft.Entry, error))) []raft.Entry {
		loop := ossched.System{}.NewQueue("loop")
		store, err := Open(Config{
			FS: osfs.FS, DataDirectory: dataPath, RuntimeDirectory: runtimePath, Name: "host-1", BootID: bootID,
			Random: rand.New(rand.NewPCG(1, uint64(bootID))), Scheduler: ossched.System{}, Loop: loop, FileQueue: loop,
			Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { panic(err) },
			WALFileBytes: 32 << 10, WALBudgetBytes: 256 << 10,
		})
		require.NoError(t, err)
		entries, err := sched.Await(t.Context(), loop, func(done func([]raft.Entry, error)) { run(store, done) })
		require.NoError(t, err)
		loop.Close()
		require.NoError(t, store.Close())
		return entries
	}
	expected := runProcess(1, func(store *Store, done func([]raft.Entry, error)) {
		owner := &appendingOwner{entryCount: 100, done: done}
		owner.replica, _ = store.OpenReplica(1, owner)
		store.SaveIdentity(testClusterID, testNodeID, func() { owner.HandleDurable(0) })
	})
	var stored Stored
	actual := runProcess(2, func(store *Store, done func([]raft.Entry, error)) {
		_, stored = store.OpenReplica(1, &dormantOwner{})
		done(stored.State.Entries, nil)
	})
	require.Equal(t, expected, actual)
	require.False(t, stored.State.HardState.IsRecovering)
}
