package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// loginTimeout limits the waits of one login, for key derivation and for the controller.
	loginTimeout = 2 * time.Second
	// maxCachedPasswordCount exceeds the number of users that a cluster can have.
	maxCachedPasswordCount = 16_384
)

// The refusals of a client.
var (
	// ErrInvalidCredentials does not say whether the user exists.
	ErrInvalidCredentials = errcode.New("invalid_credentials", "wrong user name or password")
	// ErrUnconfirmedCredentials marks credentials that may be newer than the node's metadata.
	ErrUnconfirmedCredentials = errcode.NewRetryable("unconfirmed_credentials",
		"the user name or password is wrong, or this node is too busy or out of date to confirm them")
	ErrPermissionDenied = errcode.New("permission_denied", "permission denied")
)

// Directory is a node's copy of the users and their ACLs. Its methods are called on any goroutine.
type Directory interface {
	// GetClusterID returns the ID from which salts derive, or the zero ID while the node has no metadata.
	GetClusterID() identity.ClusterID
	GetUser(name string) (account.User, bool)
	GetACLs() *acl.Table
	// SyncUsers returns once the copy includes every change that was committed before the call.
	SyncUsers(ctx context.Context) error
}

// Principal is an authenticated user, or a holder of the secret.
type Principal struct {
	Name string
	Role account.Role
	// ExpiresAt is the end of the token or certificate, and zero for a password.
	ExpiresAt time.Time

	userVersion uint64
	secretID    string // empty for a user
	// clientAuthority is nil unless a certificate identified the user.
	clientAuthority *x509.Certificate
}

// IsSameUser reports whether p and other are one user, whatever identified it.
func (p Principal) IsSameUser(other Principal) bool {
	return p.Name == other.Name && p.userVersion == other.userVersion && p.secretID == other.secretID
}

// Authenticator checks the credentials of clients. It is safe for concurrent use.
type Authenticator struct {
	*Keyring
	directory Directory
	// derivations leaves most cores to the clients that have authenticated.
	derivations *semaphore.Weighted
	passwords   passwordCache
}

// NewAuthenticator returns an Authenticator of the secrets in keyring and the users in directory.
func NewAuthenticator(keyring *Keyring, directory Directory) *Authenticator {
	return &Authenticator{
		Keyring:     keyring,
		directory:   directory,
		derivations: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))),
		passwords:   passwordCache{key: generateKey(), digests: map[passwordDigest]struct{}{}},
	}
}

// GetACLs returns the latest rules that the node knows.
func (a *Authenticator) GetACLs() *acl.Table { return a.directory.GetACLs() }

// SyncACLs returns once GetACLs includes every change that was committed before the call, also after a crash.
func (a *Authenticator) SyncACLs(ctx context.Context) error { return a.directory.SyncUsers(ctx) }

// IsRevoked reports whether the user of principal was deleted, or its secret or client authority was retired.
func (a *Authenticator) IsRevoked(principal Principal) bool {
	if principal.secretID != "" {
		for _, accepted := range a.keys.current.Load().authorities {
			if accepted.id == principal.secretID {
				return false
			}
		}
		return true
	}
	user, exists := a.directory.GetUser(principal.Name)
	return !exists || user.Version != principal.userVersion || principal.clientAuthority != nil && !a.isClientAuthority(principal.clientAuthority)
}

// CheckPassword authenticates a user, or a holder of the secret. Only the first use of a
// correct password costs a key derivation.
func (a *Authenticator) CheckPassword(ctx context.Context, userName, password string) (Principal, error) {
	if userName != secretUserName {
		return a.checkUser(ctx, userName, func(ctx context.Context, user account.User) bool { return a.matchPassword(ctx, user, password) })
	}
	for _, accepted := range a.keys.current.Load().authorities {
		if hmac.Equal([]byte(password), []byte(accepted.password)) {
			return Principal{Name: secretUserName, Role: account.RoleAdmin, secretID: accepted.id}, nil
		}
	}
	return Principal{}, ErrInvalidCredentials
}

// checkUser asks the controller only before a refusal, so logins continue without it,
// and a new user works through any node at once. An unknown user takes the same steps as
// a wrong password, with zero verifiers.
func (a *Authenticator) checkUser(ctx context.Context, name string, isMatch func(context.Context, account.User) bool) (Principal, error) {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	user, _ := a.directory.GetUser(name)
	if !isMatch(ctx, user) {
		if a.directory.SyncUsers(ctx) != nil {
			return Principal{}, ErrUnconfirmedCredentials
		}
		checkedVersion := user.Version
		if user, _ = a.directory.GetUser(name); user.Version == checkedVersion || !isMatch(ctx, user) {
			if ctx.Err() != nil { // isMatch may have been aborted
				return Principal{}, ErrUnconfirmedCredentials
			}
			return Principal{}, ErrInvalidCredentials
		}
	}
	return Principal{Name: user.Name, Role: user.Role, userVersion: user.Version}, nil
}

// checkNamedUser looks up the user that field of a verified certificate or token names. The error for an absent one wraps refusal.
func (a *Authenticator) checkNamedUser(ctx context.Context, name string, refusal error, field string) (Principal, error) {
	principal, err := a.checkUser(ctx, name, func(_ context.Context, user account.User) bool { return user.Role != account.RoleNone })
	if errors.Is(err, ErrInvalidCredentials) {
		return Principal{}, fmt.Errorf("%w: %s is %.140q, and no user has that name", refusal, field, name)
	}
	return principal, err
}

func (a *Authenticator) matchPassword(ctx context.Context, user account.User, password string) bool {
	digest := a.passwords.computeDigest(user, password)
	if a.passwords.contains(digest) {
		return true
	}
	if a.derivations.Acquire(ctx, 1) != nil {
		return false
	}
	defer a.derivations.Release(1)
	if a.passwords.contains(digest) { // the clients of one user often connect together
		return true
	}
	credential, _ := user.GetCredential(account.SHA256)
	if stronger, exists := user.GetCredential(account.SHA512); exists && (stronger.Factors != account.KeyFactors{} || slices.Max(credential.Verifier) == 0) {
		credential = stronger // only a Kafka admin client can make the two passwords differ
	}
	verifier, err := deriveVerifier(scramHashes[credential.Mechanism], resolveKeyFactors(a.directory.GetClusterID(), user.Name, credential.Factors), password)
	if err != nil || !hmac.Equal(verifier, credential.Verifier) {
		return false
	}
	a.passwords.add(digest)
	return true
}

// passwordDigest is a keyed hash of a verifier and a password.
type passwordDigest [sha256.Size]byte

// passwordCache remembers which passwords have matched which verifiers.
type passwordCache struct {
	key     []byte
	mutex   sync.Mutex
	digests map[passwordDigest]struct{}
}

func (c *passwordCache) computeDigest(user account.User, password string) passwordDigest {
	hash := hmac.New(sha256.New, c.key)
	hash.Write(user.Verifiers.SHA256[:])
	hash.Write(user.Verifiers.SHA512[:])
	hash.Write([]byte(password))
	return passwordDigest(hash.Sum(nil))
}

func (c *passwordCache) contains(digest passwordDigest) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, exists := c.digests[digest]
	return exists
}

func (c *passwordCache) add(digest passwordDigest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.digests) == maxCachedPasswordCount {
		clear(c.digests)
	}
	c.digests[digest] = struct{}{}
}
