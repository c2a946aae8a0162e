package documents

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
func (d *Documents) getVoterAddressesPath() string {
	return filepath.Join(d.config.RuntimeDirectory, fmt.Sprintf("%s-%08x.voters", d.identity.ClusterID, codec.Checksum([]byte(d.identity.Name))))
}

// SaveVoterAddresses only logs a failure, which has the effect of a reboot.
func (d *Documents) SaveVoterAddresses(addresses VoterAddresses) {
	path := d.getVoterAddressesPath()
	d.config.Queue.Post(func() {
		err := d.config.CreateRuntimeDirectory()
		if err == nil {
			err = vfs.WriteDocument(d.config.FS, path, voterAddressesVersion, addresses)
		}
		if err != nil {
			d.config.Logger.Warn("cannot store the addresses of the controller group", "path", path, "error", err)
		}
	})
}

// LoadVoterAddresses calls done with the argument of the last SaveVoterAddresses on this machine, or nil.
func (d *Documents) LoadVoterAddresses(done func(VoterAddresses)) {
	path := d.getVoterAddressesPath()
	d.config.Queue.Post(func() {
		addresses, err := vfs.ReadDocument[VoterAddresses](d.config.FS, path, voterAddressesVersion)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Warn("cannot read the addresses of the controller group", "path", path, "error", err)
		}
		d.config.PostToLoop(func() { done(addresses) })
	})
}
