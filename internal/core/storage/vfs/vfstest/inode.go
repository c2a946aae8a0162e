package vfstest

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit that a disk writes atomically.
const sectorBytes = 512

// inode is a file or a directory, with enough history to undo what is not synced.
type inode struct {
	content     []byte
	syncedBytes int
	// The last hole takes no space in its directory, until anything in it changes.
	holeStart, holeEnd int
	// syncedSectors holds the immutable synced content of each sector below
	// syncedBytes that has changed since, by sector index.
	syncedSectors map[int][]byte
	// abandonedSectors holds the immutable disk content of each sector whose write
	// failed. No sync writes such a sector unless it changes again.
	abandonedSectors map[int][]byte
	// unreadableOffsets fail every read that includes one, until it is overwritten.
	unreadableOffsets []int64
	lockHolder        *handle

	entries         map[string]*inode // nil for a file
	syncedEntries   map[string]*inode
	unsyncedChanges [][]link // each element is atomic
}

// link binds name to node, or unbinds it if node is nil.
type link struct {
	name string
	node *inode
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.entries)) }

func (n *inode) countBytes() int64 {
	byteCount := int64(len(n.content))
	for _, child := range n.entries {
		byteCount += child.countBytes() - int64(child.holeEnd-child.holeStart)
	}
	return byteCount
}

func (n *inode) changeEntries(change ...link) {
	applyChange(n.entries, change)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *inode) syncEntries() {
	for _, change := range n.unsyncedChanges {
		applyChange(n.syncedEntries, change)
	}
	n.unsyncedChanges = nil
}

func applyChange(entries map[string]*inode, change []link) {
	for _, entry := range change {
		if entry.node == nil {
			delete(entries, entry.name)
		} else {
			entries[entry.name] = entry.node
		}
	}
}

func (n *inode) writeContent(data []byte, offset int) {
	if len(data) == 0 {
		return
	}
	end := offset + len(data)
	n.resizeContent(max(end, len(n.content)))
	n.saveSectors(offset, end)
	copy(n.content[offset:], data)
}

func (n *inode) resizeContent(sizeBytes int) {
	if sizeBytes < len(n.content) {
		n.saveSectors(sizeBytes, len(n.content))
		n.content = n.content[:sizeBytes]
	}
	n.content = append(n.content, make([]byte, sizeBytes-len(n.content))...)
}

// saveSectors records the synced content of a byte range that is about to change.
func (n *inode) saveSectors(start, end int) {
	if start < n.holeEnd {
		n.holeStart, n.holeEnd = 0, 0
	}
	for index := start / sectorBytes; index*sectorBytes < min(end, n.syncedBytes); index++ {
		if n.syncedSectors == nil {
			n.syncedSectors = map[int][]byte{}
		}
		if stored, isAbandoned := n.abandonedSectors[index]; isAbandoned {
			n.syncedSectors[index] = stored
			delete(n.abandonedSectors, index)
		}
		if n.syncedSectors[index] == nil {
			n.syncedSectors[index] = slices.Clone(n.content[index*sectorBytes : min((index+1)*sectorBytes, n.syncedBytes)])
		}
	}
}

func (n *inode) syncContent() { n.syncedBytes, n.syncedSectors = len(n.content), nil }

// abandonContent marks the changed sectors as clean without writing them.
func (n *inode) abandonContent() {
	if n.abandonedSectors == nil {
		n.abandonedSectors = map[int][]byte{}
	}
	for index := 0; index*sectorBytes < len(n.content); index++ {
		if synced, isChanged := n.syncedSectors[index]; isChanged {
			n.abandonedSectors[index] = synced
		} else if index*sectorBytes >= n.syncedBytes {
			n.abandonedSectors[index] = []byte{}
		}
	}
	n.syncContent()
}

// readSynced fills buffer with the synced bytes at offset, which must exist.
func (n *inode) readSynced(buffer []byte, offset int) {
	for len(buffer) > 0 {
		index := offset / sectorBytes
		sector, isChanged := n.syncedSectors[index]
		if !isChanged {
			if sector, isChanged = n.abandonedSectors[index]; !isChanged {
				sector = n.content[index*sectorBytes:]
			}
		}
		part := buffer[:min(len(buffer), sectorBytes-offset%sectorBytes)]
		clear(part[copy(part, sector[min(offset%sectorBytes, len(sector)):]):])
		buffer, offset = buffer[len(part):], offset+len(part)
	}
}

