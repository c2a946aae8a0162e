// Package salvage keeps a WAL that failed to replay, and recovers what is intact in it.
package salvage

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

// The names in a data directory.
const (
	// DirectoryName is that of the last damaged WAL.
	DirectoryName = "wal.damaged"
	// TruncatedFileName holds truncatedLogs, so that they survive the removal of the damaged WAL.
	// The directory of that WAL has a copy, which is all that earlier releases read and write.
	TruncatedFileName = "truncated"

	earlierWALPrefix         = "wal.damaged.earlier-"
	salvagedWALDirectoryName = "wal.salvaged"
)

const truncatedVersion = 1

// Config holds the dependencies of DamagedWALs.
type Config struct {
	FS            vfs.FS
	DataDirectory string
	WALDirectory  string
	Random        *rand.Rand
	Logger        *slog.Logger
	// RunCleanup runs an unlink in the background.
	RunCleanup func(unlink func() error)
}

func (c *Config) getPath(name string) string { return filepath.Join(c.DataDirectory, name) }

// DamagedWALs is the damaged WALs of one data directory. Load, Quarantine, Salvage, PlanMove and
// FinishMove block, and run while the store opens. The other methods may also run on the loop.
type DamagedWALs struct {
	config            Config
	truncated         truncatedLogs // nil without a damaged WAL
	earlierWALNumbers []int         // of the damaged WALs before the last one, ascending
	hasDeletedAll     bool
	hasDeletedRecords bool
}

// Load finds what earlier processes have left.
func Load(config Config) (*DamagedWALs, error) {
	d := &DamagedWALs{config: config}
	if err := d.findEarlierDamagedWALs(); err != nil {
		return nil, err
	}
	return d, d.loadTruncatedLogs()
}

// HasSalvaged reports whether the WAL results from a salvage. It stays true until DeleteAll.
func (d *DamagedWALs) HasSalvaged() bool { return d.truncated != nil }

// MayBeTruncated reports whether damage may have removed the end of a replica's log in generation.
func (d *DamagedWALs) MayBeTruncated(id identity.ReplicaID, generation raft.Generation) bool {
	truncatedGeneration, isListed := d.truncated[id]
	return isListed && truncatedGeneration == generation
}

// truncatedLogs has the generation of each log that may have lost its end.
type truncatedLogs map[identity.ReplicaID]raft.Generation

// allReplicasKey is a key of truncatedLogs that replaces the content of a damaged document.
const allReplicasKey identity.ReplicaID = 0

// DeleteAll unlinks the WAL that this or an earlier process failed to replay, if
// any. Until every replica has recovered, it may hold the only copy of some entries.
func (d *DamagedWALs) DeleteAll() {
	if !d.hasDeletedAll {
		d.hasDeletedAll, d.truncated = true, nil
		d.config.RunCleanup(func() error {
			return errors.Join(
				d.deleteEarlierDamagedWALs(),
				d.config.FS.RemoveAll(d.config.getPath(DirectoryName)),
				d.config.FS.RemoveAll(d.config.getPath(TruncatedFileName)),
				d.config.FS.RemoveAll(d.config.getPath(salvagedWALDirectoryName)), // an earlier release abandons a move
				d.config.FS.SyncDirectory(d.config.DataDirectory),
			)
		})
	}
}

// DeleteRecords frees the space of that WAL, but does not affect MayBeTruncated.
func (d *DamagedWALs) DeleteRecords() {
	if d.hasDeletedRecords {
		return
	}
	d.hasDeletedRecords = true
	d.config.RunCleanup(func() error {
		directory := d.config.getPath(DirectoryName)
		names, err := d.config.FS.List(directory)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		for _, name := range names {
			if name != TruncatedFileName {
				err = errors.Join(err, d.config.FS.RemoveAll(filepath.Join(directory, name)))
			}
		}
		return errors.Join(err, d.deleteEarlierDamagedWALs())
	})
}

// findEarlierDamagedWALs sets earlierWALNumbers.
func (d *DamagedWALs) findEarlierDamagedWALs() error {
	names, err := d.config.FS.List(d.config.DataDirectory)
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, earlierWALPrefix)
		if number, err := strconv.Atoi(suffix); hasPrefix && err == nil {
			d.earlierWALNumbers = append(d.earlierWALNumbers, number)
		}
	}
	slices.Sort(d.earlierWALNumbers)
	return err
}

func (d *DamagedWALs) getEarlierWALPath(number int) string {
	return d.config.getPath(earlierWALPrefix + strconv.Itoa(number))
}

