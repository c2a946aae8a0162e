package auth

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileBytes bounds a secret, password, certificate or key file.
const maxFileBytes = 1 << 20

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readContent(file)
}

// readContent returns text as UTF-8 without a byte order mark, and other content unchanged.
func readContent(reader io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	// Binary content can begin like UTF-16, whose decoder replaces what is invalid.
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err == nil && (utf8.Valid(content) || !bytes.ContainsRune(text, utf8.RuneError)) {
		return text, nil
	}
	return content, nil
}

// fileValue is a value that is parsed from files, and follows changes to them. It is
// safe for concurrent use.
type fileValue[T any] struct {
	paths   []string
	parse   func(contents [][]byte) (*T, error)
	current atomic.Pointer[T] // the last valid value

	mutex    sync.Mutex
	contents [][]byte // of current
}

func loadFileValue[T any](parse func(contents [][]byte) (*T, error), paths ...string) (*fileValue[T], error) {
	value := &fileValue[T]{paths: paths, parse: parse}
	_, err := value.reload()
	return value, err
}

// reload keeps the current value if it fails.
func (v *fileValue[T]) reload() (isChanged bool, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.contents != nil && slices.ContainsFunc(v.paths, isStream) {
		return false, nil
	}
	contents := make([][]byte, len(v.paths))
	for index, path := range v.paths {
		if contents[index], err = readFile(path); err != nil {
			return false, err
		}
	}
	if slices.EqualFunc(contents, v.contents, bytes.Equal) {
		return false, nil
	}
	parsed, err := v.parse(contents)
	if err != nil {
		return false, err
	}
	v.contents = contents
	v.current.Store(parsed)
	return true, nil
}

// getLatest returns the value of the files, or the last valid one.
func (v *fileValue[T]) getLatest() *T {
	_, _ = v.reload() // the files may be in the middle of an update
	return v.current.Load()
}

// isStream reports whether path is a pipe or a device, which can be read only once.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}
