package history

import (
	"slices"
	"time"
)

// stableLookbackCount is how many records below a last stable offset are searched for an open transaction.
const stableLookbackCount = 500

// checkTransactions requires that read_committed readers get only the records of requested commits.
// One such record marks its transaction as committed, so checkReads finds torn transactions.
func (c *checker) checkTransactions() {
	for _, transaction := range c.Transactions {
		c.transactions[transaction.ID] = transaction
		c.isCommitted[transaction.ID] = transaction.Outcome == Succeeded
		if transaction.IsFenced && transaction.Outcome == Succeeded {
			c.violations.Add("fenced-commit", "%+v", transaction)
		}
	}
	for _, read := range c.Reads {
		for _, record := range read.Records {
			e := c.entries[record.ID]
			if !read.IsReadCommitted || e == nil || e.TransactionID == 0 {
				continue
			}
			if !c.mayBeCommitted(e, read.End) {
				c.violations.Add("aborted-read", "%s got offset %d: %+v of %+v", describeRead(read), record.Offset, *e.Append, c.transactions[e.TransactionID])
			} else if read.BackupTime == 0 {
				c.isCommitted[e.TransactionID] = true
			}
		}
	}
}

// mayBeCommitted reports whether e is outside a transaction, or in one that may have committed before now.
func (c *checker) mayBeCommitted(e *entry, now time.Duration) bool {
	transaction, exists := c.transactions[e.TransactionID]
	return e.TransactionID == 0 || exists && transaction.Outcome != Refused && !transaction.IsFenced && transaction.Start < now
}

// checkStableOffset requires that read stops at no committed transaction, and passes no open one.
func (c *checker) checkStableOffset(read OffsetRead) {
	for _, e := range c.listEntries(read.Partition, read.Offset, read.Offset+1) {
		if c.isDurableBefore(e, read.Start) && !c.mayBeTruncated(e, read.End) && !c.mayFollowTruncation(e, read.End) {
			c.violations.Add("stuck-stable-offset", "%+v stops at the committed %+v", read, *e.Append)
		}
	}
	for _, e := range c.listEntries(read.Partition, read.Offset-stableLookbackCount, read.Offset) {
		if c.isCommitted[e.TransactionID] && c.transactions[e.TransactionID].Start > read.End && !c.mayBeTruncated(e, read.End) {
			c.violations.Add("early-stable-offset", "%+v passes %+v of the open %+v", read, *e.Append, c.transactions[e.TransactionID])
			return
		}
	}
}

// mayFollowTruncation reports whether e may be the first retained record. An open transaction that
// began before the start offset holds the last stable offset there.
func (c *checker) mayFollowTruncation(e *entry, now time.Duration) bool {
	earlier := c.listEntries(e.Partition, 0, e.offset)
	return len(earlier) > 0 && c.mayBeTruncated(earlier[len(earlier)-1], now)
}

// checkPipeline requires one committed output for each committed input.
func (c *checker) checkPipeline() {
	outputs := map[int64][]Append{}
	for _, output := range c.Appends {
		if output.InputID != 0 && c.isCommitted[output.TransactionID] {
			if outputs[output.InputID] = append(outputs[output.InputID], output); len(outputs[output.InputID]) > 1 {
				c.violations.Add("pipeline-duplicate", "%+v", outputs[output.InputID])
			}
		}
	}
	for partition, log := range c.logs {
		isLost := func(e *entry) bool {
			return (e.TransactionID == 0 || c.isCommitted[e.TransactionID]) && outputs[e.ID] == nil
		}
		if partition.Topic != c.PipelineInput {
			continue
		}
		if index := slices.IndexFunc(log, isLost); index >= 0 {
			c.violations.Add("pipeline-loss", "%+v has no committed output", *log[index].Append)
		}
	}
}
