package storage

import (
	"cmp"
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

// adoptPreviousMarker continues with a marker in PreviousRuntimeDirectory, which is later than any other.
func (s *Store) adoptPreviousMarker() error {
	directory, node := s.config.PreviousRuntimeDirectory, s.identity
	if directory == "" {
		return nil
	}
	if _, err := vfs.GetFileSize(s.config.FS, getMarkerPath(directory, node.ClusterID, node.NodeID)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.marker.path = getMarkerPath(s.config.RuntimeDirectory, node.ClusterID, node.NodeID)
	return s.moveMarker(directory)
}

// SetDowngradable says whether the first release can still run on the data directory. The marker
// is then in PreviousRuntimeDirectory, because that release would leave it outdated anywhere else.
func (s *Store) SetDowngradable(isDowngradable bool) {
	directory := s.config.RuntimeDirectory
	if isDowngradable {
		directory = s.config.PreviousRuntimeDirectory
	}
	if s.config.PreviousRuntimeDirectory == "" || directory == s.requestedMarkerDirectory {
		return
	}
	s.requestedMarkerDirectory = directory
	s.documentQueue.Post(func() {
		// Without space, restoreMarker repeats the write.
		if err := s.moveMarker(directory); err != nil && !vfs.IsNoSpace(err) {
			s.Fail(fmt.Errorf("move the marker to %q: %w", directory, err))
		}
	})
}

func (s *Store) moveMarker(directory string) error {
	if directory == s.marker.directory {
		return nil
	}
	createErr := s.config.createRuntimeDirectory(directory)
	if createErr != nil && !vfs.IsNoSpace(createErr) {
		return createErr
	}
	if err := cmp.Or(s.marker.changeDirectory(directory), createErr); err != nil || s.marker.getWrittenPath() == "" {
		return err
	}
	return s.marker.rewrite()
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
