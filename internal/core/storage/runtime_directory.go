package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/marker"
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
	path := s.marker.GetWrittenPath()
	if path == "" {
		return
	}
	if _, err := vfs.ReadFile(s.config.FS, path); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	err := s.config.createRuntimeDirectory(filepath.Dir(path))
	if err == nil {
		err = s.marker.Rewrite()
	}
	if err != nil {
		s.config.Logger.Warn("the marker was deleted, so the next restart counts as a reboot", "path", path, "error", err)
		return
	}
	s.config.Logger.Warn("the marker was deleted, and has been written again", "path", path)
}

func describeNode(node Identity) marker.Node {
	return marker.Node{ClusterID: node.ClusterID, NodeID: node.NodeID, LineageID: node.GetLineageID()}
}

// DeleteRetiredMarkers unlinks the markers that retired nodes, such as this node's
// earlier incarnations, have left in the runtime directory.
func (s *Store) DeleteRetiredMarkers(isRetired func(identity.NodeID) bool) {
	for _, path := range s.marker.TakeRetiredPaths(isRetired) {
		s.runCleanup(func() error {
			// A kill during Create leaves the temporary file, which no later NodeID reuses.
			return errors.Join(s.config.FS.RemoveAll(path), s.config.FS.RemoveAll(path+vfs.TemporarySuffix))
		})
	}
}

// deleteShutdownRecord follows the first write to the WAL. A restore that overwrites files would otherwise keep the birth time.
func (s *Store) deleteShutdownRecord() {
	if path := s.config.getPath(shutdownFileName); vfs.GetBirthTime(s.config.FS, path) != 0 {
		s.runCleanup(func() error { return s.config.FS.RemoveAll(path) })
	}
}
