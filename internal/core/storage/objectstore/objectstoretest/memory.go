package objectstoretest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// Memory is an objectstore.Backend that never fails. The zero value is empty.
type Memory struct {
	// PageSize, unless 0, lowers the size of a page of ListObjects.
	PageSize int
	// OnDelete, if set, is called after an object was deleted.
	OnDelete func(key string)

	mutex   sync.Mutex
	objects map[string][]byte
}

// GetContent returns the bytes of an object, which the caller must not modify.
func (m *Memory) GetContent(key string) (content []byte, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, exists = m.objects[key]
	return content, exists
}

// SetContent creates or replaces an object, and retains content.
func (m *Memory) SetContent(key string, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.objects == nil {
		m.objects = make(map[string][]byte)
	}
	m.objects[key] = content
}

// ListKeys returns all keys that have prefix, in order.
func (m *Memory) ListKeys(prefix string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// PutObject implements objectstore.Backend.
func (m *Memory) PutObject(_ context.Context, key string, body io.Reader, sizeBytes int64) error {
	content, err := readBody(key, body, sizeBytes)
	if err == nil {
		m.SetContent(key, content)
	}
	return err
}

func readBody(key string, body io.Reader, sizeBytes int64) ([]byte, error) {
	content := make([]byte, sizeBytes)
	if _, err := io.ReadFull(body, content); err != nil {
		return nil, fmt.Errorf("%w: read the body of %q: %w", objectstore.ErrUnavailable, key, err)
	}
	return content, nil
}

// GetObject implements objectstore.Backend.
func (m *Memory) GetObject(_ context.Context, key string, position, maxBytes int64) (io.ReadCloser, error) {
	content, exists := m.GetContent(key)
	if !exists {
		return nil, fmt.Errorf("get %q: %w", key, objectstore.ErrNotFound)
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(content), position, maxBytes)), nil
}

// ListObjects implements objectstore.Backend.
func (m *Memory) ListObjects(_ context.Context, prefix, startAfter string) ([]objectstore.ObjectInfo, error) {
	var page []objectstore.ObjectInfo
	for _, key := range m.ListKeys(prefix) {
		if content, exists := m.GetContent(key); exists && key > startAfter {
			page = append(page, objectstore.ObjectInfo{Key: key, SizeBytes: int64(len(content))})
			if len(page) == m.PageSize || len(page) == objectstore.MaxKeysPerRequest {
				break
			}
		}
	}
	return page, nil
}

// DeleteObjects implements objectstore.Backend.
func (m *Memory) DeleteObjects(_ context.Context, keys []string) error {
	for _, key := range keys {
		m.mutex.Lock()
		_, exists := m.objects[key]
		delete(m.objects, key)
		m.mutex.Unlock()
		if exists && m.OnDelete != nil {
			m.OnDelete(key)
		}
	}
	return nil
}
