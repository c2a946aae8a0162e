# Sockets on the event loop

## Problem

A node used 1.5 cores for 500 appends/s and 1.8 for 5,000. Each connection had a reading and a writing goroutine, so an append crossed
eight goroutines and a tailing Fetch eleven. On the test machines, waking a thread costs more CPU time than the work that it then does.

## Structure

Only the last option was built.

| Option | Against it |
| --- | --- |
| Whichever goroutine posts a task runs the loop | The runtime's poller still starts a thread for each ready socket. |
| State machines on our own epoll | The Kafka server's waits (memory, logins, long polls, handover) would all become callbacks, and large messages would need a second, blocking implementation. |
| Coroutines (`iter.Pull`) on our own epoll | A coroutine that blocks by mistake stops the node. |

A coroutine keeps the sequential code. `Offload` runs the same code on another goroutine, where the same `Socket.Read` blocks in the
runtime's poller instead of suspending. So there is one implementation, and a size decides where it runs. The 64 KiB are an estimate, not tuned.
Batches grow with load, so a busy node moves its encryption off the loop by itself. The loop was not sharded.

The loop waits for its epoll descriptor in the runtime's poller, so it holds no processor while idle. Its timers are a tree and one
`timerfd`, because starting a timer of the runtime can wake another thread.

## Gains

Cores per node at 60,000 appends/s on twelve 8-core machines, in three alternating runs ([all steps](cluster-timings.md)):

| Step | Before | After |
| --- | --- | --- |
| Peers on the loop, without the pause that followed `/proc/stat` | 1.73-1.86 | 1.58-1.63 |
| Kafka connections on the loop | 1.31-1.46 | 0.99-1.05 |

## What went wrong

- **A loop that never waits starved every other goroutine on one core.** Raw system calls leave the runtime's monitor thread asleep, which is
  their purpose, but that thread also preempts and polls. A test's reader waited for its whole 15 s. A busy loop now makes one ordinary system
  call and yields every 2 ms.
- **`crypto/tls` writes from `Read`,** to answer alerts and key updates, under the mutex that `Write` holds. A writer that was suspended inside
  `Write` would block the reader, and with it the loop. The socket beneath TLS therefore only buffers, and the wait comes after `Write` returns.
- **`iter.Pull` repeats a panic on the caller's stack,** which loses the coroutine's. The coroutine adds its own to the message.

## Tried and rejected

One run of 7 s each at 60,000 appends/s, with 2 to 6% steal time. The first row ran before and after the others.

| Variant | Cores per node | p50; p99, ms |
| --- | --- | --- |
| As built | 0.91, 0.89 | 10.2, 10.4; 31, 28 |
| A busy loop wakes at most every 0.5 ms | 0.85 | 12.9; 32 |
| The same, every 1 ms | 0.73 | 17.8; 189 |
| Profile-guided optimization | 0.88 | 10.9; 85 |
| `GOGC=400` | 0.91 | 12.4; 42 |
| `GOMAXPROCS=2` | 0.87 | 12.9; 37 |

Only the 1 ms tick reaches the CPU target, and an append meets it several times. What remains of the profile is flat: system calls are
about a quarter, and no function of ours has more than 3%.
