package storage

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

// Errors of Open that need an operator.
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
func (s *Store) GetIdentity() Identity { return s.identity }

// SaveIdentity records the result of a join. It calls done once the identity is
// durable and the marker exists.
func (s *Store) SaveIdentity(clusterID identity.ClusterID, nodeID identity.NodeID, done func()) {
	s.UpdateIdentity(func(joined *Identity) { joined.ClusterID, joined.NodeID = clusterID, nodeID }, done)
}

// UpdateIdentity is SaveIdentity for any fields. change sees the result of all earlier
// calls, durable or not.
func (s *Store) UpdateIdentity(change func(*Identity), done func()) {
	previous := cmp.Or(s.requestedIdentity, s.identity)
	next := previous
	change(&next)
	s.requestedIdentity = next
	needsMarker := next.NodeID != 0 && next.NodeID != previous.NodeID
	var markerNodeIDs []identity.NodeID
	write := func() (err error) {
		// The marker comes first, so that no kill leaves a joined node without one.
		if needsMarker {
			if markerNodeIDs, err = s.marker.create(next, unreachableEnd); err != nil {
				return err
			}
		}
		return s.writeIdentity(s.queuedIdentity) // a retry must not undo a later call
	}
	s.documentQueue.Post(func() {
		s.queuedIdentity = next
		s.saveDocument(fmt.Sprintf("identity of node %d", next.NodeID), write, func() {
			if s.identity = next; needsMarker {
				s.markerNodeIDs = markerNodeIDs
			}
			done()
		})
	})
}

func (s *Store) writeIdentity(document Identity) error {
	return vfs.WriteDocument(s.config.FS, s.config.getPath(identityFileName), identityVersion, document)
}

// ReadIdentity returns the content of the identity file in dataDirectory.
func ReadIdentity(fileSystem vfs.FS, dataDirectory string) (Identity, error) {
	return vfs.ReadDocument[Identity](fileSystem, filepath.Join(dataDirectory, identityFileName), identityVersion)
}

func (s *Store) loadIdentity() (err error) {
	s.identity, err = ReadIdentity(s.config.FS, s.config.DataDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		s.identity = Identity{Name: s.config.Name, JoinToken: identity.NewToken(s.config.Random)}
		s.hasCreatedIdentity = true
		return s.writeIdentity(s.identity)
	case errors.Is(err, vfs.ErrUnsupportedVersion):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w; repair or restore that file, or %s", ErrIdentityUnreadable, err, rejoinAdvice)
	case s.identity.Name != s.config.Name:
		return fmt.Errorf("%w: expected --name %q, actual %q; use that name, or %s",
			ErrNameMismatch, s.identity.Name, s.config.Name, rejoinAdvice)
	}
	return s.identity.CheckNotRefused()
}

// checkDirectoryContent refuses a directory that is neither empty nor a node's. It
// has lost its identity or belongs to another program.
func checkDirectoryContent(config *Config) error {
	names, err := config.FS.List(config.DataDirectory)
	if err != nil || slices.Contains(names, identityFileName) {
		return err
	}
	for _, name := range names {
		isIgnored := name == lockFileName || name == identityFileName+vfs.TemporarySuffix || name == "lost+found" ||
			config.getPath(name) == filepath.Clean(config.RuntimeDirectory)
		if !isIgnored {
			return fmt.Errorf("%w: found %q; restore the file %q, or %s",
				ErrIdentityMissing, name, identityFileName, rejoinAdvice)
		}
	}
	return nil
}
