package account

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Mechanism is a SCRAM mechanism. The values are Kafka's, and are stored.
type Mechanism int8

// The mechanisms.
const (
	SHA256 Mechanism = 1
	SHA512 Mechanism = 2
)

// Mechanisms lists all.
var Mechanisms = []Mechanism{SHA256, SHA512}

// The bounds of KeyFactors. Those of the iteration count are Kafka's.
const (
	MinIterationCount = 4096
	MaxIterationCount = 16_384
	MaxSaltBytes      = 128
)

// ErrInvalidCredential refuses a Credential.
var ErrInvalidCredential = errcode.New("invalid_credential", "invalid SCRAM credential")

// KeyFactors are the inputs of a key derivation that a client has chosen. The zero value selects those of the cluster.
type KeyFactors struct {
	// Salt is hexadecimal, because a CBOR string must be UTF-8.
	Salt           string `cbor:"1,keyasint"`
	IterationCount int    `cbor:"2,keyasint"`
}

// Credential is the password of one mechanism, as a Kafka admin client sets it. Without a Verifier, it is a deletion.
type Credential struct {
	Mechanism Mechanism  `cbor:"1,keyasint"`
	Factors   KeyFactors `cbor:"2,keyasint,omitzero"`
	Verifier  []byte     `cbor:"3,keyasint,omitempty" json:"-"`
}

// Format keeps the keys out of logs and error messages.
func (c Credential) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[redacted]") }

// Validate returns an error that wraps ErrInvalidCredential, or nil.
func (c Credential) Validate() error {
	switch verifier, _ := new(User).selectFields(c.Mechanism); {
	case verifier == nil:
		return fmt.Errorf("%w: mechanism %d is unknown", ErrInvalidCredential, c.Mechanism)
	case c.Verifier == nil:
	case len(c.Verifier) != len(verifier):
		return fmt.Errorf("%w: expected a verifier of %d bytes, actual %d", ErrInvalidCredential, len(verifier), len(c.Verifier))
	case c.Factors.Salt == "" || len(c.Factors.Salt) > 2*MaxSaltBytes:
		return fmt.Errorf("%w: the salt has %d bytes: expected 1 to %d", ErrInvalidCredential, len(c.Factors.Salt)/2, MaxSaltBytes)
	case c.Factors.IterationCount < MinIterationCount || c.Factors.IterationCount > MaxIterationCount:
		return fmt.Errorf("%w: iteration count %d: expected %d to %d", ErrInvalidCredential, c.Factors.IterationCount, MinIterationCount, MaxIterationCount)
	}
	return nil
}

// selectFields returns nil for an unknown mechanism.
func (u *User) selectFields(mechanism Mechanism) (verifier []byte, factors *KeyFactors) {
	switch mechanism {
	case SHA256:
		return u.Verifiers.SHA256[:], &u.SHA256Factors
	case SHA512:
		return u.Verifiers.SHA512[:], &u.SHA512Factors
	default:
		return nil, nil
	}
}

// GetCredential takes one of Mechanisms. The verifier is all zero unless the credential exists.
func (u User) GetCredential(mechanism Mechanism) (credential Credential, exists bool) {
	verifier, factors := u.selectFields(mechanism)
	return Credential{Mechanism: mechanism, Factors: *factors, Verifier: verifier}, slices.Max(verifier) != 0
}

// ApplyCredentials returns u with valid changes. A password that the cluster has salted
// is one for all mechanisms, so a new credential replaces it in each.
func (u User) ApplyCredentials(changes []Credential) User {
	for _, change := range changes {
		if change.Verifier != nil && u.SHA256Factors == (KeyFactors{}) && u.SHA512Factors == (KeyFactors{}) {
			u.Verifiers = Verifiers{}
		}
		verifier, factors := u.selectFields(change.Mechanism)
		clear(verifier)
		copy(verifier, change.Verifier)
		*factors = change.Factors
	}
	return u
}
