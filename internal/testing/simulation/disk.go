package simulation

import (
	"path/filepath"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// The layout of a data directory.
const (
	identityPath      = dataDirectory + "/identity"
	viewPath          = dataDirectory + "/view"
	viewChangesPath   = viewPath + ".changes"
	walDirectory      = dataDirectory + "/wal"
	replicasDirectory = dataDirectory + "/replicas"
	cursorFileName    = "catchup.cursor"
)

func getReplicaDirectory(replicaID identity.ReplicaID) string {
	return filepath.Join(replicasDirectory, strconv.FormatUint(uint64(replicaID), 10))
}

// disk is a file system whose synced bytes the checks decode. They never ask a node
// what it believes to be durable.
type disk struct {
	*vfstest.FS
	inspector *storage.Inspector
	// hasUnreadSync means that inspector may be out of date.
	hasUnreadSync bool
	// hasDamagedWAL is set from a bit flip until the next start.
	hasDamagedWAL bool
	// mayLackExpiredSegments means that a checkpoint may list files that a later, committed
	// retention step has unlinked: a full disk unlinks early, and damage can undo a checkpoint.
	mayLackExpiredSegments bool
	// mayLackSupersededSegments is the same for files that were replaced or uploaded. Only damage can cause it.
	mayLackSupersededSegments bool
}

func newDisk() *disk {
	d := &disk{FS: vfstest.New()}
	d.resetInspector()
	return d
}

// resetInspector must follow each change that no node has made.
func (d *disk) resetInspector() {
	d.inspector, d.hasUnreadSync = storage.NewInspector(d.NewDurableView(), dataDirectory), true
}

// readDurableState returns what a replica would have after a power loss at this instant.
func (d *disk) readDurableState(replicaID identity.ReplicaID) storage.Stored {
	if d.hasDamagedWAL {
		return storage.Stored{}
	}
	if d.hasUnreadSync {
		d.hasUnreadSync = false
		if err := d.inspector.Refresh(); err != nil {
			reportViolation(checkDurability, "the synced WAL of replica %d is unreadable: %v", replicaID, err)
		}
	}
	return d.inspector.GetStored(replicaID)
}

// readIdentity returns the synced identity, or zero if it is missing or damaged.
func (d *disk) readIdentity() storage.Identity {
	stored, _ := storage.ReadIdentity(d.NewDurableView(), dataDirectory)
	return stored
}
