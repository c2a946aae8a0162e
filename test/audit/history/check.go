package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// maxExampleCount bounds the messages that Violations keeps for each kind.
const maxExampleCount = 5

// Violations has the violations of each kind.
type Violations map[string]*Violation

// Violation counts the violations of one kind.
type Violation struct {
	Count    int
	Examples []string
}

// Add counts a violation.
func (v Violations) Add(kind, format string, arguments ...any) {
	if v[kind] == nil {
		v[kind] = &Violation{}
	}
	if v[kind].Count++; v[kind].Count <= maxExampleCount {
		v[kind].Examples = append(v[kind].Examples, fmt.Sprintf(format, arguments...))
	}
}

// entry is an Append with what the whole history shows of it.
type entry struct {
	*Append
	// offset is -1 if no client learned it.
	offset int64
	// knownTime is when a client first learned offset.
	knownTime time.Duration
	// endPosition is an upper bound of the bytes up to its end. The difference of two bounds the bytes between them.
	endPosition int64
}

type keyInPartition struct {
	partition Partition
	key       string
}

type checker struct {
	*History
	violations     Violations
	omissionCounts map[string]int
	entries        map[int64]*entry
	// logs has the entries with a known offset, in offset order.
	logs         map[Partition][]*entry
	versions     map[keyInPartition][]*entry
	transactions map[int64]Transaction
	// isCommitted has the transactions whose commit succeeded, or of which a read_committed reader got a record.
	isCommitted map[int64]bool
	policies    map[string][]policyPeriod
	trims       map[Partition]*timeline
}

// Check returns the violations in h, and how many records the reads omitted for each permitted reason.
func Check(h *History) (violations Violations, omissionCounts map[string]int) {
	c := &checker{
		History: h, violations: Violations{}, omissionCounts: map[string]int{}, entries: map[int64]*entry{}, logs: map[Partition][]*entry{},
		versions: map[keyInPartition][]*entry{}, transactions: map[int64]Transaction{}, isCommitted: map[int64]bool{},
	}
	c.buildLogs()
	c.indexDeletions()
	c.checkOrder()
	c.checkTransactions()
	c.checkReads()
	c.checkGroupReads()
	c.checkOffsets()
	c.checkTimeLookups()
	c.checkPipeline()
	c.checkDeliveries()
	c.checkAccesses()
	c.checkLogins()
	c.checkTransfers()
	c.checkOwnerships()
	return c.violations, c.omissionCounts
}

// buildLogs requires that all clients agree on one offset for each record, and on one record for each offset.
func (c *checker) buildLogs() {
	type position struct {
		partition Partition
		offset    int64
	}
	owners := map[position]*entry{}
	assignOffset := func(e *entry, offset int64, at time.Duration) {
		switch owner := owners[position{e.Partition, offset}]; {
		case owner == e:
			e.knownTime = min(e.knownTime, at)
		case owner != nil:
			c.violations.Add("divergence", "offset %d holds both %+v and, at %v, %+v", offset, *owner.Append, at, *e.Append)
		case e.offset >= 0:
			c.violations.Add("duplicate", "%+v is at the offsets %d and, at %v, %d", *e.Append, e.offset, at, offset)
		default:
			e.offset, e.knownTime, owners[position{e.Partition, offset}] = offset, at, e
			c.logs[e.Partition] = append(c.logs[e.Partition], e)
		}
	}
	for index := range c.Appends {
		e := &entry{Append: &c.Appends[index], offset: -1}
		c.entries[e.ID] = e
		key := keyInPartition{e.Partition, e.Key}
		c.versions[key] = append(c.versions[key], e)
		if e.Outcome == Succeeded {
			assignOffset(e, e.Offset, e.End)
		}
	}
	for _, read := range c.Reads {
		for _, record := range read.Records {
			switch e := c.entries[record.ID]; {
			case e == nil || e.Partition != read.Partition || e.Start > read.End:
				c.violations.Add("unknown-record", "%s got %+v, which nobody had sent there", describeRead(read), record)
			case e.Outcome == Refused:
				c.violations.Add("refused-write", "%s got the refused %+v at offset %d", describeRead(read), *e.Append, record.Offset)
			case read.BackupTime == 0 || e.Outcome == Succeeded && e.End < read.BackupTime: // a fork may keep an uncommitted tail
				assignOffset(e, record.Offset, read.End)
			}
		}
	}
	for log := range maps.Values(c.logs) {
		slices.SortFunc(log, func(a, b *entry) int { return cmp.Compare(a.offset, b.offset) })
	}
}

// listEntries returns the known entries from fromOffset up to, but excluding, toOffset.
func (c *checker) listEntries(partition Partition, fromOffset, toOffset int64) []*entry {
	log := c.logs[partition]
	search := func(offset int64) int {
		return sort.Search(len(log), func(index int) bool { return log[index].offset >= offset })
	}
	return log[search(fromOffset):search(max(fromOffset, toOffset))]
}

func (c *checker) checkOrder() {
	for log := range maps.Values(c.logs) {
		var latest *entry // by Start, among the lower offsets
		lastOfProducer := map[string]*entry{}
		for _, e := range log {
			if latest != nil && e.knownTime < latest.Start {
				c.violations.Add("reordering", "%+v follows %+v, which was sent after it had committed", *e.Append, *latest.Append)
			}
			if latest == nil || e.Start > latest.Start {
				latest = e
			}
			if e.Outcome != Succeeded && !e.IsPipelined {
				continue
			}
			switch last := lastOfProducer[e.Producer]; {
			case last == nil || last.ID <= e.ID:
			case e.MayChangeBroker:
				c.omissionCounts["order at a metadata refresh"]++
			case e.MayBeOvertaken && c.overlapsExit(e.Interval):
				c.omissionCounts["order at an exit"]++
			default:
				c.violations.Add("reordering", "%+v follows the later %+v of its producer", *e.Append, *last.Append)
			}
			lastOfProducer[e.Producer] = e
		}
	}
}

func (c *checker) overlapsExit(interval Interval) bool {
	return slices.ContainsFunc(c.Exits, func(exit Interval) bool { return exit.Start < interval.End && interval.Start < exit.End })
}

func describeRead(read Read) string {
	return fmt.Sprintf("the read of %v [%d, %d) by %q during %v (read_committed=%t, backup time %v)",
		read.Partition, read.FromOffset, read.ToOffset, read.Reader+read.Group, read.Interval, read.IsReadCommitted, read.BackupTime)
}
