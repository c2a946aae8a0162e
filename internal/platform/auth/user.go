package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/xdg-go/scram"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// secretUserName is the user as which holders of the secret log in. Its prefix is
	// reserved, so no stored user has the name.
	secretUserName = "__secret"
	// IterationCount is the minimum of RFC 7677. A SCRAM client pays it per connection.
	IterationCount = account.MinIterationCount

	minPasswordBytes = 8
	maxPasswordBytes = 256
)

// DeriveVerifiers returns equal results for equal arguments, so creating a user is idempotent.
func DeriveVerifiers(clusterID identity.ClusterID, userName, password string) (account.Verifiers, error) {
	if err := ValidatePassword(password); err != nil {
		return account.Verifiers{}, err
	}
	factors := deriveKeyFactors(clusterID, userName)
	verifier256, err256 := deriveVerifier(scram.SHA256, factors, password)
	verifier512, err512 := deriveVerifier(scram.SHA512, factors, password)
	var verifiers account.Verifiers
	copy(verifiers.SHA256[:], verifier256)
	copy(verifiers.SHA512[:], verifier512)
	return verifiers, errors.Join(err256, err512)
}

var scramHashes = map[account.Mechanism]scram.HashGeneratorFcn{account.SHA256: scram.SHA256, account.SHA512: scram.SHA512}

// NewCredential returns the credential of a password that a client has salted, as in RFC 5802. The error wraps account.ErrInvalidCredential.
func NewCredential(mechanism account.Mechanism, iterationCount int, salt, saltedPassword []byte) (account.Credential, error) {
	credential, newHash := account.Credential{Mechanism: mechanism}, scramHashes[mechanism]
	if newHash == nil {
		return credential, credential.Validate()
	}
	storedKey := newHash()
	if len(saltedPassword) != storedKey.Size() {
		return credential, fmt.Errorf("%w: expected a salted password of %d bytes, actual %d", account.ErrInvalidCredential, storedKey.Size(), len(saltedPassword))
	}
	deriveKey := func(label string) []byte {
		key := hmac.New(newHash, saltedPassword)
		key.Write([]byte(label))
		return key.Sum(nil)
	}
	storedKey.Write(deriveKey("Client Key"))
	credential.Verifier = slices.Concat(storedKey.Sum(nil), deriveKey("Server Key"))
	credential.Factors = account.KeyFactors{Salt: hex.EncodeToString(salt), IterationCount: iterationCount}
	return credential, credential.Validate()
}

// resolveKeyFactors returns those of a client, or else those of the cluster.
func resolveKeyFactors(clusterID identity.ClusterID, userName string, chosen account.KeyFactors) scram.KeyFactors {
	if chosen == (account.KeyFactors{}) {
		return deriveKeyFactors(clusterID, userName)
	}
	salt, _ := hex.DecodeString(chosen.Salt) // NewCredential has encoded it
	return scram.KeyFactors{Salt: string(salt), Iters: chosen.IterationCount}
}

// deriveKeyFactors returns a salt that is unique to the cluster and the name. SCRAM
// reveals it before the client has proved anything, so it must not depend on whether
// the user exists.
func deriveKeyFactors(clusterID identity.ClusterID, userName string) scram.KeyFactors {
	salt := sha256.Sum256(slices.Concat(clusterID[:], []byte(userName)))
	return scram.KeyFactors{Salt: string(salt[:]), Iters: IterationCount}
}

func deriveVerifier(hash scram.HashGeneratorFcn, factors scram.KeyFactors, password string) ([]byte, error) {
	client, err := hash.NewClientUnprepped("", password, "")
	if err != nil {
		return nil, err
	}
	stored, err := client.GetStoredCredentialsWithError(factors)
	return slices.Concat(stored.StoredKey, stored.ServerKey), err
}

// ValidatePassword accepts only printable ASCII, because SCRAM clients disagree on
// whether to normalize other characters. The error does not quote password.
func ValidatePassword(password string) error {
	switch {
	case strings.ContainsFunc(password, func(c rune) bool { return c < ' ' || c > '~' }) || password != strings.TrimSpace(password):
		return fmt.Errorf("%w: a password is one line of printable ASCII characters, with no space at either end", errcode.ErrInvalidArgument)
	case len(password) < minPasswordBytes || len(password) > maxPasswordBytes:
		return fmt.Errorf("%w: the password has %d characters: expected %d to %d", errcode.ErrInvalidArgument, len(password), minPasswordBytes, maxPasswordBytes)
	}
	return nil
}

// ReadPassword returns the content of a password file, without a byte order mark and
// surrounding white space.
func ReadPassword(reader io.Reader) (string, error) {
	content, err := readContent(reader)
	if err != nil {
		return "", err
	}
	password := strings.TrimSpace(string(content))
	return password, ValidatePassword(password)
}
