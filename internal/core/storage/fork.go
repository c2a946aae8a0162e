package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// ErrNoCluster marks a data directory that Fork cannot convert.
var ErrNoCluster = errors.New("the directory belongs to no cluster")

// Fork assigns the data directory of a stopped node to the cluster that
// identity.ClusterID.DeriveFork returns for label. It returns the identities before and
// after, which are equal if an earlier call with that label has finished.
//
// The identity file is replaced last and atomically, so a call that fails can be repeated.
// The marker's name includes the ClusterID, so the next start has no proof, and leaves
// the marker of the original node alone.
func Fork(fileSystem vfs.FS, dataDirectory, label string) (previous, forked Identity, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("fork data directory %q: %w", dataDirectory, err)
		}
	}()
	// Locking would create a file in a directory that is no node's.
	if _, err := ReadIdentity(fileSystem, dataDirectory); errors.Is(err, fs.ErrNotExist) {
		return previous, forked, fmt.Errorf("%w: it has no file \"identity\"", ErrNoCluster)
	}
	lock, err := fileSystem.Lock(filepath.Join(dataDirectory, lockFileName))
	if err != nil {
		return previous, forked, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	if previous, err = ReadIdentity(fileSystem, dataDirectory); err != nil {
		return previous, forked, err
	}
	if previous.ClusterID.IsZero() {
		return previous, forked, fmt.Errorf("%w: node %q never joined one", ErrNoCluster, previous.Name)
	}
	// This also finishes an earlier call that ended before its last sync.
	if err := errors.Join(vfs.CreateDirectory(fileSystem, dataDirectory), syncDataDirectory(fileSystem, dataDirectory)); err != nil {
		return previous, forked, err
	}
	forked = previous
	if forked.ClusterID = previous.ClusterID.DeriveFork(label); forked.ClusterID == previous.ClusterID {
		return previous, forked, nil
	}
	// What the original cluster has decided about this copy does not bind the fork.
	forked.IsRetired, forked.Refusal, forked.Lineage = false, "", Lineage{}
	return previous, forked, writeForkedIdentity(fileSystem, dataDirectory, forked)
}

// writeForkedIdentity first deletes the shutdown record. Other copies may be newer than this
// one, and the record would let a group elect a leader without them.
func writeForkedIdentity(fileSystem vfs.FS, dataDirectory string, forked Identity) error {
	if err := fileSystem.RemoveAll(filepath.Join(dataDirectory, shutdownFileName)); err != nil {
		return err
	}
	if err := fileSystem.SyncDirectory(dataDirectory); err != nil {
		return err
	}
	return documents.WriteIdentity(fileSystem, dataDirectory, forked)
}
