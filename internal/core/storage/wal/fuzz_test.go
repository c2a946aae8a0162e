package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const fuzzSalt = 0x0123456789abcdef

func encodeFrame(position, replayStart Position, payload string) []byte {
	return append(appendHeader(nil, fuzzSalt, frameHeader{
		position: position, payloadBytes: uint64(len(payload)), replayStart: replayStart, bootID: 1,
		payloadChecksum: codec.Checksum([]byte(payload)), version: formatVersion,
	}), payload...)
}

// correctChecksums returns a copy of content in which the leading frames with fuzzSalt have valid checksums.
func correctChecksums(content []byte) []byte {
	content = bytes.Clone(content)
	for frame := content; len(frame) >= headerBytes; {
		binary.LittleEndian.PutUint32(frame[headerChecksumOffset:], codec.Checksum(frame[:headerChecksumOffset]))
		header, isIntact := parseHeader(frame, fuzzSalt)
		if !isIntact || header.payloadBytes > uint64(len(frame)-headerBytes) {
			break
		}
		header.payloadChecksum = codec.Checksum(frame[headerBytes:header.getFrameBytes()])
		copy(frame, appendHeader(nil, fuzzSalt, header))
		frame = frame[header.getFrameBytes():]
	}
	return content
}

// FuzzReplay checks that any two files are refused or yield a stream without gaps.
func FuzzReplay(f *testing.F) {
	first := slices.Concat(encodeFrame(0, 0, ""), encodeFrame(0, 0, "abc"), encodeFrame(3, 0, "de"))
	f.Add(first, make([]byte, headerBytes))
	f.Add(first, encodeFrame(5, 2, "fgh"))
	f.Add(first, encodeFrame(5, 6, "fgh"))
	f.Add(first, encodeFrame(6, 0, "after a gap"))
	f.Add(first, encodeFrame(5, 0, "torn")[:headerBytes+1])
	f.Fuzz(func(t *testing.T, firstFile, secondFile []byte) {
		fileSystem := vfstest.New()
		require.NoError(t, fileSystem.MkdirAll(testDirectory))
		for number, content := range [][]byte{firstFile, secondFile} {
			path := fileID{number: uint64(number), salt: fuzzSalt}.getPath(testDirectory)
			require.NoError(t, vfs.ReplaceFile(fileSystem, path, correctChecksums(content)))
		}
		var end Position
		history, err := Replay(fileSystem, testDirectory, func(position Position, records []byte) error {
			require.True(t, end == 0 || position == end, "expected position %d, actual %d", end, position)
			end = position + Position(len(records))
			return nil
		})
		if err != nil {
			require.True(t, errors.Is(err, codec.ErrCorruption) || errors.Is(err, vfs.ErrUnsupportedVersion), err)
		} else if end != 0 {
			require.Equal(t, end, history.GetEnd())
		}
	})
}

// FuzzDamagedLog overwrites part of a log that the writer produced. Replay must never
// yield a changed byte, and a log that has lost its end must fail History.Reaches.
func FuzzDamagedLog(f *testing.F) {
	const maxRecordCount, recordUnitBytes = 16, 16
	f.Add([]byte{1, 2, 3}, uint8(0), uint16(headerBytes+8), []byte{0xff})
	f.Add([]byte{200, 200, 200}, uint8(1), uint16(0), make([]byte, headerBytes))
	f.Add([]byte{9}, uint8(0), uint16(2*headerBytes), []byte("last frame"))
	f.Fuzz(func(t *testing.T, recordSizes []byte, fileIndex uint8, offset uint16, damage []byte) {
		log := newTestLog(t, 1)
		for _, size := range recordSizes[:min(len(recordSizes), maxRecordCount)] {
			log.commitRecord(1 + int(size)*recordUnitBytes)
		}
		files := log.listFiles()
		file, err := log.fileSystem.Open(files[int(fileIndex)%len(files)].getPath(testDirectory))
		require.NoError(t, err)
		_, err = file.WriteAt(damage, int64(offset%testFileBytes))
		require.NoError(t, errors.Join(err, file.Close()))

		history, start, err := log.replayStream(log.fileSystem)
		if err != nil {
			require.ErrorIs(t, err, codec.ErrCorruption)
			return
		}
		require.Zero(t, start)
		require.True(t, history.GetEnd() == log.durableEnd || !history.Reaches(log.bootID, log.durableEnd))
	})
}
