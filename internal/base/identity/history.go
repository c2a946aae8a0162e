package identity

// History identifies one line of descent of the cluster metadata. A cluster starts with
// the zero History, and each disaster recovery of its controller starts another.
type History struct {
	// RecoveryCount is the number of those recoveries.
	RecoveryCount uint32 `cbor:"1,keyasint,omitempty"`
	// CompletedCount is RecoveryCount once all surviving nodes have stored this
	// history, and lower until then.
	CompletedCount uint32 `cbor:"2,keyasint,omitempty"`
	// BaseVersion is the last view version of the previous history that this one includes.
	BaseVersion uint64 `cbor:"3,keyasint,omitempty"`
	// Token distinguishes two recoveries that did not know of each other.
	Token Token `cbor:"4,keyasint,omitzero"`
	// ResetsOffsets means that every partition needs an offset reset before its first append in this history.
	ResetsOffsets bool `cbor:"110,keyasint,omitempty"`
	// SkippedTermCount is how many terms each new generation of a group skips. A fork derives it from the time, so that
	// its leader epochs exceed those of an earlier fork or recovery that started the same generation.
	SkippedTermCount uint32 `cbor:"111,keyasint,omitempty"`
}

// IsComplete reports whether the recovery that started h has finished.
func (h History) IsComplete() bool { return h.CompletedCount == h.RecoveryCount }

// CanRetire reports whether a retirement in h binds a node whose view belongs to other.
// Neither the lost nodes nor an interrupted recovery can therefore stop a cluster.
func (h History) CanRetire(other History) bool {
	return h.Token == other.Token || h.CompletedCount > other.CompletedCount
}

// ViewPosition identifies one view of the metadata. The zero value precedes all views.
type ViewPosition struct {
	History History `cbor:"1,keyasint,omitzero"`
	Version uint64  `cbor:"2,keyasint,omitempty"`
}

// DivergesFrom reports whether each of the two views has a change that the other lacks.
func (p ViewPosition) DivergesFrom(other ViewPosition) bool {
	switch {
	case p.History.RecoveryCount < other.History.RecoveryCount:
		return p.Version > other.History.BaseVersion
	case p.History.RecoveryCount > other.History.RecoveryCount:
		return other.DivergesFrom(p)
	default:
		return p.History.Token != other.History.Token
	}
}
