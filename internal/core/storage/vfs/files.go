package vfs

import (
	"errors"
	"io"
	"path/filepath"
)

// TemporarySuffix ends the name under which ReplaceFile writes a file before it
// renames it. A crash can leave such a file, and the next ReplaceFile reuses it.
const TemporarySuffix = ".tmp"

// CreateDirectory creates a directory and its missing ancestors, and makes their
// names durable. It syncs existing ancestors too, because the process that
// created one may have been killed before its own sync.
func CreateDirectory(fileSystem FS, path string) error {
	path = filepath.Clean(path)
	if err := fileSystem.MkdirAll(path); err != nil {
		return err
	}
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		err := fileSystem.SyncDirectory(parent)
		if isForeignDirectoryError(err) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadFile returns the content of a file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), content); err != nil {
		return nil, err
	}
	return content, nil
}

// ReadPages fills buffer from offset on, with zeros for the pages that are unreadable or beyond
// the end of file. It returns the indexes of those pages, in ascending order.
func ReadPages(file File, buffer []byte, offset int64) (missingPages []int64, err error) {
	isMissing := func(err error) bool { return errors.Is(err, io.EOF) || IsUnreadable(err) }
	if _, err := file.ReadAt(buffer, offset); !isMissing(err) {
		return nil, err
	}
	// Readahead leaves large cache entries, which fail as a whole.
	file.DisableReadahead()
	file.DropCache(0, 0)
	for len(buffer) > 0 {
		page := buffer[:min(int64(len(buffer)), PageBytes-offset%PageBytes)]
		if readBytes, err := file.ReadAt(page, offset); isMissing(err) {
			clear(page[readBytes:])
			missingPages = append(missingPages, offset/PageBytes)
		} else if err != nil {
			return nil, err
		}
		buffer, offset = buffer[len(page):], offset+int64(len(page))
	}
	return missingPages, nil
}

// GetFileSize returns the size of a file in bytes.
func GetFileSize(fileSystem FS, path string) (int64, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// ReplaceFile durably sets the content of a file. After a crash the file has
// either its previous content or the new one. Calls for one path must not overlap.
func ReplaceFile(fileSystem FS, path string, content []byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.OpenOrCreate(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(overwriteFile(file, content), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func overwriteFile(file File, content []byte) error {
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(content))); err != nil {
		return err
	}
	return file.Sync()
}
