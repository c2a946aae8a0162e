# Kafka connections on the event loop

## Problem

A connection had two goroutines. A Produce request woke the reader, the loop and the writer. A tailing Fetch visited the loop to confirm,
to watch and to stop watching, and started a runtime timer. A wake-up [costs more than such a request](run-to-completion.md).

## Choice

The reader and the writer are now coroutines of the loop, and call the core directly. The pipeline, the unanswered proposals, the handover
flags and the recent leader changes lost their mutexes, atomics and channels. Memory budgets and stall timers keep theirs, because
offloaded work uses them.

| Work | Leaves the loop |
| --- | --- |
| TLS handshake, SASL, Metadata, group and admin APIs | Always |
| Receiving, decoding and validating a request | From 64 KiB, in one step |
| Decompression | Beyond 64 KiB of output per request |
| Reading records | If they need a file, or a buffer above 256 KiB |
| Encoding and writing a Fetch response | From 64 KiB |
| Waiting for memory or for the controller | Always |

A compressed batch does not reliably declare its size, so the loop decompresses into a bounded buffer and offloads if that overflows.
A reader yields after 256 KiB of requests, and the timeout monitor after 256 connections.

On 12 eight-core machines at 60,000 appends/s, a node went from 1.34, 1.31 and 1.46 cores (38229c8) to 1.01, 0.99 and 1.05 (2050e03) in
alternating runs. The other commits between these two concern copies, placement and benchmarks.

## What it costs

One loop limits the highest rate of small requests when cores are plentiful. Six nodes and a temporary closed-loop client shared a machine with
32 cores, in plaintext, with 5 replicas. The client sent prebuilt batches for 2.5 s per row, and checked Produce error codes but not contents.
"64 x 5" is 64 connections with 5 requests in flight each. Ranges cover three alternating runs, and cores are the median for all nodes.
"After" is 80edf0e, or 20e0a90 for the codecs and in the last five rows, so it includes the changes to replication and storage.

| Workload | 07e2f8c | Cores | After | Cores |
| --- | --- | --- | --- | --- |
| 32 x 1, 1 KiB, requests/s | 14,600-15,100 | 9.6 | 14,300-15,400 | 4.8 |
| One partition, 64 x 5, 1 KiB | 72,400-80,600 | 7.3 | **46,900-53,500** | 2.9 |
| 4,000 x 1, 1 KiB | 148,000-158,500 | 15.0 | **106,700-108,600** | 8.2 |
| 64 x 2, 16 KB in gzip | 32,500-36,200 | 10.8 | **23,600-27,900** | 4.9 |
| 64 x 2, 56 KB in zstd | 20,900-25,200 | 11.1 | **15,700-17,300** | 5.7 |
| 100 tailing readers of 400 partitions, fetches/s | 43,600-47,100 | 11.5 | 45,500-50,000 | 5.7 |
| 100 tailing readers of one partition | 20,100-22,300 | 5.0 | 18,000-20,900 | 1.5 |
| 1 x 1, 1 KiB, requests/s | 960-1,040 | 2.6 | 1,170-1,220 | 1.6 |
| 16-byte records, 1,000 per batch, MB/s | 177-245 | 7.2 | 182-209 | 5.6 |
| 1 MB records, 12 x 1, MB/s | 132-218 | 5.1 | 196-252 | 4.7 |
| Cold backlog, one consumer, MB/s | 1,570-1,960 | | 1,660-1,750 | |

Beside the 100 readers, the p99 of appends rose from 27-29 to 38-41 ms with 400 partitions, and from 5-6 to 7-9 ms with one.
In a profile of the one partition's leader, socket calls took 36% of the CPU time, allocation 11% and decoding 5%. I accepted the loss: that node
still takes 100 times the 500 appends/s for which it is built. A second loop for client sockets was not tried.

## Further changes

| Change | Result | Kept |
| --- | --- | --- |
| Reuse the per-partition state of a Fetch | 100 readers of 400 partitions: from 23,000, 34,800 and 32,700 to 24,500, 43,000 and 41,800 fetches/s | Yes |
| After a short read, wait for the next event | One `read` per message instead of two. Not timed by itself. | Yes |
| Offload every write while 32 or more tasks are queued (26403ad) | 4,000 x 1: from 75,000, 96,000 and 93,000 to 111,000, 115,000 and 87,000/s. One partition: from 43,000, 50,000 and 47,000 to 41,000, 39,000 and 37,000/s. Up to half more CPU time. | No |
| Offload gzip and zstd from 8 KiB instead of 64 KiB | I blamed decompression on the loop for the loss with these codecs, as commit ff23e0d says. That was wrong: the ratio to 07e2f8c went from 0.76 to 0.67 for gzip and stayed at 0.76 for zstd, in separate series, with a third more CPU time. | No |
| Fetch sessions | At 60,000 appends/s, the lookup of partitions takes 0.7% of a node's CPU time, and encoding Fetch responses 0.5%. With 100 readers, decoding, listing and lookup took 13%. | Not built |

## Why readers lag

A temporary trace on the 12 machines logged the parts of each slow Fetch, and the time between a response and the next request.
It kept the last 600 lines of each node.

**At 300,000 appends/s** I suspected the confirmation or backlog pacing. The trace covers only the readers that caught up after the load, 3 s behind on the
hottest partition. A Fetch of 1 MiB took 2 to 4 ms in the server, with no pause. The next request came 24 to 31 ms later.

That is the network of these machines, a tunnel in user space. All readers of a partition run on one client machine. With four plain TCP connections
between two idle machines, a request for 1 MiB took a median of 12, 13 and 28 ms on three pairs, the last with that client machine. franz-go asks for 1 MiB
per partition, and this one receives that much every 25 ms. Reno in place of BBR left the lag at 3.6 s, against 4.1 and 4.5 s, at 250,000/s.
The server cannot exceed the client's limit, so nothing was changed.

**Under churn** no logged confirmation took more than 43 ms, no read more than 5 ms, and no pause more than 1 ms. But franz-go reconnected to all nodes
at leader changes, up to 107 times in 2 s. [Failover](failover.md) has the remedy.
