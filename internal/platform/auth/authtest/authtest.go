// Package authtest provides secrets, users and credentials to tests.
package authtest

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// Password is that of every user of a new Directory.
const Password = "correct horse battery"

// WriteFile returns the path of a new temporary file.
func WriteFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// GenerateSecretFile returns the path of a file with a random secret.
func GenerateSecretFile(t testing.TB) string { return WriteFile(t, auth.GenerateSecrets().Encode()) }

// ExportCAFile returns the path of a file with the CA certificates of secretFile.
func ExportCAFile(t testing.TB, secretFile string) string {
	secrets, err := auth.ReadSecrets(secretFile)
	require.NoError(t, err)
	bundle, err := secrets.ExportCA()
	require.NoError(t, err)
	return WriteFile(t, bundle)
}

// LoadUser returns the credentials of a user who trusts the CA of secretFile.
func LoadUser(t testing.TB, secretFile, userName, password string) *auth.Credentials {
	credentials, err := auth.LoadUserCredentials(userName, password, ExportCAFile(t, secretFile))
	require.NoError(t, err)
	return credentials
}

// OpenKeyring returns a Keyring that logs nothing.
func OpenKeyring(t testing.TB, secretFile string) *auth.Keyring {
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: secretFile, Hosts: []string{"127.0.0.1"}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return keyring
}

// Directory is an auth.Directory that shows a change only after SyncUsers.
type Directory struct {
	t testing.TB

	mutex                    sync.Mutex
	committed, local         map[string]account.User
	version                  uint64
	committedACLs, localACLs *acl.Table
	syncErr                  error
}

// NewDirectory returns a Directory with one user for each role, who has its name.
func NewDirectory(t testing.TB) *Directory {
	d := &Directory{t: t, committed: map[string]account.User{}}
	for _, role := range account.UserRoles {
		d.PutUser(role.String(), role, Password)
	}
	d.local = maps.Clone(d.committed)
	return d
}

// PutUser creates or replaces a user.
func (d *Directory) PutUser(name string, role account.Role, password string) {
	verifiers, err := auth.DeriveVerifiers(d.GetClusterID(), name, password)
	require.NoError(d.t, err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.version++
	d.committed[name] = account.User{Name: name, Role: role, Verifiers: verifiers, Version: d.version}
}

// ChangeCredentials changes those of an existing user.
func (d *Directory) ChangeCredentials(name string, credentials ...account.Credential) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	user := d.committed[name].ApplyCredentials(credentials)
	d.version++
	user.Version = d.version
	d.committed[name] = user
}

// DeleteUser deletes a user.
func (d *Directory) DeleteUser(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.committed, name)
}

// ChangeACLs adds and deletes rules.
func (d *Directory) ChangeACLs(added, deleted []acl.Rule) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.committedACLs = d.committedACLs.ApplyChanges(added, deleted)
}

// GetACLs implements auth.Directory.
func (d *Directory) GetACLs() *acl.Table {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.localACLs
}

// SetSyncError makes SyncUsers fail with err, unless that is nil.
func (d *Directory) SetSyncError(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncErr = err
}

// GetClusterID implements auth.Directory.
func (*Directory) GetClusterID() identity.ClusterID { return identity.ClusterID{1} }

// GetUser implements auth.Directory.
func (d *Directory) GetUser(name string) (account.User, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	user, exists := d.local[name]
	return user, exists
}

// SyncUsers implements auth.Directory.
func (d *Directory) SyncUsers(context.Context) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.syncErr == nil {
		d.local, d.localACLs = maps.Clone(d.committed), d.committedACLs
	}
	return d.syncErr
}
