package vfstest

import "strings"

// LimitCapacity is like SetCapacity, but a write that would exceed the capacity stores
// only the bytes that fit and fails with ENOSPC. RuntimeDirectory is exempt.
func (f *FS) LimitCapacity(capacityBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacityBytes, f.isCapacityEnforced = capacityBytes, true
}

// SetForeignBytes makes GetUsage count sizeBytes of files that belong to other programs.
func (f *FS) SetForeignBytes(sizeBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.foreignBytes = sizeBytes
}

// SetQuotaExceeded makes each write that grows a file fail with ENOSPC, whatever GetUsage reports.
func (f *FS) SetQuotaExceeded(isExceeded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isQuotaExceeded = isExceeded
}

// countWritableBytes returns how many of byteCount bytes fit at offset. It requires the mutex.
func (h *handle) countWritableBytes(offset int64, byteCount int) int {
	f := h.fileSystem
	if !f.isCapacityEnforced && !f.isQuotaExceeded || strings.HasPrefix(h.path, RuntimeDirectory+"/") {
		return byteCount
	}
	maxEnd := int64(len(h.node.content))
	if !f.isQuotaExceeded {
		maxEnd += max(f.capacityBytes-f.root.countBytes(), 0)
	}
	return int(min(max(maxEnd-offset, 0), int64(byteCount)))
}
