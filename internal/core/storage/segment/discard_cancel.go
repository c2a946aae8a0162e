package segment

// CancelStoredDiscard lowers the tombstones to the start offset in the background, so that the next process
// treats the discarded batches that it lists as damaged. GetDiscardedOffset does not change.
func (l *Log) CancelStoredDiscard() {
	config, limit := &l.files.store.config, l.GetDiscardedOffset()
	config.FileQueue.Post(func() {
		l.tombstoneMutex.Lock()
		defer l.tombstoneMutex.Unlock()
		// A higher offset may belong to a later DiscardFiles.
		if !l.files.isOpen() || l.GetDiscardedOffset() > limit {
			return
		}
		if err := l.files.lowerTombstones(l.GetOffsets().Start); err != nil {
			config.Logger.Warn("cannot lower a tombstone; the repair of its segments tries again", "directory", l.files.directory, "error", err)
		}
	})
}
