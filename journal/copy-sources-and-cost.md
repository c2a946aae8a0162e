# The sources of a copy, and its CPU time

## Sources

On 120 machines, the slowest appends under churn belonged to a hot partition whose leader had 4 to 8% idle time and sent 2.4 GB of copies.
Copies already avoided the leader of their own group, but that node was a follower of the groups that it sent.

| Signal | Verdict |
| --- | --- |
| The source's flag that appends are delayed | It compares a node with its own past, so a node that is always slow never sets it. |
| The controller's statistics | They are seconds old, and no receiver has them. |
| **The byte rate of the appends that a node leads, times their service time** | One number covers a hot partition and a slow machine. It travels with each manifest, and is refreshed once a second. |

A source above twice the median of a chunk's sources gets no requests. Equal sources are therefore all used, however busy, and the
choice cannot oscillate between them unless a copy doubles the service time.

The first version kept a loaded source as an overflow, behind a handicap of 8 MiB. A test with a distant second source failed the promised
rate by far: the window follows the nearest source's round trip, and never reached the handicap. A receiver now uses all sources for 30 s once it has
been below its reserved rate for 600 ms. This is tested in simulation only, and was not timed on real machines.

## CPU time

One node copied 1.04 GB in 16 partitions to another over loopback, with TLS and two cores each. The reference is a program that only
reads and writes 1 MiB at a time with direct I/O and `crypto/tls`. The machine was busy, and repeated runs differ by up to 70%.

| CPU seconds per GB, in the same minutes | Sender | Receiver |
| --- | --- | --- |
| Reference | 1.07, 1.16 | 1.14, 1.16 |
| Before | 2.08 | 1.78 |
| With the [window](disk-scheduling.md) | 2.19 | 1.86 |

| Share of a profile, % | Sender | Receiver |
| --- | --- | --- |
| AES-GCM | 14 | 16 |
| Socket calls | 22 | 10 |
| Direct I/O | 11 | 15 |
| Copies in user space | 11 | 8 |
| Checksums of the stored batches | 9 | |
| **Checksum of the frame** | 6 | 7 |
| The runtime's monitor thread, which each blocking call wakes | not recorded | 14 |

Peers now negotiate frames without that checksum under TLS, also for replication. In one later pair of runs on a busier machine, that took
the sender from 3.24 to 3.04 s/GB and the receiver from 2.51 to 2.30. That leaves about 1.8 and 1.5 times the reference, where the aim was 1.25.

What stands in the way:

- The sender verifies every batch, so that damage does not spread. That alone is 18% of the reference.
- `crypto/tls` copies each record once, and the buffer that saves its system calls copies it again. A third copy cuts the requested range out of whole blocks.
- A chunk passes four goroutines and two visits to each loop, and a wake-up costs 25 to 40 µs on these virtual machines. Reading and sending in one
  blocking goroutine per stream would remove most of them, but would take streams out of the simulator.

A later profile, of 1.05 GB on a saturated machine, had 3.3 and 2.6 CPU seconds per GB and no single large part. The monitor thread had 10% of the sender and 15% of the receiver, all copies in user space
12% of each, and verification 15% of the sender. Asynchronous bulk I/O and one copy less would thus save a fifth, and still miss the aim. Neither was built.

### Without the two largest parts

Two throwaway builds bound what removing them could gain. One node copied 1 GB to another as above, in three alternating rounds at a load average of 80. Root raised the timer slack of the monitor thread to 5 ms, which nearly stops it.

| CPU seconds per GB | Sender | Receiver |
| --- | --- | --- |
| Reference, after each of the nine runs | 1.20 to 1.61, median 1.42 | 1.31 to 1.68, median 1.51 |
| Unchanged | 2.48, 2.66, 3.09 | 2.08, 2.17, 2.20 |
| Without the monitor thread | 2.43, 2.45, 2.44 | 1.78, 1.72, 1.70 |
| Also without the verification of batches | 2.25, 2.16, 2.55 | 1.69, 1.68, 2.06 |

The medians are 1.9 and 1.4 times the reference. The receiver would meet the aim without the monitor thread, at 1.15. But that thread also takes processors back from blocked system calls, so the loop of a two-core node would wait
for that slack. The sender stays at 1.6 times without both.

## On 120 machines

At f087dade, 3 of 19 refills missed 167 MB/s, and their receivers waited for cores. The question was whether a cheaper copy would fix that. Figures are cores of two, over 15 s of a refill.

| Receiver | MB/s | Withheld by the host | Idle | The node | The rest, mostly the network's tunnel |
| --- | --- | --- | --- | --- | --- |
| A fast one | 270 | 0.29 | 0.19 | 0.46 | 1.02 |
| The refill of 153 MB/s | 164 | 0.80 | 0.16 | 0.37 | 0.67 |
| The refill of 71 MB/s | 84 | 0.86 | 0.13 | 0.35 | 0.67 |

| CPU seconds per GB, from profiles | Receiver, 3.9 GB | Senders, 6.4 GB |
| --- | --- | --- |
| AES-GCM | 0.36 | 0.45 |
| Socket calls | 0.17 | 0.41 |
| Direct I/O | 0.23 | 0.27 |
| Copies in user space | 0.21 | 0.30 |
| Verification | | 0.21 |
| All of the copy | About 1.15 | 1.9 |

So the copy's own code is a fifth of a receiver's busy time, and the tunnel two thirds. The slow receivers' hosts withheld as much without a copy.

The one sizeable saving is huge pages for the buffers of direct I/O. In a program that only writes and reads 1 MiB at a time, they took a write from 0.16-0.23 s/GB to 0.06-0.08, and a read from 0.17-0.22 to 0.04-0.06, in three runs.
That is 2.5% of such a receiver, where those two need 9% and 135%. The buffers are in Go's heap, where a [collapse stalls the process](huge-pages.md). It was not built.
