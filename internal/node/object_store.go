package node

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/platform/dirstore"
	"github.com/churnlog/churnlog/internal/platform/pacedstore"
	"github.com/churnlog/churnlog/internal/platform/s3store"
)

// newObjectStoreOpener fails if the credentials file is unusable, so that a mistake shows at the start.
func (c *Config) newObjectStoreOpener() (objectstore.Opener, error) {
	var credentials *s3store.Credentials
	if c.UsesCloudRole {
		credentials = s3store.NewRoleCredentials("")
	} else if c.RemoteCredentialsFile != "" {
		var err error
		if credentials, err = s3store.LoadCredentialsFile(c.RemoteCredentialsFile); err != nil {
			return nil, fmt.Errorf("--remote-credentials-file: %w", err)
		}
	}
	return func(location objectstore.Location) (objectstore.Backend, error) {
		address, err := location.ParseAddress()
		switch {
		case err != nil:
			return nil, err
		case address.Scheme == objectstore.SchemeDirectory:
			return pacedstore.Backend{Backend: dirstore.New(address.Path)}, nil
		case credentials == nil:
			return nil, fmt.Errorf("%w: %s needs credentials: start the node with --remote-credentials-file or --remote-cloud-role", objectstore.ErrDenied, location.URL)
		default:
			backend, err := s3store.New(location, credentials)
			return pacedstore.Backend{Backend: backend}, err
		}
	}, nil
}