// syncTree syncs n and everything below it.
func (n *inode) syncTree() {
	n.abandonedSectors = nil
	n.syncContent()
	n.syncEntries()
	for _, child := range n.entries {
		child.syncTree()
	}
}

// copyUnsynced returns a copy of the tree at n in which nothing is synced.
func (n *inode) copyUnsynced() *inode {
	if !n.isDirectory() {
		return &inode{content: slices.Clone(n.content)}
	}
	directory := newDirectory()
	for _, name := range n.listNames() {
		directory.changeEntries(link{name, n.entries[name].copyUnsynced()})
	}
	return directory
}

// cloneTree returns a deep copy of n. The map clones holds the copies made so far.
func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = child.cloneTree(clones)
		}
		return entries
	}
	clone := &inode{content: slices.Clone(n.content), syncedBytes: n.syncedBytes, syncedSectors: maps.Clone(n.syncedSectors)}
	clone.abandonedSectors, clone.unreadableOffsets = maps.Clone(n.abandonedSectors), slices.Clone(n.unreadableOffsets)
	clones[n] = clone
	clone.entries, clone.syncedEntries = cloneEntries(n.entries), cloneEntries(n.syncedEntries)
	for _, change := range n.unsyncedChanges {
		change = slices.Clone(change)
		for index := range change {
			change[index].node = change[index].node.cloneTree(clones)
		}
		clone.unsyncedChanges = append(clone.unsyncedChanges, change)
	}
	return clone
}

// dropUnsynced undoes unsynced changes in the tree at n: all of them if random is
// nil, and otherwise a random subset.
func (n *inode) dropUnsynced(random *rand.Rand) {
	if !n.isDirectory() {
		n.dropUnsyncedContent(random)
		return
	}
	n.dropUnsyncedEntries(random)
	for _, name := range n.listNames() {
		n.entries[name].dropUnsynced(random)
	}
}

// newSurvivalSampler returns a function that decides whether one change survives.
// The probability varies by inode, so that "all" and "none" are likely outcomes.
func newSurvivalSampler(random *rand.Rand) func() bool {
	if random == nil {
		return func() bool { return false }
	}
	probabilities := []float64{0, 0.5, 0.9, 1}
	probability := probabilities[random.IntN(len(probabilities))]
	return func() bool { return random.Float64() < probability }
}

func (n *inode) dropUnsyncedContent(random *rand.Rand) {
	isKept := newSurvivalSampler(random)
	if !isKept() {
		// An undone truncation brings the synced content back.
		truncatedBytes := len(n.content)
		n.resizeContent(n.syncedBytes)
		for index := truncatedBytes / sectorBytes; index*sectorBytes < n.syncedBytes; index++ {
			copy(n.content[index*sectorBytes:], n.syncedSectors[index])
		}
	}
	for offset := 0; offset < len(n.content); offset += sectorBytes {
		synced, isChanged := n.syncedSectors[offset/sectorBytes]
		sector := n.content[offset:min(offset+sectorBytes, len(n.content))]
		if stored, isAbandoned := n.abandonedSectors[offset/sectorBytes]; isAbandoned {
			clear(sector[copy(sector, stored):])
		} else if (isChanged || offset >= n.syncedBytes) && !isKept() {
			clear(sector[copy(sector, synced):])
		}
	}
	n.abandonedSectors = nil
	n.syncContent()
}

// dropUnsyncedEntries keeps changes to one name in order, as a journal does, and
// treats changes to different names as independent.
func (n *inode) dropUnsyncedEntries(random *rand.Rand) {
	isKept := newSurvivalSampler(random)
	droppedNames := map[string]bool{}
	for _, change := range n.unsyncedChanges {
		if !slices.ContainsFunc(change, func(entry link) bool { return droppedNames[entry.name] }) && isKept() {
			applyChange(n.syncedEntries, change)
			continue
		}
		for _, entry := range change {
			droppedNames[entry.name] = true
		}
	}
	n.entries, n.unsyncedChanges = maps.Clone(n.syncedEntries), nil
}
