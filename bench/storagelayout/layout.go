//go:build linux

package main

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// hybridDirectBytes is how much of a group commit a partition needs to bypass the WAL in the hybrid layout.
const hybridDirectBytes = 64 << 10

const storesDirectoryName = "stores"

// store is the disk of one node.
type store interface {
	// commit returns when the records are durable.
	commit(records batch)
	// finishWrites completes the writes and syncs that commit deferred. No commit may follow.
	finishWrites()
	close()
}

// replicaStore is a store that keeps every record.
type replicaStore interface {
	store
	readPartition(partition int, destination io.Writer)
	// deletePartition returns when the partition's space is durably free.
	deletePartition(partition int)
}

// storeConfig locates a store. The WAL is outside directory, so that all cases reuse it.
type storeConfig struct {
	directory string
	walPath   string
	walBytes  int64
}

type layout struct {
	name string
	open func(storeConfig) store
}

var layouts = []layout{
	{"wal", func(config storeConfig) store { return openSegmentStore(config, math.MaxInt) }},
	{"shared", func(config storeConfig) store { return &sharedStore{directory: config.directory} }},
	{"recycled", func(config storeConfig) store { return recycledStore{openRing(config)} }},
	{"direct", func(config storeConfig) store { return openSegmentStore(config, recordBytes) }},
	{"hybrid", func(config storeConfig) store { return openSegmentStore(config, hybridDirectBytes) }},
}

func createStoreDirectory(settings options, writerIndex int) storeConfig {
	name := strconv.Itoa(writerIndex)
	directory := filepath.Join(settings.directory, storesDirectoryName, name)
	mustSucceed(os.MkdirAll(directory, 0o700))
	return storeConfig{
		directory: directory,
		walPath:   filepath.Join(settings.directory, name+".wal"),
		walBytes:  settings.walBytes,
	}
}

// deleteStores syncs the file system, so that the next case does not pay for the unlinks.
func deleteStores(settings options) {
	mustSucceed(os.RemoveAll(filepath.Join(settings.directory, storesDirectoryName)))
	directory := mustGet(os.Open(settings.directory))
	defer directory.Close()
	mustSucceed(unix.Syncfs(int(directory.Fd())))
}

// recycledStore is the best case of a shared log: retention frees whole files as
// fast as they are needed, so every write overwrites allocated blocks.
type recycledStore struct{ *ring }

func (s recycledStore) commit(records batch) { s.appendDurably(records.payload) }

func (recycledStore) finishWrites() {}
