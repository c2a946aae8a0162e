// Package errcode defines errors that keep their meaning across a process boundary.
//
// A package declares a sentinel with New and wraps it with the values involved:
//
//	fmt.Errorf("topic %q: %w", name, ErrTopicExists)
//
// From flattens that chain for a peer or an HTTP client, and errors.Is still
// matches the sentinel on the other side, because errors compare by code.
package errcode

import "errors"

// Error is an error with a stable code. It is also the admin API's error body.
type Error struct {
	Code    string `cbor:"1,keyasint" json:"code"`
	Message string `cbor:"2,keyasint" json:"message"`
	// Retryable means that the same request may succeed later without operator action.
	Retryable bool `cbor:"3,keyasint" json:"retryable"`
}

// Errors that many packages return.
var (
	// ErrInvalidArgument marks a request that can never succeed.
	ErrInvalidArgument = New("invalid_argument", "invalid argument")
	// ErrUnavailable marks a request that had no effect.
	ErrUnavailable = NewRetryable("unavailable", "temporarily unavailable")
	// ErrNotLeader marks a request that had no effect because only a group's leader serves it.
	ErrNotLeader = NewRetryable("not_leader", "not the leader")
	// ErrUnknownOutcome marks a request that may have taken effect, or may still do so.
	ErrUnknownOutcome = NewRetryable("unknown_outcome", "outcome unknown")
	// ErrInternal is the code of an error that has none.
	ErrInternal = New("internal", "internal error")
)

// New returns a sentinel for failures that a retry does not resolve.
func New(code, message string) *Error { return &Error{Code: code, Message: message} }

// NewRetryable returns a sentinel for failures that a retry may resolve.
func NewRetryable(code, message string) *Error {
	return &Error{Code: code, Message: message, Retryable: true}
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// From returns the full message of err, which must not be nil, with the code of
// the first Error in its chain.
func From(err error) *Error {
	cause, ok := errors.AsType[*Error](err)
	if !ok {
		cause = ErrInternal
	}
	return &Error{Code: cause.Code, Message: err.Error(), Retryable: cause.Retryable}
}

// IsRetryable reports whether the first Error in the chain of err is retryable.
func IsRetryable(err error) bool {
	cause, ok := errors.AsType[*Error](err)
	return ok && cause.Retryable
}
