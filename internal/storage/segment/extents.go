package segment

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sort"

	"github.com/churnlog/churnlog/internal/storage/vfs"
	"github.com/churnlog/churnlog/internal/storage/wal"
)

// patchedBytes is the prefix in which a stored batch differs from its copy in the WAL.
const patchedBytes = 21

// extent is a range of a segment that only the WAL stores, or that is inline.
type extent struct {
	position, sizeBytes int64
	walPosition         wal.Position // 0 if inline
	prefix              [patchedBytes]byte
}

// extentList stands for a segment file. Its own file has one entry per extent.
type extentList struct {
	extents    []extent
	recent     [][]byte         // the data of the last extents, for tailing readers
	inline     map[int64][]byte // by position
	indexBytes int64
}

// appendData appends data, whose first bytes header replaces.
func (f *fileSet) appendData(baseOffset, position int64, header, data []byte) {
	if !vfs.WritesOnce {
		f.appendAt(baseOffset, position, header, data[len(header):])
		return
	}
	added := extent{position: position, sizeBytes: int64(len(data))}
	copy(added.prefix[:], data)
	copy(added.prefix[:], header)
	var inline []byte
	f.mutex.Lock()
	list := f.extentLists[baseOffset]
	if list == nil {
		list = &extentList{inline: map[int64][]byte{}}
		f.extentLists[baseOffset] = list
	}
	if end, isShared := wal.Shared.TakeEnd(data); isShared {
		added.walPosition = end - wal.Position(len(data))
	} else {
		list.inline[position], inline = data, data
	}
	list.extents, list.recent = append(list.extents, added), append(list.recent, data)
	f.mutex.Unlock()
	var entry [12 + patchedBytes]byte
	binary.LittleEndian.PutUint64(entry[:], uint64(added.walPosition))
	binary.LittleEndian.PutUint32(entry[8:], uint32(len(data)))
	copy(entry[12:], added.prefix[:])
	f.appendAt(baseOffset, list.indexBytes, entry[:], inline)
	list.indexBytes += int64(len(entry) + len(inline))
}

func (f *fileSet) releaseRecent() {
	end := wal.Shared.GetEnd()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, list := range f.extentLists {
		for len(list.recent) > 0 && list.extents[len(list.extents)-len(list.recent)].walPosition < end {
			list.recent[0], list.recent = nil, list.recent[1:]
		}
	}
}

func (f *fileSet) readExtents(baseOffset, position int64, destination []byte) error {
	requested := fileRange{position, destination}
	var extents []extent
	var contents [][]byte
	f.mutex.Lock()
	if list := f.extentLists[baseOffset]; list != nil {
		first := sort.Search(len(list.extents), func(index int) bool { return list.extents[index].position+list.extents[index].sizeBytes > position })
		for index := first; index < len(list.extents) && list.extents[index].position < requested.getEnd(); index++ {
			content := list.inline[list.extents[index].position]
			if recentIndex := index - len(list.extents) + len(list.recent); recentIndex >= 0 {
				content = list.recent[recentIndex]
			}
			contents = append(contents, content)
		}
		extents = list.extents[first:][:len(contents)]
	}
	f.mutex.Unlock()
	if len(extents) > 0 {
		destination = destination[:max(extents[0].position-position, 0)]
	}
	if len(destination) > 0 { // a catch-up has copied these bytes to a real segment
		file, err := os.Open(filepath.Join(f.directory, formatFileName(baseOffset)))
		if err != nil {
			return err
		}
		defer file.Close()
		if _, err := file.ReadAt(destination, position); err != nil {
			return err
		}
	}
	prefetchExtents(extents, contents)
	buffer := acquireScratch()
	defer buffer.release()
	for index, content := range contents {
		if content == nil {
			content = buffer.resize(extents[index].sizeBytes)
			file, offset := wal.Shared.Locate(extents[index].walPosition)
			if _, err := file.ReadAt(content, offset); err != nil {
				return err
			}
		}
		requested.fill(extents[index].position, content)
		requested.fill(extents[index].position, extents[index].prefix[:min(patchedBytes, len(content))])
	}
	return nil
}

// prefetchExtents merges ranges that are at most 16 KiB apart.
func prefetchExtents(extents []extent, contents [][]byte) {
	var rangeFile *os.File
	var start, end int64
	for index, content := range contents {
		if content != nil {
			continue
		}
		file, offset := wal.Shared.Locate(extents[index].walPosition)
		if file != rangeFile || offset > end+16<<10 || offset < start {
			if rangeFile != nil {
				vfs.Prefetch(rangeFile, start, end-start)
			}
			rangeFile, start = file, offset
		}
		end = offset + extents[index].sizeBytes
	}
}
