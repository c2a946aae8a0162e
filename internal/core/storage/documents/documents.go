// Package documents stores the small files of a node: its identity, its metadata view, and the addresses of the controller group.
package documents

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
)

// The names in a data directory.
const (
	identityFileName    = "identity"
	viewFileName        = "view"
	viewChangesFileName = "view.changes"
)

// Config holds the dependencies of Documents.
type Config struct {
	FS               vfs.FS
	DataDirectory    string
	RuntimeDirectory string
	// Name must equal the name with which DataDirectory was created.
	Name   string
	Random *rand.Rand
	Logger *slog.Logger
	// Queue runs all writes, and the next four functions.
	Queue sched.Queue
	// WriteWithReserve is volume.Volume.WriteWithReserve.
	WriteWithReserve func(write func() error) error
	// CreateMarker precedes the write of an identity with a new NodeID.
	CreateMarker           func(Identity) error
	CreateRuntimeDirectory func() error
	// OnFailure reports a write that has failed other than for lack of space.
	OnFailure func(error)
	// PostToLoop runs a task on the event loop, unless the store has stopped.
	PostToLoop func(task func())
}

func (c *Config) getPath(name string) string { return filepath.Join(c.DataDirectory, name) }

// Documents is the documents of one data directory. LoadIdentity, LoadView and StartLineage
// block, and run while the store opens. The other methods run on the loop.
type Documents struct {
	config   Config
	view     viewFile
	identity Identity
	// requestedIdentity is the result of the last UpdateIdentity, or zero.
	requestedIdentity Identity
	// queuedIdentity is the same for Config.Queue, which owns it.
	queuedIdentity     Identity
	hasCreatedIdentity bool
}

// New returns Documents that have loaded nothing.
func New(config Config) *Documents { return &Documents{config: config} }

// ListFileNames returns the names of the documents in a data directory.
func ListFileNames() []string { return []string{identityFileName, viewFileName, viewChangesFileName} }

// saveDocument runs on Config.Queue. It repeats write while the disk has no space,
// and then calls done on the loop or fails the store.
func (d *Documents) saveDocument(description string, write func() error, done func()) {
	switch err := d.config.WriteWithReserve(write); {
	case vfs.IsNoSpace(err):
		d.config.Queue.PostAfter(volume.NoSpaceRetryDelay, func() { d.saveDocument(description, write, done) })
	case err != nil:
		d.config.OnFailure(fmt.Errorf("save %s: %w", description, err))
	default:
		d.config.PostToLoop(done)
	}
}
