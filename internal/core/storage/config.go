package storage

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	defaultWALFileBytes   = 16 << 20
	defaultWALBudgetBytes = 512 << 20
	// The reserve has 1/reserveDivisor of the size of a WAL file.
	reserveDivisor = 8
)

// The names in a data directory.
const (
	lockFileName             = "lock"
	shutdownFileName         = "shutdown"
	consentFileName          = "accept-data-loss"
	walDirectoryName         = "wal"
	orphanedDirectoryName    = "replicas.orphaned"
	checkpointsDirectoryName = "checkpoints"
	replicasDirectoryName    = "replicas"
	temporaryDirectoryName   = "temporary"
)

// Config configures a Store. The sizes and the two fields after RuntimeDirectory are optional.
type Config struct {
	FS            vfs.FS
	DataDirectory string
	// RuntimeDirectory holds the marker. It must survive a process restart, but
	// neither a reboot nor a backup. Nodes may share it.
	RuntimeDirectory string
	// CheckRuntimeDirectory vets RuntimeDirectory after each attempt to create it, on any goroutine.
	CheckRuntimeDirectory func(path string) error
	// Name must equal the name with which DataDirectory was created.
	Name   string
	BootID identity.BootID
	// Random is used during Open and on the loop.
	Random    *rand.Rand
	Scheduler sched.Scheduler
	Loop      sched.Queue
	// FileQueue is the queue on which state machines write their files.
	FileQueue sched.Queue
	Logger    *slog.Logger
	// ListFiles, if set, returns the files that the machine state of a checkpoint refers to, oldest first.
	ListFiles func(machineState []byte) []statemachine.File
	// HasTombstone, if set, reports whether such a file was deleted on purpose.
	HasTombstone func(fileSystem vfs.FS, path string) bool
	// NewRetiredPredicate, if set, returns a function that reports whether a stored view and its changes retire a replica.
	NewRetiredPredicate func(view []byte, changes [][]byte) func(identity.ReplicaID) bool
	// OnFailure runs on the loop, at most once, after a write or sync has failed.
	// The store acknowledges nothing afterwards, so the node must exit. A write that
	// only lacks space is repeated instead.
	OnFailure func(error)

	// WALFileBytes is the size of a preallocated WAL file. The default is 16 MiB.
	WALFileBytes int64
	// WALBudgetBytes is how much the node appends, at most, between two checkpoints
	// of a replica. More means fewer checkpoints and a longer replay. The default is 512 MiB.
	WALBudgetBytes int64
	// MaxWALBudgetScale is the factor by which thousands of replicas may raise that budget. The default is 1.
	MaxWALBudgetScale int
}

func (c *Config) applyDefaults() {
	c.WALFileBytes = cmp.Or(c.WALFileBytes, defaultWALFileBytes)
	c.WALBudgetBytes = cmp.Or(c.WALBudgetBytes, defaultWALBudgetBytes)
}

func (c *Config) getPath(name string) string { return filepath.Join(c.DataDirectory, name) }