// keepEarlierDamagedWAL renames the damaged WAL, if there is one. It may have the only intact copy of salvaged entries.
func (d *DamagedWALs) keepEarlierDamagedWAL() error {
	number := 1
	if len(d.earlierWALNumbers) > 0 {
		number += slices.Max(d.earlierWALNumbers)
	}
	switch err := d.config.FS.Rename(d.config.getPath(DirectoryName), d.getEarlierWALPath(number)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	d.earlierWALNumbers = append(d.earlierWALNumbers, number)
	return d.config.FS.SyncDirectory(d.config.DataDirectory)
}

func (d *DamagedWALs) deleteEarlierDamagedWALs() (err error) {
	for _, number := range d.earlierWALNumbers {
		err = errors.Join(err, d.config.FS.RemoveAll(d.getEarlierWALPath(number)))
	}
	return err
}

func (d *DamagedWALs) getTruncatedPath() string {
	return filepath.Join(d.config.getPath(DirectoryName), TruncatedFileName)
}

// loadTruncatedLogs merges both documents, and creates the one in the data directory if only its copy exists.
func (d *DamagedWALs) loadTruncatedLogs() error {
	if err := d.readTruncatedLogs(d.getTruncatedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := d.config.getPath(TruncatedFileName)
	if err := d.readTruncatedLogs(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if d.truncated == nil {
		return nil
	}
	return vfs.WriteDocument(d.config.FS, path, truncatedVersion, d.truncated)
}

func (d *DamagedWALs) readTruncatedLogs(path string) error {
	truncated, err := vfs.ReadDocument[truncatedLogs](d.config.FS, path, truncatedVersion)
	if errors.Is(err, codec.ErrCorruption) {
		d.config.Logger.Error("the list of truncated logs is damaged: every log counts as truncated", "error", err)
		truncated, err = truncatedLogs{allReplicasKey: 0}, nil
	}
	if err == nil {
		d.mergeTruncatedLogs(truncated)
	}
	return err
}

func (d *DamagedWALs) mergeTruncatedLogs(truncated truncatedLogs) {
	if d.truncated == nil {
		d.truncated = truncatedLogs{}
	}
	for id, generation := range truncated {
		d.truncated[id] = max(d.truncated[id], generation)
	}
}

// RecordReplay lists each log of states as truncated if the stored list was damaged.
func (d *DamagedWALs) RecordReplay(states replicalog.States) {
	if _, hasKey := d.truncated[allReplicasKey]; hasKey {
		for id, state := range states {
			d.truncated[id] = state.HardState.Term.GetGeneration()
		}
	}
}

// Quarantine moves a damaged WAL away. The caller creates an empty one, which also syncs that.
func (d *DamagedWALs) Quarantine(cause error) error {
	damagedPath := d.config.getPath(DirectoryName)
	d.config.Logger.Error("the WAL is damaged: every replica keeps what is intact and recovers the rest from its peers; "+
		"run `churnlog recover plan` if a group stays without a leader", "error", cause, "damaged_copy", damagedPath)
	if err := d.keepEarlierDamagedWAL(); err != nil {
		return err
	}
	return d.config.FS.Rename(d.config.WALDirectory, damagedPath)
}

// Salvage returns the records with which an empty WAL starts. They go into a single frame,
// so a crash leaves the WAL empty and the next start repeats the call.
// Each of checkpointCopies may replace a missing record.
func (d *DamagedWALs) Salvage(checkpointCopies []replicalog.Record) (records []byte, hasDamagedWAL bool, err error) {
	states := newSalvager(checkpointCopies)
	for _, number := range d.earlierWALNumbers {
		if err := wal.Salvage(d.config.FS, d.getEarlierWALPath(number), states.applyRecords, states.skipGap); err != nil {
			return nil, true, err
		}
		states.skipGap(wal.Gap{}) // files at its end may have been deleted
	}
	err = wal.Salvage(d.config.FS, d.config.getPath(DirectoryName), states.applyRecords, states.skipGap)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if err != nil {
		return nil, true, err
	}
	records, truncated := states.encodeStates()
	return records, true, d.addTruncatedLogs(truncated)
}

func (d *DamagedWALs) addTruncatedLogs(truncated truncatedLogs) error {
	d.mergeTruncatedLogs(truncated)
	if err := vfs.WriteDocument(d.config.FS, d.config.getPath(TruncatedFileName), truncatedVersion, d.truncated); err != nil {
		return err
	}
	return vfs.WriteDocument(d.config.FS, d.getTruncatedPath(), truncatedVersion, d.truncated)
}
