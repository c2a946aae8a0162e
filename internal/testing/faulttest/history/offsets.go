package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// Each partition has one consumer group, whose committed offset is a register. The offsets
// are unique Values, and 0 means that there is none.
const (
	// KindOffsetCommit is one attempt to commit Value.
	KindOffsetCommit Kind = "offset-commit"
	// KindOffsetFetch is one attempt to fetch the committed offset, which returned Value.
	KindOffsetFetch Kind = "offset-fetch"
)

const (
	// StaleOffset is a fetched offset that another had replaced, as after a lost commit.
	StaleOffset AnomalyKind = "stale-offset"
	// UnknownOffset is a fetched offset whose commit was refused or had not started.
	UnknownOffset AnomalyKind = "unknown-offset"
	// LateCommit is a commit that took effect after one that started when its client had abandoned it.
	LateCommit AnomalyKind = "late-commit"
)

// offsetVersion summarizes the commit and the fetches of one value. The register had the
// value at or before firstEndTime, and at or after lastStartTime.
type offsetVersion struct {
	commit                      *Operation
	firstEndTime, lastStartTime time.Duration
}

// checkCommittedOffsets checks linearizability. A value is committed once, so all its
// operations take effect together, and no order exists if two values each must precede the other.
func (c *checker) checkCommittedOffsets() {
	versions := c.listOffsetVersions()
	c.checkAbandonedCommits(versions)
	latest := make([]*offsetVersion, len(versions)) // the highest lastStartTime of each prefix
	for index, version := range versions {
		if latest[index] = version; index > 0 && latest[index-1].lastStartTime > version.lastStartTime {
			latest[index] = latest[index-1]
		}
		precedingCount := sort.Search(index, func(index int) bool { return versions[index].firstEndTime >= version.lastStartTime })
		if precedingCount == 0 {
			continue
		}
		if earlier := latest[precedingCount-1]; earlier.lastStartTime > version.firstEndTime {
			c.reportAnomaly(StaleOffset, "offset %d was current after %s, but offset %d had replaced it by %s",
				earlier.commit.Value, earlier.lastStartTime, version.commit.Value, version.firstEndTime)
		}
	}
}

// checkAbandonedCommits is stricter than linearizability, which lets an operation of unknown
// outcome take effect at any later time. versions is ordered by firstEndTime.
func (c *checker) checkAbandonedCommits(versions []*offsetVersion) {
	newest := make([]*Operation, len(versions)) // the commit with the highest StartTime of each prefix
	for index, version := range versions {
		if newest[index] = version.commit; index > 0 && newest[index-1].StartTime > version.commit.StartTime {
			newest[index] = newest[index-1]
		}
	}
	for _, version := range versions {
		if version.commit.Outcome != OutcomeUnknown {
			continue
		}
		// The count is positive, because the initial value precedes every operation.
		precedingCount := sort.Search(len(versions), func(index int) bool { return versions[index].firstEndTime >= version.lastStartTime })
		if later := newest[precedingCount-1]; later.StartTime > version.commit.EndTime {
			c.reportAnomaly(LateCommit, "offset %d of the abandoned %s was current after %s, and had replaced offset %d of the later %s",
				version.commit.Value, version.commit, version.lastStartTime, later.Value, later)
		}
	}
}

// listOffsetVersions returns the values that may have been committed, ordered by firstEndTime.
func (c *checker) listOffsetVersions() []*offsetVersion {
	versions := map[Value]*offsetVersion{0: {commit: &Operation{}, firstEndTime: -1}}
	for _, commit := range c.operations {
		if commit.Kind == KindOffsetCommit && commit.Outcome == OutcomeOK {
			versions[commit.Value] = &offsetVersion{commit, commit.EndTime, commit.StartTime}
		} else if commit.Kind == KindOffsetCommit && commit.Outcome != OutcomeRefused {
			versions[commit.Value] = &offsetVersion{commit, math.MaxInt64, commit.StartTime}
		}
	}
	for _, fetch := range c.operations {
		if fetch.Kind != KindOffsetFetch || fetch.Outcome != OutcomeOK {
			continue
		}
		if version := versions[fetch.Value]; version == nil || fetch.EndTime < version.commit.StartTime {
			c.reportAnomaly(UnknownOffset, "%s: offset %d, whose commit was refused or had not started", fetch, fetch.Value)
		} else {
			version.firstEndTime, version.lastStartTime = min(version.firstEndTime, fetch.EndTime), max(version.lastStartTime, fetch.StartTime)
		}
	}
	return slices.SortedFunc(maps.Values(versions), func(a, b *offsetVersion) int {
		return cmp.Or(cmp.Compare(a.firstEndTime, b.firstEndTime), cmp.Compare(a.commit.Value, b.commit.Value))
	})
}
