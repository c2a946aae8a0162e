package vfs

// BulkScheduler keeps bulk work from filling the queue of a device, where commits would wait behind it.
// Its methods do not block.
type BulkScheduler interface {
	// GetBulkFS returns the file system on which direct reads and writes, syncs and removals wait for their turn.
	GetBulkFS() FS
	// HasSlowCommits reports whether the device has no capacity to spare.
	HasSlowCommits() bool
	// Expedite lets bulk work delay commits for a moment. It is called repeatedly while a guaranteed transfer is overdue.
	Expedite()
}

// GetBulkScheduler returns one that delays nothing if fileSystem is no BulkScheduler.
func GetBulkScheduler(fileSystem FS) BulkScheduler {
	if scheduler, isScheduler := fileSystem.(BulkScheduler); isScheduler {
		return scheduler
	}
	return unscheduledFS{fileSystem}
}

type unscheduledFS struct{ fileSystem FS }

func (u unscheduledFS) GetBulkFS() FS      { return u.fileSystem }
func (unscheduledFS) HasSlowCommits() bool { return false }
func (unscheduledFS) Expedite()            {}
