package storage

import (
	"github.com/churnlog/churnlog/internal/core/storage/documents"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/volume"
)

// The users of a Store need no import of its parts.
type (
	// Identity is documents.Identity.
	Identity = documents.Identity
	// Lineage is documents.Lineage.
	Lineage = documents.Lineage
	// VoterAddresses is documents.VoterAddresses.
	VoterAddresses = documents.VoterAddresses
	// DiskLevel is volume.DiskLevel.
	DiskLevel = volume.DiskLevel
)

// The values of DiskLevel.
const (
	DiskNormal    = volume.DiskNormal
	DiskFull      = volume.DiskFull
	DiskExhausted = volume.DiskExhausted
)

// Errors of Open that need an operator.
var (
	ErrIdentityUnreadable = documents.ErrIdentityUnreadable
	ErrRefusedCopy        = documents.ErrRefusedCopy
)

// ReadIdentity is documents.ReadIdentity.
func ReadIdentity(fileSystem vfs.FS, dataDirectory string) (Identity, error) {
	return documents.ReadIdentity(fileSystem, dataDirectory)
}
