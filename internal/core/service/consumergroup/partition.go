package consumergroup

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Partition is an element of a target or an assignment. Those are sorted by key, and are replaced and never modified.
type Partition struct {
	_       struct{} `cbor:",toarray"`
	TopicID identity.Token
	Index   int32
	// ID is the key of its offset.
	ID identity.GroupID
	// Epoch is the member epoch with which it was granted, and 0 in a target.
	Epoch int32
}

// partitionKey is a partition as clients name it.
type partitionKey struct {
	topicID identity.Token
	index   int32
}

func (p Partition) getKey() partitionKey { return partitionKey{p.TopicID, p.Index} }

func comparePartitions(a, b Partition) int {
	return cmp.Or(bytes.Compare(a.TopicID[:], b.TopicID[:]), cmp.Compare(a.Index, b.Index))
}

func containsPartition(sorted []Partition, p Partition) bool {
	_, isFound := slices.BinarySearchFunc(sorted, p, comparePartitions)
	return isFound
}

func haveSameKeys(a, b []Partition) bool {
	for index := 0; index < len(a) && len(a) == len(b); index++ { // each heartbeat runs it, and slices.EqualFunc would copy the elements
		if x, y := &a[index], &b[index]; x.Index != y.Index || x.TopicID != y.TopicID {
			return false
		}
	}
	return len(a) == len(b)
}

// splitPartitions returns those of partitions that target has, and the others.
func splitPartitions(partitions, target []Partition) (included, excluded []Partition) {
	for _, p := range partitions {
		if containsPartition(target, p) {
			included = append(included, p)
		} else {
			excluded = append(excluded, p)
		}
	}
	return included, excluded
}

// SortPartitions returns partitions in the order of an assignment, without duplicates.
func SortPartitions(partitions []Partition) []Partition {
	slices.SortFunc(partitions, comparePartitions)
	return slices.CompactFunc(partitions, func(a, b Partition) bool { return a.getKey() == b.getKey() })
}

// IterateTopics yields the indexes of sorted partitions by their topic.
func IterateTopics(partitions []Partition) iter.Seq2[identity.Token, []int32] {
	return func(yield func(identity.Token, []int32) bool) {
		for remaining := partitions; len(remaining) > 0; {
			topicID := remaining[0].TopicID
			var indexes []int32
			for ; len(remaining) > 0 && remaining[0].TopicID == topicID; remaining = remaining[1:] {
				indexes = append(indexes, remaining[0].Index)
			}
			if !yield(topicID, indexes) {
				return
			}
		}
	}
}

// Topic names a topic to which a member subscribes.
type Topic struct {
	_    struct{} `cbor:",toarray"`
	ID   identity.Token
	Name string
}

func compareTopics(a, b Topic) int { return bytes.Compare(a.ID[:], b.ID[:]) }
