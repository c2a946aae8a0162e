# Pacing background work by the tail

Commit d0dfd1e has this, with its model. It is reverted, because real processes showed no gain.

## Problem

[Compaction](compaction.md) raised the p99.9 of appends by a factor of 1.7 to 1.9, against an aim of 1.25, and their median by 19 to 31%. A transfer yielded only when the mean rose by a third.

Copies, repairs, backlog reads, uploads and compaction already share one `pacing.Meter` and one [disk window](disk-scheduling.md). So the signal and the response to it changed, and no scheduler was added.

## Options

`BenchmarkTailModel` has 700 appends/s with a log-normal service time, and a transfer of 16 to 160 MB/s. At the highest rate it delays 15% of the appends by up to 5 ms. A harmless one delays none.
Each row adds to the last, except for the two that were dropped.

| Variant | Harmful: MB/s; p99.9 over that without | Harmless, MB/s at a noise of 0.3; 0.8; 1.2 |
| --- | --- | --- |
| The mean | 159; 2.07 | 159; 159; 158 |
| The maxima of four windows of 100 ms exceed their baseline by 20% | 63; 1.49 | 158; 113; 81 |
| By 10%; dropped | 54; 1.38 | 135; 71; 50 |
| The rate always rises by 10% instead of 40%; dropped | 45; 1.12 | 152; 33; 21 |
| The excess must also exceed the usual deviation of a maximum | 63; 1.49 | 158; 149; 137 |
| The rate rises by 10% for 1 s after a decrease | 55; 1.44 | 153; 147; 103 |
| For 2 s | 49; 1.27 | 154; 121; 63 |
| For 4 s, as committed | 48; 1.15 | 153; 129; 46 |

A window's maximum needs no histogram, and is a higher quantile on a node with more appends. With equal steps up and down, the rate settles where appends are slow for half of the time,
and its peaks set the p99.9. Copies keep those steps, because a drain has a deadline.

The cost is the rate of a transfer that does delay the tail, and of any on a machine whose p99.9 is 40 times its median. Reserved rates are unchanged.

## Real processes

`bench/compaction --keys 1000000 --baseline 4s`, with only this change between the two builds, at a load average of 60 to 150:

| | Cleaning, MB/s | p99.9 before the pass; during it, ms |
| --- | --- | --- |
| The mean | 39, 46, 32 | 21; 40 and 37; 14 and 31; 62 |
| Also the tail | 49, 57, 50 | 16; 18 and 13; 23 and 9; 14 |

So noise does not starve a pass. These tails belong to the other work on the machine, and **show neither a gain nor that the aim of 1.25 is met.** Uploads were not measured. One further run never ended, because the benchmark
polled a node that had handed the partition over. It now looks the leader up for each poll.

A second series ran on a machine without other work, but on a noisy host, with `--keys 2000000 --baseline 6s`. The ratio is the p99.9 during the pass over the mean of those before and after it.

| | Cleaning, MB/s | p99.9 before / during / after, ms | Ratio |
| --- | --- | --- | --- |
| 668858c, the mean | 49, 65, 47 | 16 / 19 / 13; 9.7 / 7.3 / 2.9; 13 / 24 / 13 | 1.28, 1.15, 1.80 |
| 3518593, also the tail | 57, 57, 55 | 4.3 / 13 / 5.2; 11 / 13 / 7.6; 14 / 17 / 9.9 | 2.7, 1.34, 1.37 |

## Choice

Neither the tail nor the cleaning rate fell. Probably the tail of these machines varies so much by itself that its usual deviation hides the pass. Without that tolerance the model loses half of a harmless transfer's rate.
The change was also the one candidate for a [higher steady tail](tail-under-churn.md#after-the-changes-to-refills-pacing-and-handovers) of the local benchmark. So transfers follow the mean again, and the aim of 1.25 stays missed after
smaller chunks and this signal. A machine with a steady tail of 3 ms, as in the first measurement, could still show a gain.

## What this cannot do for rebuilds on one disk

A refill there runs at its reserved rate already, which no signal lowers. In the disk's [slow episodes](disk-scheduling.md#what-stands-in-the-way-of-a-ratio-of-2) of 7 to 17 s, it could yield only its lead, which grows by 60 MB a second: after 5 s,
that is a pause of 1.6 s. One bad second sets the p99.9 of such a run. So a rate that falls below the reservation was not built, and the ratio of 2 stays missed after the window and the paced writeback.
