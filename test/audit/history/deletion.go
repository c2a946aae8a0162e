package history

import (
	"math"
	"slices"
	"time"
)

// clockTolerance is by how much the cluster's age of a record may exceed the audit's.
const clockTolerance = 100 * time.Millisecond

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
	for _, write := range c.OffsetWrites {
		if write.Kind == StartOffset && write.Outcome != Refused {
			addPoint(c.trims, write.Partition, write.Start, write.Offset)
		}
	}
}

// hasPolicy reports whether a policy that satisfies isMatch may have applied to e before now.
func (c *checker) hasPolicy(e *entry, now time.Duration, isMatch func(policyPeriod) bool) bool {
	return slices.ContainsFunc(c.policies[e.Partition.Topic], func(p policyPeriod) bool { return p.Start < now && e.Start < p.End && isMatch(p) })
}

// mayBeTruncated reports whether the start offset may have passed e before now.
func (c *checker) mayBeTruncated(e *entry, now time.Duration) bool {
	return e.offset < c.trims[e.Partition].getMaxBefore(now) ||
		c.hasPolicy(e, now, func(p policyPeriod) bool { return p.RetentionTime > 0 && e.Start+p.RetentionTime < now+clockTolerance })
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
