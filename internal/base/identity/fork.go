package identity

import (
	"crypto/sha256"
	"slices"
)

// forkPrefixBytes is the part of a ClusterID that a fork replaces. A cluster shares the
// remaining bytes with its forks and with theirs.
const forkPrefixBytes = 8

// DeriveFork returns the ID of the separate cluster that copies of the cluster id form under
// label. It reads only the shared bytes, so repeating it on its result changes nothing.
func (id ClusterID) DeriveFork(label string) ClusterID {
	digest := sha256.Sum256(slices.Concat(id[forkPrefixBytes:], []byte(label)))
	copy(id[:forkPrefixBytes], digest[:])
	return id
}

// IsForkOf reports whether id and other differ but descend from the same `init`.
func (id ClusterID) IsForkOf(other ClusterID) bool {
	return id != other && slices.Equal(id[forkPrefixBytes:], other[forkPrefixBytes:])
}
