package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// clockTolerance is by how much the cluster's age of a record may exceed the audit's.
const clockTolerance = 100 * time.Millisecond

// maxBatchBytes is the default of max.message.bytes.
const maxBatchBytes = 1<<20 + 12

// policyPeriod is a Policy whose End is when a later one had certainly replaced it.
type policyPeriod Policy

func (c *checker) indexDeletions() {
	c.policies, c.trims = map[string][]policyPeriod{}, map[Partition]*timeline{}
	for index, policy := range c.Policies {
		period := policyPeriod(policy)
		period.End = math.MaxInt64
		later := c.Policies[index+1:]
		if next := slices.IndexFunc(later, func(p Policy) bool { return p.Topic == policy.Topic && p.Outcome == Succeeded }); next >= 0 {
			period.End = later[next].End
		}
		c.policies[policy.Topic] = append(c.policies[policy.Topic], period)
	}
	c.indexPositions()
	for _, write := range c.OffsetWrites {
		if write.Kind == StartOffset && write.Outcome != Refused {
			addPoint(c.trims, write.Partition, write.Start, write.Offset)
		}
	}
}

// indexPositions counts an offset that no client has learned as the partition's largest batch with an unknown outcome.
func (c *checker) indexPositions() {
	maxUnknownBytes := map[Partition]int64{}
	for _, e := range c.entries {
		if e.offset < 0 && e.Outcome == Unknown {
			maxUnknownBytes[e.Partition] = max(maxUnknownBytes[e.Partition], cmp.Or(e.Bytes, maxBatchBytes))
		}
	}
	for partition, log := range c.logs {
		previous := &entry{offset: -1}
		for _, e := range log {
			e.endPosition, previous = previous.endPosition+(e.offset-previous.offset-1)*maxUnknownBytes[partition]+cmp.Or(e.Bytes, maxBatchBytes), e
		}
	}
}

// mayPrecedeBytes reports whether the batches after e may have had byteCount bytes before now.
func (c *checker) mayPrecedeBytes(e *entry, byteCount int64, now time.Duration) bool {
	later := c.listEntries(e.Partition, e.offset, math.MaxInt64)
	index := sort.Search(len(later), func(index int) bool { return later[index].endPosition >= e.endPosition+byteCount })
	if index == len(later) {
		return false
	}
	if later[index-1].offset+1 < later[index].offset { // the unknown batches before it may have sufficed
		index--
	}
	return later[index].Start < now
}

// hasPolicy reports whether a policy that satisfies isMatch may have applied to e before now.
func (c *checker) hasPolicy(e *entry, now time.Duration, isMatch func(policyPeriod) bool) bool {
	return slices.ContainsFunc(c.policies[e.Partition.Topic], func(p policyPeriod) bool { return p.Start < now && e.Start < p.End && isMatch(p) })
}

// mayBeTruncated reports whether the start offset may have passed e before now.
func (c *checker) mayBeTruncated(e *entry, now time.Duration) bool {
	return e.offset < c.trims[e.Partition].getMaxBefore(now) ||
		c.hasPolicy(e, now, func(p policyPeriod) bool {
			return p.RetentionTime > 0 && e.Start+p.RetentionTime < now+clockTolerance || p.RetentionBytes > 0 && c.mayPrecedeBytes(e, p.RetentionBytes, now)
		})
}

// mayBeSuperseded reports whether compaction may have removed e before now, as aborted or for a later record.
func (c *checker) mayBeSuperseded(e *entry, now time.Duration) bool {
	if !c.hasPolicy(e, now, func(p policyPeriod) bool { return p.TombstoneTime > 0 }) {
		return false
	}
	if e.TransactionID != 0 && !c.isCommitted[e.TransactionID] {
		return true
	}
	for _, later := range slices.Backward(c.versions[keyInPartition{e.Partition, e.Key}]) {
		mayFollow := later.offset > e.offset || later.offset < 0 && later.Outcome == Unknown
		if mayFollow && later.Start < now && c.mayBeCommitted(later, now) {
			return true
		}
	}
	return false
}

// mayBeExpiredTombstone reports whether e is a tombstone that is old enough for its removal before now.
func (c *checker) mayBeExpiredTombstone(e *entry, now time.Duration) bool {
	return e.IsTombstone && c.hasPolicy(e, now, func(p policyPeriod) bool { return p.TombstoneTime > 0 && e.Start+p.TombstoneTime < now+clockTolerance })
}

func (c *checker) mayBeDeleted(e *entry, now time.Duration) bool {
	return c.mayBeTruncated(e, now) || c.mayBeExpiredTombstone(e, now) || c.mayBeSuperseded(e, now)
}
