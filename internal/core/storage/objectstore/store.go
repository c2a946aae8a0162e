package objectstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

var (
	// ErrWrongStore marks a Location whose store-id is missing or differs from the cluster's.
	ErrWrongStore = errcode.NewRetryable("wrong_object_store", "the location is not the cluster's object store")
	// ErrDamaged marks an object whose bytes are not the uploaded ones.
	ErrDamaged = errcode.NewRetryable("object_damaged", "the object is damaged")
)

const (
	// maxStoreIDBytes bounds the read of a store-id.
	maxStoreIDBytes      = 64
	maxVerifyBufferBytes = 256 << 10
)

// Store is an immutable handle of one Location.
type Store struct {
	Location Location
	// ID is the expected content of the object store-id. It tells this store from another
	// bucket, and from a directory that is local to each node.
	ID identity.Token

	backend Backend
	openErr error
}

// NewStore does no I/O. If open is nil or fails, so does every request.
func NewStore(open Opener, location Location, id identity.Token) *Store {
	store := &Store{Location: location, ID: id, openErr: fmt.Errorf("%w: this node has no backend", ErrDenied)}
	if open != nil {
		store.backend, store.openErr = open(location)
	}
	return store
}

// Session is the access of one operation of a Pool to its Store. Its methods block.
type Session struct {
	ctx   context.Context
	store *Store
	// progress increases with every finished request and every part of a body.
	progress atomic.Uint64
}

// PutStream is Backend.PutObject.
func (s *Session) PutStream(key string, body io.Reader, sizeBytes int64) error {
	defer s.progress.Add(1)
	return s.store.backend.PutObject(s.ctx, key, progressReader{body, s}, sizeBytes)
}

// PutBytes is Backend.PutObject.
func (s *Session) PutBytes(key string, content []byte) error {
	return s.PutStream(key, bytes.NewReader(content), int64(len(content)))
}

func (s *Session) readBody(key string, position, maxBytes int64, read func(io.Reader) error) error {
	defer s.progress.Add(1)
	body, err := s.store.backend.GetObject(s.ctx, key, position, maxBytes)
	if err != nil {
		return err
	}
	defer body.Close()
	return read(progressReader{body, s})
}

// GetBytes returns the first maxBytes of an object.
func (s *Session) GetBytes(key string, maxBytes int64) (content []byte, err error) {
	err = s.readBody(key, 0, maxBytes, func(body io.Reader) (err error) {
		content, err = io.ReadAll(body)
		return err
	})
	return content, err
}

// ReadRange fills destinations, in order, from position on. The error wraps ErrDamaged if the object ends before.
func (s *Session) ReadRange(key string, position int64, destinations [][]byte) error {
	var sizeBytes int64
	for _, destination := range destinations {
		sizeBytes += int64(len(destination))
	}
	return s.readBody(key, position, sizeBytes, func(body io.Reader) (err error) {
		for index := 0; index < len(destinations) && err == nil; index++ {
			_, err = io.ReadFull(body, destinations[index])
		}
		if isShort := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); isShort && !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("%w: %q has fewer than %d bytes", ErrDamaged, key, position+sizeBytes)
		}
		return err
	})
}

// VerifySegment reads a whole object. The error wraps ErrDamaged unless it has sizeBytes and the digest in its key.
func (s *Session) VerifySegment(key SegmentKey, sizeBytes int64) error {
	return s.verifyObject(key.String(), sizeBytes, sha256.New(), key.Digest[:])
}

// VerifyChecksum is VerifySegment for the writer of an object, which knows its cheaper XXH64.
func (s *Session) VerifyChecksum(key string, sizeBytes int64, checksum uint64) error {
	return s.verifyObject(key, sizeBytes, xxhash.New(), binary.BigEndian.AppendUint64(nil, checksum))
}

func (s *Session) verifyObject(key string, sizeBytes int64, hasher hash.Hash, expected []byte) error {
	return s.readBody(key, 0, sizeBytes+1, func(body io.Reader) error {
		actualBytes, err := io.CopyBuffer(hasher, body, make([]byte, min(sizeBytes+1, maxVerifyBufferBytes)))
		if actual := hasher.Sum(nil)[:len(expected)]; err == nil && (actualBytes != sizeBytes || !bytes.Equal(actual, expected)) {
			return fmt.Errorf("%w: %q: expected %d bytes, actual %d with digest %x", ErrDamaged, key, sizeBytes, actualBytes, actual)
		}
		return err
	})
}

// VisitObjects calls visit for each object whose key has prefix, in the order of the keys.
func (s *Session) VisitObjects(prefix string, visit func(ObjectInfo)) error {
	for startAfter := ""; ; s.progress.Add(1) {
		page, err := s.store.backend.ListObjects(s.ctx, prefix, startAfter)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, object := range page {
			if object.Key <= startAfter {
				return fmt.Errorf("%w: the listing of %q is not in key order: %q follows %q", ErrDenied, prefix, object.Key, startAfter)
			}
			visit(object)
			startAfter = object.Key
		}
	}
}

// ListKeys returns the keys that have prefix, in order.
func (s *Session) ListKeys(prefix string) (keys []string, err error) {
	err = s.VisitObjects(prefix, func(object ObjectInfo) { keys = append(keys, object.Key) })
	return keys, err
}

// DeleteObjects deletes any number of objects.
func (s *Session) DeleteObjects(keys []string) error {
	for ; len(keys) > 0; s.progress.Add(1) {
		count := min(len(keys), MaxKeysPerRequest)
		if err := s.store.backend.DeleteObjects(s.ctx, keys[:count]); err != nil {
			return err
		}
		keys = keys[count:]
	}
	return nil
}

// ReadStoreID returns the content of store-id.
func (s *Session) ReadStoreID() (identity.Token, error) {
	content, err := s.GetBytes(storeIDKey, maxStoreIDBytes)
	if err != nil {
		return identity.Token{}, err
	}
	id, err := identity.ParseClusterID(string(bytes.TrimSpace(content)))
	if err != nil {
		return identity.Token{}, fmt.Errorf("%w: the object %s in %s is malformed", ErrWrongStore, storeIDKey, s.store.Location.URL)
	}
	return identity.Token(id), nil
}

// WriteStoreID creates or replaces store-id.
func (s *Session) WriteStoreID(id identity.Token) error {
	return s.PutBytes(storeIDKey, fmt.Appendf(nil, "%x\n", id[:]))
}

// CheckStoreID returns an error that wraps ErrWrongStore if store-id is missing or is not Store.ID.
func (s *Session) CheckStoreID() error {
	switch actual, err := s.ReadStoreID(); {
	case errors.Is(err, ErrNotFound):
		return fmt.Errorf("%w: %s has no object %s, expected one with %x", ErrWrongStore, s.store.Location.URL, storeIDKey, s.store.ID[:])
	case err == nil && actual != s.store.ID:
		return fmt.Errorf("%w: %s of %s: expected %x, actual %x", ErrWrongStore, storeIDKey, s.store.Location.URL, s.store.ID[:], actual[:])
	default:
		return err
	}
}

type progressReader struct {
	source  io.Reader
	session *Session
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.session.progress.Add(1)
	return r.source.Read(buffer)
}

// IsStoreError reports whether err is a failure of a request to a store, or of one of its objects.
func IsStoreError(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDenied) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged)
}
