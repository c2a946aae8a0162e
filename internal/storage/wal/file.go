package wal

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/storage/vfs"
)

const (
	fileNameFormat = "%016x-%016x.wal"
	pageBytes      = 4 << 10
)

// zeros is the source of padding and preallocation. Nothing writes to it.
var zeros [fillStepBytes]byte

// fileID is the name of a file.
type fileID struct {
	// number orders the files.
	number uint64
	// salt is random and begins every frame. Recycling renames a file to a new salt,
	// which invalidates all of its frames atomically. A payload cannot imitate a
	// frame, because no client knows the salt.
	salt uint64
}

func (id fileID) getPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf(fileNameFormat, id.number, id.salt))
}

// listFiles returns the log files in directory, oldest first.
func listFiles(fileSystem vfs.FS, directory string) ([]fileID, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	var ids []fileID
	for _, name := range names {
		var id fileID
		if _, err := fmt.Sscanf(name, fileNameFormat, &id.number, &id.salt); err == nil && name == id.getPath("") {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// logFile is a file that is open for writing.
type logFile struct {
	vfs.File
	id        fileID
	sizeBytes int64
	offset    int64 // of the next frame
	// hasFailedFrame means that a failed write may have left some or all of a frame at offset.
	hasFailedFrame bool
}

func openLogFile(fileSystem vfs.FS, directory string, id fileID) (*logFile, error) {
	file, err := fileSystem.OpenOrCreate(id.getPath(directory))
	if err != nil {
		return nil, err
	}
	sizeBytes, err := file.Size()
	if err != nil {
		file.Close()
		return nil, err
	}
	return &logFile{File: file, id: id, sizeBytes: sizeBytes}, nil
}

func (f *logFile) hasSpace(frameBytes int64) bool { return f.offset+frameBytes <= f.sizeBytes }

func (f *logFile) isQuarterUsed() bool { return f.offset >= f.sizeBytes/4 }

// appendZeros durably extends the file by at most fillStepBytes toward targetBytes.
func (f *logFile) appendZeros(targetBytes int64) error {
	byteCount, err := f.WriteAt(zeros[:min(targetBytes-f.sizeBytes, fillStepBytes)], f.sizeBytes)
	if f.sizeBytes += int64(byteCount); err != nil {
		return err
	}
	return f.Sync()
}

// shrinkTo durably truncates a file that has grown beyond sizeBytes.
func (f *logFile) shrinkTo(sizeBytes int64) error {
	if err := f.Truncate(sizeBytes); err != nil {
		return err
	}
	f.sizeBytes = sizeBytes
	return f.Sync()
}

// appendFrame durably writes a frame through output, which coalesces the parts of payload.
func (f *logFile) appendFrame(output *bufio.Writer, header frameHeader, payload [][]byte) error {
	// A bufio.Writer keeps its first error for Flush.
	output.Reset(io.NewOffsetWriter(f, f.offset))
	_, _ = output.Write(appendHeader(output.AvailableBuffer(), f.id.salt, header))
	for _, part := range payload {
		_, _ = output.Write(part)
	}
	end := f.offset + header.getFrameBytes()
	sizeBytes := max(f.sizeBytes, end)
	// A write that ends inside an uncached page makes the kernel read that page
	// first. The next frame overwrites the padding.
	_, _ = output.Write(zeros[:min(-end&(pageBytes-1), sizeBytes-end)])
	if err := output.Flush(); err != nil {
		f.hasFailedFrame = true
		return err
	}
	f.offset, f.sizeBytes, f.hasFailedFrame = end, sizeBytes, false
	return f.Sync()
}

// rewriteLastFrame makes the frameBytes before f.offset durable. A sync alone is not
// enough: after a failed fsync, Linux keeps the unwritten pages and marks them clean.
func (f *logFile) rewriteLastFrame(frameBytes int64) error {
	start := f.offset - frameBytes
	if _, err := io.Copy(io.NewOffsetWriter(f, start), io.NewSectionReader(f, start, frameBytes)); err != nil {
		return err
	}
	return f.Sync()
}
