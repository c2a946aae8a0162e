package osfs

import (
	"io/fs"
	"slices"
	"sync"
)

// sharedFiles gives all descriptors of one path the same pendingWriteback. A read or a sync that overlaps a write has
// another descriptor, and the kernel would write all postponed pages at once for a sync or a DropCache that
// did not know of them; see journal/writeback-bursts.md. It is safe for concurrent use, and its zero value is empty.
type sharedFiles struct {
	mutex  sync.Mutex
	byPath map[string]*sharedFile
}

// sharedFile is a writebackFile that uses any open descriptor of its path.
type sharedFile struct {
	owner       *sharedFiles
	path        string
	descriptors []writebackFile // owner.mutex guards it
	writeback   pendingWriteback
}

func (s *sharedFiles) addDescriptor(path string, descriptor writebackFile) *sharedFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.byPath[path]
	if file == nil {
		file = &sharedFile{owner: s, path: path}
		file.writeback.file = file
		if s.byPath == nil {
			s.byPath = map[string]*sharedFile{}
		}
		s.byPath[path] = file
	}
	file.descriptors = append(file.descriptors, descriptor)
	return file
}

// removeDescriptor reports whether descriptor was the last one. A repeated call has no effect.
func (f *sharedFile) removeDescriptor(descriptor writebackFile) (wasLast bool) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	index := slices.Index(f.descriptors, descriptor)
	if index < 0 {
		return false
	}
	if f.descriptors = slices.Delete(f.descriptors, index, index+1); len(f.descriptors) > 0 {
		return false
	}
	delete(f.owner.byPath, f.path)
	return true
}

// getDescriptor returns the newest descriptor, which is that of the replacement if the file was replaced, or nil.
func (f *sharedFile) getDescriptor() writebackFile {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if len(f.descriptors) == 0 {
		return nil
	}
	return f.descriptors[len(f.descriptors)-1]
}

func (f *sharedFile) finishWriteback(offset, length int64) error {
	if descriptor := f.getDescriptor(); descriptor != nil {
		return descriptor.finishWriteback(offset, length)
	}
	return fs.ErrClosed
}

// StartWriteback ignores a descriptor that another goroutine has just closed, which leaves the pages to the next sync.
func (f *sharedFile) StartWriteback(offset, length int64) error {
	if descriptor := f.getDescriptor(); descriptor != nil {
		if err := descriptor.StartWriteback(offset, length); isSystemError(err) {
			return err
		}
	}
	return nil
}
