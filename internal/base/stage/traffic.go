package stage

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Traffic has the bytes of appended and fetched record batches. The zero value is empty.
type Traffic struct {
	Partitions ByteTable[identity.GroupID]
	// Users has the empty name for clients without a login.
	Users ByteTable[string]
	// Throttles has the sum of the waits of connections.
	Throttles map[Throttle]time.Duration
}

// Add adds the bytes of other to t.
func (t *Traffic) Add(other Traffic) {
	t.Partitions.addTable(other.Partitions)
	t.Users.addTable(other.Users)
	for throttle, duration := range other.Throttles {
		t.AddThrottle(throttle, duration)
	}
}

// ByteTable has, for each Kind, a number of bytes by key. The zero value is empty.
type ByteTable[Key comparable] [KindCount]map[Key]uint64

// AddBytes allocates the map of kind if it is nil.
func (t *ByteTable[Key]) AddBytes(key Key, kind Kind, sizeBytes uint64) {
	if t[kind] == nil {
		t[kind] = map[Key]uint64{}
	}
	t[kind][key] += sizeBytes
}

func (t *ByteTable[Key]) addTable(other ByteTable[Key]) {
	for kind := range KindCount {
		for key, sizeBytes := range other[kind] {
			t.AddBytes(key, kind, sizeBytes)
		}
	}
}
