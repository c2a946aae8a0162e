package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const voterAddressesVersion = 1

// VoterAddresses has the peer addresses of the controller group's members. Its file is in the
// runtime directory, so it outlasts a restore of the data directory, but not a reboot.
type VoterAddresses map[identity.NodeID]string

// getVoterAddressesPath is the same for all incarnations of a name, so none leaves a file behind.
func (s *Store) getVoterAddressesPath() string {
	return filepath.Join(s.config.RuntimeDirectory, fmt.Sprintf("%s-%08x.voters", s.identity.ClusterID, codec.Checksum([]byte(s.identity.Name))))
}

// SaveVoterAddresses only logs a failure, which has the effect of a reboot.
func (s *Store) SaveVoterAddresses(addresses VoterAddresses) {
	path := s.getVoterAddressesPath()
	s.documentQueue.Post(func() {
		err := s.config.createRuntimeDirectory(s.config.RuntimeDirectory)
		if err == nil {
			err = vfs.WriteDocument(s.config.FS, path, voterAddressesVersion, addresses)
		}
		if err != nil {
			s.config.Logger.Warn("cannot store the addresses of the controller group", "path", path, "error", err)
		}
	})
}

// LoadVoterAddresses calls done with the argument of the last SaveVoterAddresses on this machine, or nil.
func (s *Store) LoadVoterAddresses(done func(VoterAddresses)) {
	path := s.getVoterAddressesPath()
	s.documentQueue.Post(func() {
		addresses, err := vfs.ReadDocument[VoterAddresses](s.config.FS, path, voterAddressesVersion)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("cannot read the addresses of the controller group", "path", path, "error", err)
		}
		s.postToLoop(func() { done(addresses) })
	})
}
