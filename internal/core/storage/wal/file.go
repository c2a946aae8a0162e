package wal

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	fileNameFormat = "%016x-%016x.wal"
	// minHeadBytes covers a frame's header, wherever that begins in the first page.
	minHeadBytes = 2 * vfs.PageBytes
)

// zeros is the source of preallocation. Nothing writes to it. Like every
// allocation above 32 KiB, it starts at a page boundary, which direct writes need.
var zeros = make([]byte, fillStepBytes)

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
	// lastPage has the bytes from the last page boundary to offset. The next write repeats them.
	lastPage []byte
	// nextLastPage is lastPage after the frame that is being written. It aliases the write's buffer.
	nextLastPage []byte
	// hasUnfinishedFrame means that a write may have left some or all of a frame at offset.
	hasUnfinishedFrame bool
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
	if err != nil {
		// byteCount omits a partial write, which may have taken the last free space.
		sizeBytes, sizeErr := f.Size()
		f.sizeBytes = max(f.sizeBytes, sizeBytes)
		return cmp.Or(sizeErr, err)
	}
	f.sizeBytes += int64(byteCount)
	return f.Sync()
}

// allocate durably extends the file toward targetBytes, without writing if possible.
func (f *logFile) allocate(targetBytes int64) error {
	if f.Allocate(targetBytes) != nil {
		return f.appendZeros(targetBytes)
	}
	f.sizeBytes = targetBytes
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

// fitsOneWrite reports whether next fits both the file and buffer.
func (f *logFile) fitsOneWrite(next *frame, buffer []byte) bool {
	return f.hasSpace(next.getFrameBytes()) && f.fitsBuffer(next, buffer)
}

func (f *logFile) fitsBuffer(next *frame, buffer []byte) bool {
	return next.getFrameBytes() <= int64(cap(buffer)-len(f.lastPage))
}

// prepareLastWrite encodes next as whole pages, and returns the write of the first ones, which are in head. If the frame
// exceeds head, it writes the others itself, through overflow. Both capacities are at least two pages and a multiple
// of one, except that overflow may be nil if the frame fits head.
//
// The header is written last, so that its checksum is computed from the copies, which are in the CPU's cache.
func (f *logFile) prepareLastWrite(next *frame, head, overflow []byte) (data []byte, offset int64, err error) {
	offset, end := f.offset-int64(len(f.lastPage)), f.offset+next.getFrameBytes()
	paddedEnd := end + min(-end&(vfs.PageBytes-1), max(f.sizeBytes-end, 0)) // the next frame overwrites the padding
	headEnd := paddedEnd
	if !f.fitsBuffer(next, head) {
		headEnd = offset + minHeadBytes
	}
	f.hasUnfinishedFrame = true
	head = head[:headEnd-offset]
	payloadIndex := copy(head, f.lastPage) + headerBytes
	encoder := payloadEncoder{parts: next.payload, partsOffset: f.offset + headerBytes, end: end}
	payload := encoder.encodeRange(head[payloadIndex:], encoder.partsOffset)
	lastPages := head[:payloadIndex+len(payload)]
	if next.payloadChecksum = codec.Checksum(payload); headEnd < paddedEnd {
		if next.payloadChecksum, lastPages, err = writeChunks(f.File, encoder, headEnd, paddedEnd, overflow, next.payloadChecksum); err != nil {
			return nil, 0, err
		}
	}
	f.nextLastPage = lastPages[len(lastPages)&^(vfs.PageBytes-1):]
	appendHeader(head[:len(f.lastPage)], f.id.salt, next.frameHeader)
	return head, offset, nil
}

// finishFrame moves past the frame of the last prepareLastWrite, which is durable.
func (f *logFile) finishFrame(written *frame) {
	f.offset += written.getFrameBytes()
	f.sizeBytes, f.hasUnfinishedFrame = max(f.sizeBytes, f.offset), false
	f.lastPage = append(f.lastPage[:0], f.nextLastPage...)
}

// resumeAfterFrame continues the file after the replayed frame of frameBytes that ends at
// end. It rewrites that frame to make it durable. A sync alone is not enough: after a
// failed fsync, Linux keeps the unwritten pages and marks them clean.
func (f *logFile) resumeAfterFrame(end, frameBytes int64) error {
	start := end - frameBytes
	if _, err := io.Copy(io.NewOffsetWriter(f, start), io.NewSectionReader(f, start, frameBytes)); err != nil {
		return err
	}
	f.offset, f.lastPage = end, make([]byte, end%vfs.PageBytes)
	if _, err := f.ReadAt(f.lastPage, end-int64(len(f.lastPage))); err != nil {
		return err
	}
	f.BypassCache()
	return f.Sync()
}
