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
