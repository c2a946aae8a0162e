# Bounding the Kafka server's memory

## Problem

A node must stay under 1 GB while clients overload it, stop reading, or declare 100 MiB requests. Such clients must not stop the others.

## Decoding

kmsg checks an array length against the remaining input, but its structs are much larger than their encoding. For a Produce request of 200,000 empty topics, it allocates 21 times the request size, and 80 times with one tagged field per topic. A well-formed 100 MiB request would allocate 2 to 8 GB.

| Option | Assessment |
| --- | --- |
| Reserve 80 times the request size | A 1 MiB batch would take a whole budget. |
| A low size limit per API | Does not work for Produce. |
| Our own decoders | Replaces the library for ten APIs. |
| **Count elements first** | Five to thirty lines per API, and no allocation per element. |

The count is limited to 65,536, and each element reserves 512 bytes. A test compares every layout with kmsg's encoding in every advertised version.

## Budgets

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| One FIFO semaphore on the declared size | One waiting 100 MiB request blocks every append behind it. |
| Reserve as bytes arrive | Partial requests can hold everything and deadlock. An overdraft for one request resolves that, but small requests still queue behind stalled ones. |
| Fixed share per connection | Too small for a 16 MiB batch, or too large for 10,000 connections. |
| **Three size classes, and a shorter stall timeout under contention** | No request waits for a budget of which it holds a part. |

Long polls have their own pool and never wait for it, because the client chooses how long they hold memory. A fetch buffer starts at 64 KiB and grows only into free memory, unless its first batch does not fit.

Stalls are detected by one goroutine every 250 ms, not by socket deadlines. The limit can then drop from 30 s to 1 s during a write, and a paused process does not disconnect its clients when it resumes. One scan of 5,000 connections took 3 ms.

## Measurements

One run each, on two cores of a busy machine, with default limits and the clients in the same process.

200 clients each sent 8 fetches for 900 KiB batches and never read. 100 more each declared 100 MiB, sent up to 5 MiB and stopped. Over the next 8 s:

| Measure | Result |
| --- | --- |
| Peak resident memory | 391 MiB |
| Produce and Fetch of 1 KiB by another client | p50 1.0 ms, worst 12.5 ms |
| Fetch of 900 KiB batches by another client | worst 6.2 s |

The last row is the remaining weakness: a client in the same class as the stalled ones queues behind them. They were disconnected at about 20 per second. Serving connections that have completed a transfer first would reduce that.

A connection in a long poll takes 13.5 KB of heap, including the client's socket, and 8 KB of stack.

## Details: size classes

Request and response memory is split equally between three size classes: up to 64 KiB, up to 4 MiB, and larger. Messages wait only for their own class. A message that exceeds the share of its class runs alone in it.
On a secured cluster, one user holds at most three quarters of a class, and of the memory for long polls. A connection that waits for memory is closed unless 32 KiB of its request arrive within 1 s.
