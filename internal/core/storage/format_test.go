package storage

// Stored names, versions and offsets of the parts, which the tests use to damage their files.
const (
	identityFileName  = "identity"
	reserveFileName   = "reserve"
	movePlanFileName  = "plan"
	truncatedCopyPath = dataDirectory + "/wal.damaged/truncated"

	identityVersion = 1
	viewVersion     = 1

	markerVersionOffset = 4
	markerBootIDOffset  = 8
	markerEndOffset     = 16
)
