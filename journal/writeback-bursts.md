# Bursts of writeback, and what the one disk can carry

## Problem

On one machine, the append p99.9 [ranged from 19 to 4,620 ms without churn](tail-under-churn.md#sets-of-runs), and no run had recorded what the disk did. My guess was that all nodes checkpoint together,
because a node cycles through its WAL budget in about 30 s.

## Method

A throwaway build counted each node's bulk work by kind, and a tracer of block requests attributed the device's time. The device serves requests in order, so a request's service time runs from the previous completion.
All runs are `bench/run.sh --rate 20000 --rebuilds 3 --duration 30s` on a 32-core virtual machine without other work. *Host wait* is how long its cores waited for the host in a run of about 100 s.

| One second of all eight nodes | Append p99, ms | Commits/s; mean ms | Copies written; read, MB/s | Writeback; of that for checkpoints, MB/s | Freed, MB/s | Bulk MB at the device |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 10 | 8,600; 1 | | 99; 0 | | 0.1 |
| Steady, with 128 MiB postponed on a node | 230 | 4,300; 2 | | 96; 92 | | 0.1 |
| A copy on a fast disk | 18 | 4,500; 1 | 337; 290 | 105; 0 | 350 | 0.7 |
| On a slow disk, within its schedule | 52 | 700; 11 | 211; 188 | 13; 13 | 137 | 2.0 |
| On a slow disk, overdue | 204 | 200; 29 | 162; 173 | 48; 43 | 80 | 4.6 |
| The worst such second | 401 | 100; 59 | 126; 122 | 54; 37 | 27 | 11.2 |
| A stall of the host | 1,949 | Under 50 | 0; 0 | 12; 2 | 27 | 3.1 |

The WAL adds 100 MB/s to each row, and commits above 1 MiB are not counted. The guess was wrong: the steady seconds with a p99 over 100 ms had 30 to 120 syncs and unlinks, and the fast one 240. There are three other causes.

## 1. A second descriptor

The second row has a high tail with an empty window, so bytes reached the device around it. The range that a file had [postponed](disk-scheduling.md#writeback-of-segments) belonged to one descriptor, and a read or a sync that overlaps a write opens another.
Closing one could cancel the range, so the next sync wrote all of it at once. Freeing cached pages through the other did the same, because `POSIX_FADV_DONTNEED` starts writeback. A hot partition has tens of MB postponed, on five nodes. The burst then
counts as congestion, which postpones the next writes. All descriptors of a path now share the range.

The variants alternated in one binary. The third is described below.

| Variant | Steady p99.9, ms | Steady seconds with a p99 over 50 ms | Churn p99.9, ms | Slowest refill, MB/s | Host wait, s |
| --- | --- | --- | --- | --- | --- |
| A range per descriptor | 119, 93 | 6, 6 | 235, 278 | 161, 211 | 28, 56 |
| **A range per file** | 32, 66 | 0, 2 | 159, 234 | 185, 196 | 3, 29 |
| That, and more yielding | 81, 317 | 2, 12 | 201, 162 | 211, 192 | 6, 23 |

Both pairs gained in both phases. **But two runs each do not establish the size of that gain:** the host also waited less in them, and the last row has the fix and the worst steady tail. In that run the device held at most 5 MB and took up to 92 ms for a request,
so it was no burst. The steady peaks at the device were 53 and 65 MB before, and 42, 34, 32 and 5 with the fix. They include discards, and I did not find the source of the remaining ones.

## 2. A slow disk under an overdue refill

For 5 to 15 s at a time, the device needs about 1.5 ms per MB of large writes instead of 0.5. It is then busy all the time: about half with those writes, a sixth with the copy's reads, and a quarter with flushes and inodes. One run each, before the fix above:

| Variant | Steady; churn p99.9, ms | Slowest refill, MB/s | Host wait, s |
| --- | --- | --- | --- |
| Unchanged | 57; 2,716 and 363; 121 | 154 and 233 | 472 and 3 |
| No file is freed | 1,386; 6,861 | 108 | 188 |
| No spare rate for copies | 87; 371 | 211 | 4 |
| No spare rate, and an overdue refill opens no window | 35; 91 | 218 | 154 |
| That, and no file is freed | 295; 297 | 160 | 27 |

Neither deletions nor the spare rate make this tail. The open windows do: at about 200 MB/s of copies, the p99 of a second was 50 to 90 ms with 2 to 3 MB at the device, and 130 to 210 ms with 6 or 7. But without them one refill
missed the guaranteed 167 MB/s, so they stay.

*More yielding* kept the guarantee and took everything else off a congested disk. Checkpoints waited until the WAL reached its budget, deletions for 30 s instead of 10, a receiver opened its sources' windows only while it waited for them, and a
window shrank above 220 MB/s. Its churn p99.9 was 201 and 162 ms against 159 and 234, so it is not kept. In its worst second the disk took only 116 MB/s of copies, and the limit on postponed bytes forced 68 MB/s of writeback.

## 3. Stalls of the host

The delays of 2 to 9 s came in the two runs whose cores waited longest for the host. For 4 to 9 s the device completed under 50 small commits and mostly under 50 MB of bulk writes a second, with 2 to 5 MB of bulk work queued. No schedule inside the machine avoids that.

## What stands in the way of a ratio of 2

With the fix, the ratios were 5.0 and 3.5. In the worst second of each run, the disk accepted 205 and 55 MB/s of copies, with 7 MB queued in the first, while the guarantee asks for 167. A commit passes that queue three times,
for its data, its inode and the flush. So this disk cannot always give eight nodes both fast commits and the guaranteed refill, and the guarantee comes first. Even the best run without open windows had a ratio of 2.6.
