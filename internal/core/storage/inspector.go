package storage

import (
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// Inspector tells what a restart would find in the WAL of a data directory. It takes
// no lock and changes nothing, so a simulation can use it on a running node.
type Inspector struct {
	follower *wal.Follower
	states   replicalog.States
}

// NewInspector returns an Inspector that has read nothing yet.
func NewInspector(fileSystem vfs.FS, dataDirectory string) *Inspector {
	return &Inspector{follower: wal.NewFollower(fileSystem, filepath.Join(dataDirectory, walDirectoryName)), states: replicalog.States{}}
}

// Refresh reads what a Store has written since the last call. Any other change to
// the directory needs a new Inspector.
func (i *Inspector) Refresh() error {
	return i.follower.ReadRecords(func() { clear(i.states) }, i.states.ApplyRecords)
}

// GetStored returns the state of a replica, which is valid until the next Refresh.
// An unknown replica is empty and recovering.
func (i *Inspector) GetStored(id identity.ReplicaID) Stored {
	if state := i.states[id]; state != nil && state.IsComplete() {
		return newStored(state)
	}
	return Stored{State: emptyState}
}
