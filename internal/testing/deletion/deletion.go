// Package deletion tells the checkers of the simulator and the fault harness which records a partition may have deleted.
package deletion

import "fmt"

// Permission is what the operator has allowed one partition to delete. The zero value allows nothing.
type Permission struct {
	hasRetentionLimit bool
	// maxStartOffset applies while the topic has no retention limit.
	maxStartOffset int64
}

// SetRetentionLimit permits every deletion, until RemoveRetentionLimit.
func (p *Permission) SetRetentionLimit() { p.hasRetentionLimit = true }

// RemoveRetentionLimit protects the records from endOffset on, which were appended after the
// removal. A deletion of earlier ones may still be in flight. Without a limit it has no effect.
func (p *Permission) RemoveRetentionLimit(endOffset int64) {
	if p.hasRetentionLimit {
		p.hasRetentionLimit = false
		p.PermitTrim(endOffset)
	}
}

// PermitTrim permits the deletion of the records before offset.
func (p *Permission) PermitTrim(offset int64) { p.maxStartOffset = max(p.maxStartOffset, offset) }

// CheckStartOffset returns an error if the partition had to keep a record before startOffset.
func (p *Permission) CheckStartOffset(startOffset int64) error {
	if !p.hasRetentionLimit && startOffset > p.maxStartOffset {
		return fmt.Errorf("offsets %d to %d were deleted, which no trim or retention limit permits", p.maxStartOffset, startOffset-1)
	}
	return nil
}
