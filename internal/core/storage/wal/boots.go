package wal

import "github.com/churnlog/churnlog/internal/base/identity"

// GetLastBootID returns the process that wrote the last frame, or 0 for an empty log.
func (h *History) GetLastBootID() identity.BootID { return h.lastFrame.bootID }
