package s3store

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	maxCredentialsFileBytes = 64 << 10
	// reloadInterval is for how long the content of a credentials file is used.
	reloadInterval = time.Second
	// roleRequestTimeout limits each request for the credentials of a cloud role.
	roleRequestTimeout = 10 * time.Second

	accessKeyName = "aws_access_key_id"
	secretKeyName = "aws_secret_access_key"
	tokenName     = "aws_session_token"
)

var errNoCredentials = errors.New("no usable credentials")

// Credentials sign the requests of a Backend. They come from exactly one source, so that a node
// never acts under an identity that its operator did not select.
type Credentials struct{ source *credentials.Credentials }

// LoadCredentialsFile returns the credentials in path, which has the format of AWS's shared
// credentials file. They follow changes of the file.
func LoadCredentialsFile(path string) (*Credentials, error) {
	source := credentials.New(&fileProvider{path: path})
	_, err := source.GetWithContext(nil)
	return &Credentials{source}, err
}

// NewRoleCredentials returns the credentials of the AWS role of this instance, task or pod, which
// are requested at their first use and before they expire. An empty endpoint selects that of the platform.
func NewRoleCredentials(endpoint string) *Credentials {
	return &Credentials{credentials.New(&credentials.IAM{Endpoint: endpoint, Client: &http.Client{Timeout: roleRequestTimeout}})}
}

// fileProvider implements credentials.Provider. Unlike the client's own, it never runs a program or signs in anonymously.
type fileProvider struct {
	credentials.Expiry
	path string
}

func (p *fileProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (p *fileProvider) Retrieve() (credentials.Value, error) {
	value, err := readCredentialsFile(p.path)
	if err != nil {
		return value, fmt.Errorf("%w in %q: %w", errNoCredentials, p.path, err)
	}
	p.SetExpiration(time.Now().Add(reloadInterval), 0)
	return value, nil
}

func readCredentialsFile(path string) (credentials.Value, error) {
	file, err := os.Open(path)
	if err != nil {
		return credentials.Value{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxCredentialsFileBytes+1))
	if err != nil {
		return credentials.Value{}, err
	}
	if len(content) > maxCredentialsFileBytes {
		return credentials.Value{}, fmt.Errorf("the file exceeds %d bytes", maxCredentialsFileBytes)
	}
	return parseCredentials(content)
}

// parseCredentials uses the profile "default", or the only one. Its errors omit content, which is secret.
func parseCredentials(content []byte) (credentials.Value, error) {
	document, err := ini.LoadSources(ini.LoadOptions{Insensitive: true, SpaceBeforeInlineComment: true, IgnoreContinuation: true}, content)
	if err != nil {
		return credentials.Value{}, errors.New("expected only UTF-8 lines of the form [PROFILE] or NAME = VALUE")
	}
	profiles := slices.DeleteFunc(document.Sections(), func(profile *ini.Section) bool { return len(profile.Keys()) == 0 })
	profile := document.Section(ini.DefaultSection)
	if len(profiles) == 1 {
		profile = profiles[0]
	}
	value := credentials.Value{
		AccessKeyID:     profile.Key(accessKeyName).Value(),
		SecretAccessKey: profile.Key(secretKeyName).Value(),
		SessionToken:    profile.Key(tokenName).Value(),
		SignerType:      credentials.SignatureV4,
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" || strings.Contains(value.AccessKeyID+value.SecretAccessKey+value.SessionToken, "\r") {
		return credentials.Value{}, fmt.Errorf("expected the lines %s = ID and %s = KEY, in the profile [default] if there are several, and ending in LF or CRLF", accessKeyName, secretKeyName)
	}
	return value, nil
}
