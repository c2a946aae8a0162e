# Bursts of writeback, and what the one disk can carry

## Problem

On one machine, the append p99.9 [ranged from 19 to 4,620 ms without churn](tail-under-churn.md#three-sets-of-runs), and no run had recorded what the disk did.

## A second descriptor

The range that a file had [postponed](disk-scheduling.md#writeback-of-segments) belonged to one descriptor, and a read or a sync that overlaps a write opens another. Closing either could cancel the
range, so the next sync wrote all of it at once. Freeing cached pages through the other did the same, because `POSIX_FADV_DONTNEED` starts writeback. All descriptors of a path now share the range.
