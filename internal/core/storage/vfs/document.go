package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
)

// ErrUnsupportedVersion means that a newer release wrote a file.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// A document file has this layout, with little-endian integers:
//
//	CRC-32C of the rest (4) | format version (4) | CBOR
const (
	documentVersionOffset = 4
	documentHeaderBytes   = 8
)

// CheckVersion refuses the file at path if its format is newer than supportedVersion.
func CheckVersion(path string, actualVersion, supportedVersion uint32) error {
	if actualVersion <= supportedVersion {
		return nil
	}
	return fmt.Errorf("read %q: %w: the file has version %d and this release supports up to %d; upgrade churnlog",
		path, ErrUnsupportedVersion, actualVersion, supportedVersion)
}

// WriteDocument stores document with a format version and a checksum, atomically
// and durably. Calls for one path must not overlap.
func WriteDocument(fileSystem FS, path string, version uint32, document any) error {
	content := append(make([]byte, documentHeaderBytes), codec.Marshal(document)...)
	binary.LittleEndian.PutUint32(content[documentVersionOffset:], version)
	binary.LittleEndian.PutUint32(content, codec.Checksum(content[documentVersionOffset:]))
	return ReplaceFile(fileSystem, path, content)
}

// ReadDocument loads what WriteDocument stored with a format of at most version.
// The error wraps fs.ErrNotExist, codec.ErrCorruption or ErrUnsupportedVersion if
// the file is missing, damaged or newer.
func ReadDocument[T any](fileSystem FS, path string, version uint32) (T, error) {
	var zero T
	content, err := ReadFile(fileSystem, path)
	if IsUnreadable(err) {
		return zero, fmt.Errorf("%w: %w", err, codec.ErrCorruption)
	}
	if err != nil {
		return zero, err
	}
	if len(content) < documentHeaderBytes {
		return zero, fmt.Errorf("read %q: expected at least %d bytes, actual %d: %w",
			path, documentHeaderBytes, len(content), codec.ErrCorruption)
	}
	expected, actual := binary.LittleEndian.Uint32(content), codec.Checksum(content[documentVersionOffset:])
	if expected != actual {
		return zero, fmt.Errorf("read %q: expected checksum %08x, actual %08x: %w",
			path, expected, actual, codec.ErrCorruption)
	}
	if err := CheckVersion(path, binary.LittleEndian.Uint32(content[documentVersionOffset:]), version); err != nil {
		return zero, err
	}
	document, err := codec.Unmarshal[T](content[documentHeaderBytes:])
	if err != nil {
		return zero, fmt.Errorf("read %q: %w: %w", path, codec.ErrCorruption, err)
	}
	return document, nil
}
