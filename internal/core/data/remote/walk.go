package remote

import (
	"iter"
	"slices"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// objectWalk visits the remote entries of a partition that end after afterOffset and by endOffset, in the order
// of their end offsets. It reads index objects, and visits a summary after its children. Its methods block.
type objectWalk struct {
	session                *objectstore.Session
	partition              objectstore.PartitionID
	afterOffset, endOffset int64
	// visit ends the walk with an error. indexErr is set for a summary whose index object seems to be lost.
	// Such a summary is visited wherever it ends, because the walk omits its children.
	visit func(remote segment.Segment, indexErr error) error
}

func (w *objectWalk) visitEntries(entries iter.Seq[segment.Segment]) error {
	for entry := range entries {
		if !entry.IsRemote || entry.BaseOffset >= w.endOffset {
			break
		}
		if entry.EndOffset > w.afterOffset {
			if err := w.visitEntry(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *objectWalk) visitEntry(entry segment.Segment) error {
	if entry.IsSummary() {
		_, children, err := readIndexObject(w.session, w.partition, entry)
		if isLoss(err) {
			return w.visit(entry, err)
		}
		if err == nil {
			err = w.visitEntries(slices.Values(children))
		}
		if err != nil {
			return err
		}
	}
	if entry.EndOffset > w.endOffset {
		return nil
	}
	return w.visit(entry, nil)
}
