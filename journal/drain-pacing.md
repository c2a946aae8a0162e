# Pacing the drains of a tenth of the nodes

## Problem

When 12 of 120 two-core machines left at once, the append p99.9 was 86 ms against 44 in the minute before. That was the worst ratio of any phase.

## Changes

| Rule | Value |
| --- | --- |
| Many drains share a rate | A twentieth of the nodes drain at 250 MB/s each. More share their total, down to 150 MB/s each |
| The last receiver does not inherit the whole rate | It reserves at most half of its drain's rate |
| A copy from or to a node that [stalls](stalled-leaders.md) gets no spare rate | |
| A required copy reserves three times the append rate of its partition | Up to 250 MB/s |
