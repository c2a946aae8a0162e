// Package quota defines the byte rates that operators allow users and client IDs on each node. The rules and
// their precedence are those of Kafka. The package performs no I/O and reads no clock.
package quota

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// MaxNameBytes bounds the user name and the client ID of a rule.
const MaxNameBytes = 256

// ErrInvalidRule marks a malformed rule.
var ErrInvalidRule = errcode.New("invalid_quota", "invalid quota")

// Direction is the traffic that a rule limits. Its values are stored.
type Direction uint8

// The directions.
const (
	Produce Direction = iota
	Fetch
	DirectionCount
)

// String returns Kafka's name of the limit.
func (d Direction) String() string {
	if d == Produce {
		return "producer_byte_rate"
	}
	return "consumer_byte_rate"
}

// Match says which names a Selector applies to. Its values are stored.
type Match uint8

const (
	// MatchOmitted applies to all names, which share the rate.
	MatchOmitted Match = iota
	// MatchDefault applies to all names, each of which has the rate for itself.
	MatchDefault
	// MatchExact applies to Selector.Name.
	MatchExact
)

// Selector is the user or the client ID of an Entity. Name is empty unless Match is MatchExact.
type Selector struct {
	Match Match  `cbor:"1,keyasint,omitempty"`
	Name  string `cbor:"2,keyasint,omitempty"`
}

// SelectName returns the Selector of one name.
func SelectName(name string) Selector { return Selector{MatchExact, name} }

func (s Selector) compare(other Selector) int {
	return cmp.Or(cmp.Compare(s.Match, other.Match), strings.Compare(s.Name, other.Name))
}

// Entity is the clients to which a rule applies.
type Entity struct {
	User     Selector `cbor:"1,keyasint,omitzero"`
	ClientID Selector `cbor:"2,keyasint,omitzero"`
}

// Validate returns an error that wraps ErrInvalidRule, or nil.
func (e Entity) Validate() error {
	if e.User.Match == MatchOmitted && e.ClientID.Match == MatchOmitted {
		return fmt.Errorf("%w: expected a user, a client ID or both", ErrInvalidRule)
	}
	for _, s := range [...]Selector{e.User, e.ClientID} {
		if s.Match > MatchExact || (s.Match == MatchExact) == (s.Name == "") || len(s.Name) > MaxNameBytes || !utf8.ValidString(s.Name) {
			return fmt.Errorf("%w: name %.80q: expected 1 to %d bytes of UTF-8, or the default", ErrInvalidRule, s.Name, MaxNameBytes)
		}
	}
	return nil
}

// String describes e for messages.
func (e Entity) String() string {
	var parts []string
	for index, s := range [...]Selector{e.User, e.ClientID} {
		switch kind := [...]string{"user", "client ID"}[index]; s.Match {
		case MatchOmitted:
		case MatchDefault:
			parts = append(parts, "the default "+kind)
		case MatchExact:
			parts = append(parts, fmt.Sprintf("%s %q", kind, s.Name))
		}
	}
	return strings.Join(parts, " with ")
}

// Rule limits one direction of an Entity. In a list of changes, a BytesPerSecond of 0 deletes the rule.
type Rule struct {
	Entity         Entity    `cbor:"1,keyasint"`
	Direction      Direction `cbor:"2,keyasint,omitempty"`
	BytesPerSecond int64     `cbor:"3,keyasint,omitempty"`
}

// Validate returns an error that wraps ErrInvalidRule, or nil.
func (r Rule) Validate() error {
	if r.Direction >= DirectionCount || r.BytesPerSecond < 0 {
		return fmt.Errorf("%w: direction %d with %d bytes per second", ErrInvalidRule, r.Direction, r.BytesPerSecond)
	}
	return r.Entity.Validate()
}

// String describes r for messages.
func (r Rule) String() string {
	return fmt.Sprintf("%v=%d for %v", r.Direction, r.BytesPerSecond, r.Entity)
}

// compareKeys ignores the rates.
func compareKeys(a, b Rule) int {
	return cmp.Or(a.Entity.User.compare(b.Entity.User), a.Entity.ClientID.compare(b.Entity.ClientID), cmp.Compare(a.Direction, b.Direction))
}
