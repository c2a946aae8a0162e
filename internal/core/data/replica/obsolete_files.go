package replica

import "time"

const (
	// maxUnlinkDelay is how long files with statemachine.Result.DefersUnlink wait for a checkpoint that is due anyway. One of
	// their own syncs on every replica. The WAL budget bounds what a busy node keeps meanwhile, which minSpareBytes covers.
	maxUnlinkDelay = 30 * time.Second
	minSpareBytes  = 8 << 30
)

// observeSize follows each command. It may run on a lane, so it uses only r.
func (r *replica) observeSize(sizeBytes int64, defersUnlink bool, now time.Time) {
	switch {
	case sizeBytes >= r.sizeBytes:
	case !defersUnlink:
		r.hasObsoleteFiles = true
	case r.unlinkDeadline.IsZero():
		r.unlinkDeadline = now.Add(maxUnlinkDelay)
	}
	r.sizeBytes = sizeBytes
}

// requestUnlink starts the checkpoint after which obsolete files are unlinked, if that is due.
func (r *replica) requestUnlink(now time.Time) {
	isDue := !r.unlinkDeadline.IsZero() && (!now.Before(r.unlinkDeadline) || r.host.config.Store.GetUsage().AvailableBytes < minSpareBytes)
	if r.hasObsoleteFiles || isDue {
		r.hasObsoleteFiles, r.unlinkDeadline = false, time.Time{}
		r.storage.RequestCheckpoint()
	}
}
