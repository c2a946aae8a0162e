package cluster

import (
	"errors"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// maxChangesDivisor limits the stored deltas to a fraction of the size of the stored view.
	maxChangesDivisor = 8
	// Each save rewrites all deltas. The view replaces them once those writes total maxRewriteFactor times its size.
	maxRewriteFactor = 2
)

// viewStorage stores a view as an older one plus the deltas since then, so that a
// change rarely rewrites the rows of the whole cluster.
type viewStorage struct {
	store *storage.Store
	views *viewExchange
	// baseVersion and baseBytes describe the older view. They are 0 if it is not known.
	baseVersion uint64
	baseBytes   int
	// changeBytes is the size of all writes of deltas since the older view.
	changeBytes int
	// originalView is the stored view of the original cluster, until its fork has a controller.
	originalView *metadata.View
}

// NewRetiredPredicate implements storage.Config.NewRetiredPredicate. A missing or damaged view retires no replica.
func NewRetiredPredicate(encodedView []byte, encodedDeltas [][]byte) func(identity.ReplicaID) bool {
	_, view, _, err := decodeStoredView(encodedView, encodedDeltas)
	return func(id identity.ReplicaID) bool { return err == nil && view.IsReplicaRetired(id) }
}

// decodeStoredView returns encodedView as base, and the result of applying encodedDeltas to it as view.
func decodeStoredView(encodedView []byte, encodedDeltas [][]byte) (base, view *metadata.View, history deltaHistory, err error) {
	base, err = metadata.DecodeView(encodedView)
	if err != nil {
		return nil, nil, deltaHistory{}, err
	}
	view = base
	for _, encoded := range encodedDeltas {
		delta, err := metadata.DecodeDelta(encoded)
		if err != nil {
			return nil, nil, deltaHistory{}, err
		}
		next, err := view.ApplyDelta(delta)
		if errors.Is(err, metadata.ErrVersionGap) {
			break // the deltas belong to an earlier base
		} else if err != nil {
			return nil, nil, deltaHistory{}, err
		}
		view = next
		history.append(delta, countRows(view))
	}
	return base, view, history, nil
}

// loadView also returns the history, so that nodes that restart together exchange only deltas.
func (s *viewStorage) loadView() (*metadata.View, deltaHistory, error) {
	store := s.store
	encodedView, encodedDeltas := store.TakeView(), store.TakeViewChanges()
	base, view, history, err := decodeStoredView(encodedView, encodedDeltas)
	if err != nil {
		return nil, deltaHistory{}, err
	}
	switch clusterID := store.GetIdentity().ClusterID; {
	case clusterID.IsForkOf(base.ClusterID):
		s.originalView = view
		return view.Fork(clusterID), deltaHistory{}, nil
	case clusterID == base.ClusterID:
		s.baseVersion, s.baseBytes = base.Version, len(encodedView)
	}
	return view, history, nil
}

// saveView makes the current view durable. Calls must not overlap.
func (s *viewStorage) saveView(done func()) {
	store, view := s.store, s.views.GetView()
	encodedDeltas, sizeBytes := s.views.history.listNewest(view.Version-s.baseVersion), 0
	for _, encoded := range encodedDeltas {
		sizeBytes += len(encoded)
	}
	if sizeBytes > 0 && sizeBytes <= s.baseBytes/maxChangesDivisor && s.changeBytes <= maxRewriteFactor*s.baseBytes {
		s.changeBytes += sizeBytes
		store.SaveViewChanges(encodedDeltas, done)
		return
	}
	var encodedView []byte
	store.SaveView(func() []byte {
		encodedView = view.Encode()
		return encodedView
	}, func() {
		s.baseVersion, s.baseBytes, s.changeBytes = view.Version, len(encodedView), 0
		done()
	})
}
