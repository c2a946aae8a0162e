# A node on several cores

## Problem

On 8 cores a saturated node used 1.3, and four processes on the same cores took four times its requests. One loop did the sockets,
TLS, decoding, consensus and a copy of every byte, and one goroutine wrote all segments. Moving the sockets off that loop had been
tried [in the other direction](kafka-on-the-loop.md): a wake-up per request costs more than the request, so small and idle nodes must keep one loop.

All figures are from `bench/node` on tmpfs, on AMD EPYC virtual machines with 32 cores. *Quiet* runs alternate two commits three times on an otherwise
idle machine. *Shared* ones ran at a load average of 30 to 90, so only their CPU times and profiles mean much.

## Options for the connections

| Option | Result |
| --- | --- |
| A fixed number of I/O loops, from the cores | Not built. Eight nodes that share 32 cores, and every lightly loaded large machine, would pay two wake-ups per request. |
| I/O loops whose epoll descriptors nest in the core loop's while the load is low | Not built. One more `epoll_wait` per event, and a timer descriptor per loop. |
| Strands: serial queues that a pool assigns to the core loop or to an I/O loop | Built. A strand on the core loop calls the core directly, as before. |

A move changes one pointer. A socket follows its strand when its reader next waits, so idle connections cost nothing. Until then the old loop
reports its events, for which the socket's state became atomic. The tests of `api/kafka` run twice: on one loop, and while strands move every 3 ms.

| Race | Fix |
| --- | --- |
| `IsSealed` of a confirmed read | `partition.Reader` has it as an atomic. |
| `isAbandoned`, which the core calls | The abandonment state has a mutex. |
| `Previous.Err` of a proposal | Only the core loop reads it before the outcome. |
| The set of connections | One per strand. |
| The check for a closed socket before an append | Found on the way. If a strand checked and then queued, the client's next connection could overtake. The strand now queues and then checks, once per connection and batch, and the core checks by itself if it is faster. |
| A long poll woke in the middle of an iteration | Found by a test. Responses had one partition of four. The wake-up now follows the iteration. |

## What each change gained

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| Strands and I/O loops | Quiet, 8 cores: thousand requests/s | 56, 52, 58 | 212, 230, 270 |
| | Thousand one-record batches/s | 214, 195, 229 | 447, 449, 459 |
| | MB/s in 64 KiB batches | 466, 1,126, 1,207 | 1,211, 1,324, 1,235 |
| | Three nodes with TLS: the same three | 86; 281; 862 (medians) | 176; 422; 995 |
| Segments reference commands, and have up to four writers | Shared, 64 KiB batches: ns/B on the core loop | 0.64 | 0.18 |
| The WAL checksums its copy instead of the source | Shared: ns/B of the checksum and the copy | 0.41 | 0.23 |
| Loads of the next 32 entries overlap; the WAL's list of parts is not copied | Shared, small batches: CPU time of the core loop over that of the connections | 0.80, 0.75 | 0.66, 0.68 |
| The admission pool follows the rate and the round trip, with all of the above | Shared, one leader at 30 ms through a proxy, once: MB/s | 90 | 347 |
| `ppoll` bypasses the scheduler, whose monitor thread it woke | Shared, 2 cores, light load with TLS and a reader: µs per request. The last release took 241, 242, 251 | 256, 272, 281 | 222, 234, 237 |
| The soft memory limit follows the machine | Shared, once: six nodes create 140,000 partitions of 3 replicas | Stalls of 24 to 37 s from 120,000 on | All are created; the worst append took 5.3 s |

The first core to read a record that another core has written pays for it, whatever it does with it: the WAL's checksum ran at 3.4 GB/s as the first reader, and at 9 as the second.

A reference retains the whole frame in which a follower received its command. A slow partition could so pin a second of the busy ones' traffic.
Writing such logs early would have added writes, so a sweep copies what a log still holds after 32 to 64 MiB (times the buffer scale) of other appends.

These gained nothing that could be measured:

- `GOGC=400`. The collector's share fell from 8% to 3%, and the connections' rose as much.
- Reading ahead on peer connections. It removes a limit of one frame per pass of the core loop, which a test shows, but the shared machine ran out of cores first.

Peer sockets stay on the core loop. Frames of 64 KiB or more already leave it, and smaller ones took 9% of a node's CPU time under one-record requests.

Not measured: more than 9,968 connections, because the test machines allow 20,000 descriptors; and a real round trip, because their kernel lacks the
queuing disciplines. A real link also carries at most the maximum of `net.ipv4.tcp_wmem`, by default 4 MiB, per round trip: 140 MB/s at 30 ms.
