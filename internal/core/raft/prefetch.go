package raft

import "github.com/churnlog/churnlog/internal/base/prefetch"

// MaxPrefetchDepth is the length of the longest chain of pointers that Prefetch follows.
const MaxPrefetchDepth = 3

// Prefetch loads what Step and TakeOutput read at depth pointers from g. Each depth reads the memory of
// the previous one, so the caller passes all its groups through one depth before the next.
func Prefetch(g *Group, depth int) {
	switch depth {
	case 0:
		prefetch.Object(g)
	case 1:
		prefetch.Object(g.leadership)
		prefetch.Object(g.log.getLatestConfiguration())
		prefetch.End(g.log.entries)
		prefetch.End(g.log.startOffsets)
		prefetch.End(g.writes.unacknowledged)
	case 2:
		if g.leadership != nil {
			prefetch.Elements(g.leadership.followers)
			prefetch.Elements(g.getConfiguration().Voters)
		}
	case MaxPrefetchDepth:
		if g.leadership != nil {
			for _, f := range g.leadership.followers {
				prefetch.Object(f)
			}
		}
	}
}
