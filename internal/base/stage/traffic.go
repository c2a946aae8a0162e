package stage

import "github.com/churnlog/churnlog/internal/base/identity"

// Traffic has the bytes of appended and fetched record batches. The zero value is empty.
type Traffic struct {
	Partitions ByteTable[identity.GroupID]
	// Users has the empty name for clients without a login.
	Users ByteTable[string]
}

// Add adds the bytes of other to t.
func (t *Traffic) Add(other Traffic) {
	t.Partitions.addTable(other.Partitions)
	t.Users.addTable(other.Users)
}

// ByteTable has, for each key, a number of bytes by Kind. A nil table is empty.
type ByteTable[Key comparable] map[Key]*[KindCount]uint64

// AddBytes allocates the table if it is nil.
func (t *ByteTable[Key]) AddBytes(key Key, kind Kind, sizeBytes uint64) {
	counts := (*t)[key]
	if counts == nil {
		if *t == nil {
			*t = ByteTable[Key]{}
		}
		counts = new([KindCount]uint64)
		(*t)[key] = counts
	}
	counts[kind] += sizeBytes
}

func (t *ByteTable[Key]) addTable(other ByteTable[Key]) {
	for key, counts := range other {
		for kind := range KindCount {
			t.AddBytes(key, kind, counts[kind])
		}
	}
}
