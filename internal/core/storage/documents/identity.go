package documents

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// identityVersion is the format version of the identity file, and also that of the
// directory layout and of the WAL's records.
const identityVersion = 1

// Errors of LoadIdentity and CheckDirectoryContent that need an operator.
var (
	ErrIdentityMissing    = errors.New("the directory has content but no identity file")
	ErrIdentityUnreadable = errors.New("the identity file is unreadable")
	ErrNameMismatch       = errors.New("the directory belongs to a node with another name")
)

const rejoinAdvice = "start with an empty --data-dir to join as a new node"

// Identity says whose data directory this is.
type Identity struct {
	Name string `cbor:"1,keyasint"`
	// JoinToken is durable before the first join request, which it deduplicates.
	JoinToken identity.Token `cbor:"2,keyasint"`
	// ClusterID and NodeID are zero until the node has joined.
	ClusterID identity.ClusterID `cbor:"3,keyasint"`
	NodeID    identity.NodeID    `cbor:"4,keyasint"`
	// IsProvisional means that NodeID may have been retired before this directory received it.
	IsProvisional bool `cbor:"5,keyasint,omitempty"`
	// RetiredNodeID is the last provisional NodeID that turned out to be retired. The
	// node then keeps its ClusterID and joins again.
	RetiredNodeID identity.NodeID `cbor:"6,keyasint,omitempty"`
	// IsRetired means that the node has learned of the retirement of its final NodeID.
	IsRetired bool    `cbor:"9,keyasint,omitempty"`
	Lineage   Lineage `cbor:"20,keyasint,omitzero"`
	// DeletionView is the last view that has deleted a replica of this node.
	DeletionView identity.ViewPosition `cbor:"22,keyasint,omitzero"`
	// VacatedAddresses is a comma-separated list of join addresses that a member has had and left.
	VacatedAddresses string `cbor:"40,keyasint,omitempty"`
	// Refusal, unless it is empty, is why no process may use this directory again.
	Refusal string `cbor:"21,keyasint,omitempty"`
}

// GetIdentity returns the durable identity.
func (d *Documents) GetIdentity() Identity { return d.identity }

// SaveIdentity records the result of a join. It calls done once the identity is
// durable and the marker exists.
func (d *Documents) SaveIdentity(clusterID identity.ClusterID, nodeID identity.NodeID, done func()) {
	d.UpdateIdentity(func(joined *Identity) { joined.ClusterID, joined.NodeID = clusterID, nodeID }, done)
}

// UpdateIdentity is SaveIdentity for any fields. change sees the result of all earlier
// calls, durable or not.
func (d *Documents) UpdateIdentity(change func(*Identity), done func()) {
	previous := cmp.Or(d.requestedIdentity, d.identity)
	next := previous
	change(&next)
	d.requestedIdentity = next
	needsMarker := next.NodeID != 0 && next.NodeID != previous.NodeID
	write := func() error {
		// The marker comes first, so that no kill leaves a joined node without one.
		if needsMarker {
			if err := d.config.CreateMarker(next); err != nil {
				return err
			}
		}
		return d.writeIdentity(d.queuedIdentity) // a retry must not undo a later call
	}
	d.config.Queue.Post(func() {
		d.queuedIdentity = next
		d.saveDocument(fmt.Sprintf("identity of node %d", next.NodeID), write, func() {
			d.identity = next
			done()
		})
	})
}

func (d *Documents) writeIdentity(document Identity) error {
	return WriteIdentity(d.config.FS, d.config.DataDirectory, document)
}

// WriteIdentity durably replaces the identity file in dataDirectory.
func WriteIdentity(fileSystem vfs.FS, dataDirectory string, document Identity) error {
	return vfs.WriteDocument(fileSystem, filepath.Join(dataDirectory, identityFileName), identityVersion, document)
}

// ReadIdentity returns the content of the identity file in dataDirectory.
func ReadIdentity(fileSystem vfs.FS, dataDirectory string) (Identity, error) {
	return vfs.ReadDocument[Identity](fileSystem, filepath.Join(dataDirectory, identityFileName), identityVersion)
}

// LoadIdentity creates the identity if it is missing.
func (d *Documents) LoadIdentity() (err error) {
	d.identity, err = ReadIdentity(d.config.FS, d.config.DataDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.identity = Identity{Name: d.config.Name, JoinToken: identity.NewToken(d.config.Random)}
		d.hasCreatedIdentity = true
		return d.writeIdentity(d.identity)
	case errors.Is(err, vfs.ErrUnsupportedVersion):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w; repair or restore that file, or %s", ErrIdentityUnreadable, err, rejoinAdvice)
	case d.identity.Name != d.config.Name:
		return fmt.Errorf("%w: expected --name %q, actual %q; use that name, or %s",
			ErrNameMismatch, d.identity.Name, d.config.Name, rejoinAdvice)
	}
	return d.identity.CheckNotRefused()
}

// CheckDirectoryContent refuses a directory that is neither empty nor a node's. It
// has lost its identity or belongs to another program. ignoredPaths do not count as content.
func CheckDirectoryContent(fileSystem vfs.FS, dataDirectory string, ignoredPaths ...string) error {
	names, err := fileSystem.List(dataDirectory)
	if err != nil || slices.Contains(names, identityFileName) {
		return err
	}
	for _, name := range names {
		if name != identityFileName+vfs.TemporarySuffix && name != "lost+found" && !slices.Contains(ignoredPaths, filepath.Join(dataDirectory, name)) {
			return fmt.Errorf("%w: found %q; restore the file %q, or %s",
				ErrIdentityMissing, name, identityFileName, rejoinAdvice)
		}
	}
	return nil
}
