package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func (c *Config) createRuntimeDirectory(path string) error {
	err := c.FS.MkdirAll(path)
	if err == nil && c.CheckRuntimeDirectory != nil {
		err = c.CheckRuntimeDirectory(path)
	}
	if err != nil {
		return fmt.Errorf("create runtime directory: %w; set --runtime-dir to a writable directory", err)
	}
	return nil
}

// restoreMarker replaces a marker that something else has deleted, such as a cleaner of
// temporary files. Otherwise the next restart would count as a reboot. It blocks.
func (s *Store) restoreMarker() {
	path := s.marker.getWrittenPath()
	if path == "" {
		return
	}
	if _, err := vfs.ReadFile(s.config.FS, path); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	err := s.config.createRuntimeDirectory(filepath.Dir(path))
	if err == nil {
		err = s.marker.rewrite()
	}
	if err != nil {
		s.config.Logger.Warn("the marker was deleted, so the next restart counts as a reboot", "path", path, "error", err)
		return
	}
	s.config.Logger.Warn("the marker was deleted, and has been written again", "path", path)
}
