package handover

import (
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// hintlessPeriod is the shortest time for which HintlessClients remembers a request. The longest is twice that.
const hintlessPeriod = 30 * time.Second

// HintlessClients has the partitions that clients without leader hints have recently used. A leader change costs
// those from 100 ms to over a second, or leaves them on the old node. The methods are safe for concurrent use.
type HintlessClients struct {
	mutex sync.RWMutex
	// current has the groups of the requests since periodStart, and previous those of the period before.
	current, previous map[identity.GroupID]bool
	periodStart       time.Time
}

// RecordRequest takes a Produce or Fetch request of such a client.
func (h *HintlessClients) RecordRequest(groupID identity.GroupID, now time.Time) {
	h.mutex.RLock()
	isRecorded := h.current[groupID] && now.Sub(h.periodStart) < hintlessPeriod
	h.mutex.RUnlock()
	if isRecorded {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if age := now.Sub(h.periodStart); age >= hintlessPeriod {
		if h.previous = h.current; age >= 2*hintlessPeriod {
			h.previous = nil
		}
		h.current, h.periodStart = map[identity.GroupID]bool{}, now
	}
	h.current[groupID] = true
}

// UsesPartition reports whether RecordRequest was recently called for groupID.
func (h *HintlessClients) UsesPartition(groupID identity.GroupID, now time.Time) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	age := now.Sub(h.periodStart)
	return h.current[groupID] && age < 2*hintlessPeriod || h.previous[groupID] && age < hintlessPeriod
}
