package history

import (
	"maps"
	"math"
	"time"
)

// readerKey identifies what a reader or a group has received from one partition.
type readerKey struct {
	name      string
	partition Partition
}

// checkReads requires that a read returns increasing offsets, and omits a record only for a documented reason.
func (c *checker) checkReads() {
	tables := map[readerKey]map[string]bool{} // the keys that have a value in each reader's table
	for _, read := range c.Reads {
		if read.Group != "" {
			continue
		}
		key := readerKey{read.Reader, read.Partition}
		if read.Reader == "" || tables[key] == nil {
			tables[key] = map[string]bool{}
		}
		returnedIDs, nextOffset := map[int64]int64{}, read.FromOffset
		for _, record := range read.Records {
			if record.Offset < nextOffset {
				c.violations.Add("repeated-offset", "%s got offset %d at the position %d", describeRead(read), record.Offset, nextOffset)
			}
			returnedIDs[record.Offset], nextOffset = record.ID, record.Offset+1
		}
		for _, e := range c.listEntries(read.Partition, read.FromOffset, read.ToOffset) {
			if returnedIDs[e.offset] == e.ID {
				tables[key][e.Key] = !e.IsTombstone
			} else {
				c.checkOmission(read, e, tables[key][e.Key])
			}
		}
	}
}

// checkOmission is called for a record in the range of read that it did not return.
// hasEarlierValue tells whether the reader's table has a value for the key of e.
func (c *checker) checkOmission(read Read, e *entry, hasEarlierValue bool) {
	isSkipped := read.IsReadCommitted && e.TransactionID != 0 && !c.isCommitted[e.TransactionID]
	isAfterBackup := read.BackupTime != 0 && !c.isDurableBefore(e, read.BackupTime)
	isFasterThanTombstones := !c.hasPolicy(e, read.End, func(p policyPeriod) bool {
		return p.TombstoneTime > 0 && read.End-read.Start+clockTolerance > p.TombstoneTime
	})
	switch {
	case isAfterBackup:
	case isSkipped:
		c.omissionCounts["aborted"]++
	case c.mayBeTruncated(e, read.End):
		c.omissionCounts["truncated"]++
	case c.mayBeSuperseded(e, read.End):
		c.omissionCounts["superseded"]++
	case !c.mayBeExpiredTombstone(e, read.End):
		c.violations.Add("missing-record", "%s lacks offset %d: %+v", describeRead(read), e.offset, *e.Append)
	case hasEarlierValue && isFasterThanTombstones && read.IsReadCommitted:
		c.violations.Add("resurrected-key", "%s has an earlier value, but not the tombstone at offset %d: %+v", describeRead(read), e.offset, *e.Append)
	default:
		c.omissionCounts["expired tombstone"]++
	}
}

func (c *checker) isDurableBefore(e *entry, limit time.Duration) bool {
	transaction := c.transactions[e.TransactionID]
	return e.Outcome == Succeeded && e.End < limit && (e.TransactionID == 0 || transaction.Outcome == Succeeded && transaction.End < limit)
}

// checkGroupReads requires that the members of a group skip no record below their highest position.
func (c *checker) checkGroupReads() {
	merged, isReturned := map[readerKey]Read{}, map[readerKey]map[int64]bool{}
	for _, read := range c.Reads {
		if read.Group == "" {
			continue
		}
		key := readerKey{read.Group, read.Partition}
		if isReturned[key] == nil {
			isReturned[key] = map[int64]bool{}
		}
		for _, record := range read.Records {
			isReturned[key][record.Offset] = true
		}
		read.FromOffset, read.ToOffset, read.End = 0, max(read.ToOffset, merged[key].ToOffset), max(read.End, merged[key].End)
		merged[key] = read
	}
	for key, read := range maps.All(merged) {
		for _, e := range c.listEntries(read.Partition, 0, read.ToOffset) {
			if !isReturned[key][e.offset] {
				c.checkOmission(read, e, false)
			}
		}
	}
}

// checkTimeLookups requires the first retained record at or after the timestamp.
func (c *checker) checkTimeLookups() {
	for _, lookup := range c.TimeLookups {
		toOffset := int64(math.MaxInt64)
		if lookup.Offset >= 0 {
			toOffset = lookup.Offset + 1
		}
		for _, e := range c.listEntries(lookup.Partition, 0, toOffset) {
			isEarlierMatch := e.offset != lookup.Offset && e.Timestamp >= lookup.Timestamp &&
				(lookup.Offset >= 0 || e.knownTime < lookup.Start) && !c.mayBeDeleted(e, lookup.End)
			if isEarlierMatch || e.offset == lookup.Offset && e.Timestamp < lookup.Timestamp {
				c.violations.Add("wrong-time-lookup", "%+v, but offset %d has %+v", lookup, e.offset, *e.Append)
				break
			}
		}
	}
}
