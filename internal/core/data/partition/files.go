package partition

import (
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// ListFiles returns the files that state refers to, or none if it is not the state of a partition.
func ListFiles(state []byte) []statemachine.File {
	parts, err := splitState(state)
	if err != nil {
		return nil
	}
	files, _ := segment.ListFiles(parts.log)
	return files
}

// LoadTombstones calls segment.Store.LoadTombstones if state is that of a partition.
func LoadTombstones(segments *segment.Store, directory string, state []byte) error {
	if parts, err := splitState(state); err == nil {
		return segments.LoadTombstones(directory, parts.log)
	}
	return nil
}

// ReadUnverifiedFile implements statemachine.FileEditor.
func (m *Machine) ReadUnverifiedFile(name string, offset int64, buffer []byte) error {
	return m.log.ReadUnverifiedFile(name, offset, buffer)
}

// PrepareMerge implements statemachine.FileEditor.
func (m *Machine) PrepareMerge(name string, start, end int64) (mergeStart, mergeEnd int64, err error) {
	return m.log.PrepareMerge(name, start, end)
}

// MergeCopies implements statemachine.FileEditor.
func (m *Machine) MergeCopies(name string, mergeStart, mergeEnd int64, copies [][]byte) error {
	return m.log.MergeCopies(name, mergeStart, mergeEnd, copies)
}

// FreeExpiredBytes implements statemachine.FileEditor.
func (m *Machine) FreeExpiredBytes() error { return m.log.FreeExpiredBytes() }

// HasOmittedBytes implements statemachine.FileEditor.
func (m *Machine) HasOmittedBytes(name string, offset int64) bool {
	return m.log.HasOmittedBytes(name, offset)
}
