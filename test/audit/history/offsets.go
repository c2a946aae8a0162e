package history

import "maps"

// checkOffsets requires that each offset is linearizable, and that the start offset deletes nothing early.
func (c *checker) checkOffsets() {
	known := map[Register]*timeline{}
	commits := map[Register]map[int64]OffsetWrite{}
	for partition, log := range maps.All(c.logs) {
		for _, e := range log {
			addPoint(known, Register{Partition: partition, Kind: EndOffset}, e.knownTime, e.offset+1)
		}
	}
	for _, read := range c.Reads {
		if read.IsReadCommitted && read.BackupTime == 0 && len(read.Records) > 0 {
			addPoint(known, Register{Partition: read.Partition, Kind: StableOffset}, read.End, read.Records[len(read.Records)-1].Offset+1)
		}
	}
	for _, read := range c.OffsetReads {
		addPoint(known, read.Register, read.End, read.Offset)
	}
	for _, write := range c.OffsetWrites {
		if write.Outcome == Succeeded {
			addPoint(known, write.Register, write.End, write.Offset)
		}
		if commits[write.Register] == nil {
			commits[write.Register] = map[int64]OffsetWrite{}
		}
		commits[write.Register][write.Offset] = write
	}
	for _, read := range c.OffsetReads {
		if minOffset := known[read.Register].getMaxBefore(read.Start); read.Offset < minOffset {
			c.violations.Add("stale-"+string(read.Kind)+"-offset", "%+v, but a client knew %d before", read, minOffset)
		}
		switch read.Kind {
		case StartOffset:
			if log := c.listEntries(read.Partition, 0, read.Offset); len(log) > 0 && !c.mayBeDeleted(log[len(log)-1], read.End) {
				c.violations.Add("early-deletion", "%+v deletes %+v", read, *log[len(log)-1].Append)
			}
		case CommittedOffset:
			if write, exists := commits[read.Register][read.Offset]; read.Offset != -1 && (!exists || write.Outcome == Refused || write.Start > read.End) {
				c.violations.Add("unknown-offset", "%+v returns the commit %+v", read, write)
			}
		case StableOffset:
			c.checkStableOffset(read)
		case EndOffset:
			if log := c.listEntries(read.Partition, 0, read.Offset); len(log) > 0 && log[len(log)-1].Start > read.End {
				c.violations.Add("future-end-offset", "%+v covers the later %+v", read, *log[len(log)-1].Append)
			}
		}
	}
}
