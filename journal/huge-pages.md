# Huge pages for the heap of a busy node

## Problem

On virtual machines a dependent load from a heap of 64 MB took 321 ns with pages of 4 KiB, and 184 with huge ones. Debian and most cloud images give
those only to a process that asks, and the Go runtime does not. On 12 machines with 5,000 replicas each, prefetching alone was 15% of the core loop.

## Decision

While its connections have left the core loop, a node collapses the resident parts of its heap with `MADV_COLLAPSE`: after 2 s, and then at doubling intervals of up to a minute.
A light node never does, because a collapse stalls the users of its page. It needs Linux 6.1, and respects the mode `never`.

| Option | Result on a machine with a load average of 50 to 80 |
| --- | --- |
| `MADV_COLLAPSE` | Built. The users of a page stall for 1.9 to 2.0 ms at the median, and at most 5.8. A page takes 2 to 8 ms of CPU time, once. |
| Touching a huge page and freeing it first, so that the host has backed it | No gain: 1.9 to 2.3 ms. |
| `MADV_HUGEPAGE` | Not built. The kernel then converts 16 MiB in 10 s, and the first use of a new page would stall the loop itself. |

Two nodes of one cluster, with and without, under `bench/node --workloads dense`, in µs of CPU time per record. The machine's noise was about a fifth:

| Run | Core loop | Connections | Collapsing |
| --- | --- | --- | --- |
| 1 | 24.4 against 32.1 | 43.5 against 60.6 | 9.5 |
| 2 | 26.3 against 29.3 | 44.7 against 55.8 | 9.5 |

Both measured the first passes. [An earlier experiment](many-partitions.md#what-failed-or-was-not-built) had gained 21 to 29% of the loop.

## The stalls, measured

Three nodes with 10,000 partitions took 17,000 records/s on shared cores, while their heaps grew to 1 GB. In 18 s, page faults of their loops, lanes and connections waited 1,700 times for a lock of the address space, 1.2 ms at the median and 16 at most.
A core loop and its lanes so lost up to 1.8% of the time. Collapsing took 6% of the CPU time of the first 70 s, and a tenth of its peak by their end. Seven tenths of it is the zeroing of pages that the host has yet to back.
