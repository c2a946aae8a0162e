// Package objectstore connects the core to a bucket or a shared directory.
//
// A Backend is the blocking interface that a platform package implements. The core
// calls it only through a Pool, which runs each request on a queue of its own and
// delivers the result on the event loop.
package objectstore

import (
	"context"
	"io"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Every error of a Backend, and of a body that it returned, wraps one of these.
var (
	// ErrNotFound marks a read of a key that has no object.
	ErrNotFound = errcode.NewRetryable("object_not_found", "object not found")
	// ErrDenied marks a request that fails until an operator acts: the credentials are
	// wrong or lack a permission, or the bucket or directory does not exist.
	ErrDenied = errcode.NewRetryable("object_store_denied", "the object store refused the request")
	// ErrUnavailable marks every other failure. A write may have taken effect, or may still do so.
	ErrUnavailable = errcode.NewRetryable("object_store_unavailable", "the object store is unavailable")
)

// MaxKeysPerRequest bounds the result of ListObjects and the argument of DeleteObjects, as S3 does.
const MaxKeysPerRequest = 1000

// ObjectInfo is one element of a listing.
type ObjectInfo struct {
	Key       string
	SizeBytes int64
}

// Backend stores objects under the prefix of a Location.
//
// A key is relative to that prefix. It consists of nonempty elements of ASCII letters, digits, '-' and '.',
// which are separated by '/' and do not start with '.'. No key is the directory of another.
//
// The methods block, are safe for concurrent use, and return soon after ctx ends. They need
// neither timeouts nor retries, because the caller has both.
type Backend interface {
	// PutObject creates or replaces an object with the sizeBytes bytes of body. The object is
	// durable when it returns nil. A reader never sees a part of it, so if body fails or ends early,
	// an existing object stays. PutObject must not read body after it has returned.
	PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error
	// GetObject returns the bytes of an object from position on. It returns at most maxBytes, which is
	// positive, and fewer or none if the object ends before. The caller closes the result.
	GetObject(ctx context.Context, key string, position, maxBytes int64) (io.ReadCloser, error)
	// ListObjects returns the first objects whose keys have prefix and sort after startAfter, in
	// bytewise order of their keys. prefix is empty or ends with '/'. A page may have any size up to
	// MaxKeysPerRequest, but is empty only if no such object exists.
	ListObjects(ctx context.Context, prefix, startAfter string) ([]ObjectInfo, error)
	// DeleteObjects deletes 1 to MaxKeysPerRequest objects. A key without an object is no error.
	DeleteObjects(ctx context.Context, keys []string) error
}

// Opener returns the Backend for a Location that has passed Validate. It is called on the event
// loop, so it does no I/O. A Backend needs no release.
type Opener func(Location) (Backend, error)
