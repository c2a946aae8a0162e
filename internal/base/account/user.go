// Package account defines the users and roles that the cluster metadata stores.
package account

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
)

// User is a row of the cluster metadata.
type User struct {
	Name      string    `cbor:"1,keyasint"`
	Role      Role      `cbor:"2,keyasint"`
	Verifiers Verifiers `cbor:"3,keyasint" json:"-"`
	// Version is that of the view that created the user or last changed its password. It distinguishes users that
	// had the same name.
	Version uint64 `cbor:"4,keyasint"`
	// CreationVersion is the first Version, or 0 if that is the only one. It and the factors need version.ClientCredentials.
	CreationVersion uint64     `cbor:"95,keyasint,omitempty" json:",omitempty"`
	SHA256Factors   KeyFactors `cbor:"96,keyasint,omitzero" json:"-"`
	SHA512Factors   KeyFactors `cbor:"97,keyasint,omitzero" json:"-"`
}

// HasPassword is false for a user that only a certificate or a token identifies.
func (u User) HasPassword() bool { return u.Verifiers != Verifiers{} }

// Verifiers check a password without holding it. Each is a SCRAM StoredKey followed by
// a ServerKey. No password matches the zero value.
type Verifiers struct {
	SHA256 [2 * sha256.Size]byte `cbor:"1,keyasint"`
	SHA512 [2 * sha512.Size]byte `cbor:"2,keyasint"`
}

// Format keeps the keys out of logs and error messages.
func (Verifiers) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[redacted]") }
