package segment

import "slices"

// cursorCount is the number of distinct reader positions per log that need no lookup.
const cursorCount = 8

// cursorCache remembers where recent reads ended. A consumer's next read starts
// there, so it needs neither the index nor a scan of a block. An element never
// becomes wrong, because a batch never moves. Offset 0 marks an unused element.
type cursorCache struct {
	cursors   [cursorCount]boundary
	nextIndex int
}

// find must not be called with the base offset of a segment, which is also the end
// offset of the previous one.
func (c *cursorCache) find(offset int64) (boundary, bool) {
	for _, cursor := range &c.cursors {
		if cursor.offset == offset {
			return cursor, true
		}
	}
	return boundary{}, false
}

func (c *cursorCache) add(cursor boundary) {
	if !slices.Contains(c.cursors[:], cursor) {
		c.cursors[c.nextIndex] = cursor
		c.nextIndex = (c.nextIndex + 1) % cursorCount
	}
}
