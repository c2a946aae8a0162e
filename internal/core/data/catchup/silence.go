package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// minSilentTime exceeds the pauses of sources that are merely overloaded.
	minSilentTime = 15 * time.Second
	// maxSmallChunkBytes is the size up to which a chunk may cross a path that loses large packets.
	maxSmallChunkBytes = 1500
)

// silentSources has the nodes whose responses have timed out since the last large chunk from any node.
type silentSources struct {
	timedOutAt map[identity.NodeID]time.Time // the latest timeout of each
	since      time.Time
}

func (s *silentSources) recordTimeout(nodeID identity.NodeID, now time.Time) {
	if s.expireTimeouts(now); len(s.timedOutAt) == 0 {
		*s = silentSources{timedOutAt: map[identity.NodeID]time.Time{}, since: now}
	}
	s.timedOutAt[nodeID] = now
}

func (s *silentSources) recordChunk(sizeBytes int64) {
	if sizeBytes > maxSmallChunkBytes {
		s.timedOutAt = nil
	}
}

// expireTimeouts keeps a node for as long as a transfer can take to try it again after one other source.
func (s *silentSources) expireTimeouts(now time.Time) {
	maps.DeleteFunc(s.timedOutAt, func(_ identity.NodeID, timedOutAt time.Time) bool { return now.Sub(timedOutAt) > 3*maxResponseTimeout })
}

// ListSilentSources returns, sorted, the nodes whose responses have timed out, once no transfer has advanced for 15 s.
func (s *Service) ListSilentSources() []identity.NodeID {
	now := s.config.Loop.Now()
	if len(s.transfers) == 0 {
		s.silence.timedOutAt = nil
	}
	if s.silence.expireTimeouts(now); now.Sub(s.silence.since) < minSilentTime {
		return nil
	}
	return slices.Sorted(maps.Keys(s.silence.timedOutAt))
}
