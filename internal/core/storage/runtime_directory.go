package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func (c *Config) createRuntimeDirectory() error {
	err := c.FS.MkdirAll(c.RuntimeDirectory)
	if err == nil && c.CheckRuntimeDirectory != nil {
		err = c.CheckRuntimeDirectory(c.RuntimeDirectory)
	}
	if err != nil {
		return fmt.Errorf("create runtime directory: %w; set --runtime-dir to a writable directory", err)
	}
	return nil
}

// adoptPreviousMarker moves the node's marker out of PreviousRuntimeDirectory. A copy
// that stayed there would later prove a backup of this moment.
func (s *Store) adoptPreviousMarker() error {
	if s.config.PreviousRuntimeDirectory == "" {
		return nil
	}
	path := s.marker.getPath(s.identity.ClusterID, s.identity.NodeID)
	previousPath := filepath.Join(s.config.PreviousRuntimeDirectory, filepath.Base(path))
	content, err := vfs.ReadFile(s.config.FS, previousPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = vfs.ReplaceFile(s.config.FS, path, content)
	}
	if err != nil {
		return fmt.Errorf("move marker %q: %w", previousPath, err)
	}
	return s.config.FS.Remove(previousPath)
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
	err := s.config.createRuntimeDirectory()
	if err == nil {
		err = s.marker.rewrite()
	}
	if err != nil {
		s.config.Logger.Warn("the marker was deleted, so the next restart counts as a reboot", "path", path, "error", err)
		return
	}
	s.config.Logger.Warn("the marker was deleted, and has been written again", "path", path)
}
