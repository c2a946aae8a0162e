package vfs

// BulkScheduler is an FS that keeps bulk work from filling the queue of the device, where commits would wait behind it.
type BulkScheduler interface {
	// GetBulkFS returns the same file system, on which direct reads and writes, syncs and removals wait for their turn.
	GetBulkFS() FS
}

// GetBulkFS returns fileSystem itself if that is no BulkScheduler.
func GetBulkFS(fileSystem FS) FS {
	if scheduler, isScheduler := fileSystem.(BulkScheduler); isScheduler {
		return scheduler.GetBulkFS()
	}
	return fileSystem
}
