package vfs_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

type fuzzDocument struct {
	Name  string           `cbor:"1,keyasint"`
	Sizes map[string]int64 `cbor:"2,keyasint"`
	Data  []byte           `cbor:"3,keyasint"`
	Token [16]byte         `cbor:"4,keyasint"`
}

// FuzzReadDocument reads a version and a body with a valid checksum, and then with one flipped bit.
func FuzzReadDocument(f *testing.F) {
	const path, supportedVersion = "/document", 100
	body := codec.Marshal(fuzzDocument{Name: "name", Sizes: map[string]int64{"file": 1}, Data: []byte("data")})
	f.Add(uint32(supportedVersion), body, uint16(0))
	f.Add(uint32(supportedVersion+1), body, uint16(32))
	f.Add(uint32(1), body[:len(body)-1], uint16(100))
	f.Fuzz(func(t *testing.T, version uint32, body []byte, bitIndex uint16) {
		fileSystem := vfstest.New()
		readContent := func(content []byte) (fuzzDocument, error) {
			require.NoError(t, vfs.ReplaceFile(fileSystem, path, content))
			return vfs.ReadDocument[fuzzDocument](fileSystem, path, supportedVersion)
		}
		content := append(binary.LittleEndian.AppendUint32(nil, version), body...)
		content = slices.Concat(binary.LittleEndian.AppendUint32(nil, codec.Checksum(content)), content)
		switch expected, err := readContent(content); {
		case version > supportedVersion:
			require.ErrorIs(t, err, vfs.ErrUnsupportedVersion)
		case err != nil:
			require.ErrorIs(t, err, codec.ErrCorruption)
		default:
			require.NoError(t, vfs.WriteDocument(fileSystem, path, version, expected))
			actual, err := vfs.ReadDocument[fuzzDocument](fileSystem, path, version)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}

		byteIndex := int(bitIndex/8) % len(content)
		content[byteIndex] ^= 1 << (bitIndex % 8)
		_, err := readContent(content)
		require.ErrorIs(t, err, codec.ErrCorruption)
	})
}
