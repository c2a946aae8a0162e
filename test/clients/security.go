package clients

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// login is how a driver authenticates. The zero value selects neither TLS nor SASL.
type login struct {
	mechanism, user, password, caFile string
}

func (l login) listVariables() []string {
	if l.mechanism == "" {
		return nil
	}
	return []string{"SASL_MECHANISM=" + l.mechanism, "SASL_USER=" + l.user, "SASL_PASSWORD=" + l.password, "CA_FILE=" + l.caFile}
}

// generateSecretFiles returns the absolute paths of a new secret and its CA certificate.
func generateSecretFiles(directory string) (secretFile, caFile string, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return "", "", err
	}
	secrets := auth.GenerateSecrets()
	certificate, err := secrets.ExportCA()
	if err != nil {
		return "", "", err
	}
	secretFile, caFile = filepath.Join(directory, "secret"), filepath.Join(directory, "ca.pem")
	return secretFile, caFile, errors.Join(os.WriteFile(secretFile, secrets.Encode(), 0o600), os.WriteFile(caFile, certificate, 0o644))
}

// createUser creates a user that is named after its role, with the password of t.login.
func (t *testbed) createUser(ctx context.Context, role account.Role) error {
	_, err := t.admin.CreateUser(ctx, admin.CreateUserRequest{Name: role.String(), Role: role.String(), Password: t.login.password})
	return err
}
