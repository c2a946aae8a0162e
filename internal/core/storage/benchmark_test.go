package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

// BenchmarkOpen measures a restart from the page cache, on the file system of TMPDIR,
// with 10,000 replicas and a WAL that no checkpoint has shortened.
func BenchmarkOpen(b *testing.B) {
	const replicaCount, entryBytes = 10_000, 1 << 10
	for _, entriesPerReplica := range []int{0, 24} {
		b.Run(fmt.Sprintf("entries=%d", entriesPerReplica*replicaCount), func(b *testing.B) {
			node := newTestNode(b, 1, nil)
			config := node.newConfig()
			config.FS, config.DataDirectory, config.RuntimeDirectory = osfs.FS, b.TempDir(), b.TempDir()
			config.WALFileBytes, config.WALBudgetBytes = 0, 0
			openStore := func() {
				var err error
				config.BootID++
				node.store, err = Open(config)
				require.NoError(b, err)
			}

			checkpoint := raft.NewInitialCheckpoint(make([]identity.Member, 5))
			write := raft.Write{Sequence: 1, HasHardState: true, Checkpoint: &checkpoint}
			for offset := range raft.Index(entriesPerReplica) {
				write.Entries = append(write.Entries, raft.Entry{Index: 2 + offset, Term: 1, Data: make([]byte, entryBytes)})
			}
			openStore()
			for id := range identity.ReplicaID(replicaCount) {
				replica, _ := node.store.OpenReplica(id+1, &dormantOwner{})
				replica.Append(&write, nil)
				node.syncWAL()
			}
			require.NoError(b, node.store.Close())

			for b.Loop() {
				openStore()
				require.Equal(b, replicaCount, node.store.GetStats().ReplicaCount)
				require.NoError(b, node.store.Close())
			}
		})
	}
}
