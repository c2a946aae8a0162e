# TLS without more system calls

## Problem

Small machines run out of system calls before bytes. A batch of peer frames or Kafka responses is one `writev` in
plaintext. `crypto/tls` has no vectored write: it would make a record and a `write` of every part, 12-byte headers
included, and one more per 16 KiB. It reads into a buffer of about two records.

## Options

| Option | Result |
| --- | --- |
| `net.Buffers.WriteTo` on a `tls.Conn` | Not built: two or more system calls per frame. |
| Pack the parts into full records | "Records" below. |
| Also `bufio` beneath TLS | Not built: 256 KiB each way is 5 GB for 10,000 connections. |
| Also shared buffers beneath TLS, held only while data is in transit | "Buffers" below. Chosen. |

A blocking `Read` needs its buffer while it waits. `syscall.RawConn.Read` avoids that: its callback takes a buffer, and
returns it on `EAGAIN`. At most 128 buffers (33 MiB) are in use, because a stalled client holds one. Without a buffer, a
connection behaves like "Records", which is how that column was measured: with `maxBufferCount = 0`.

## Measurements

`BenchmarkFrames`, `BenchmarkProduce` and `BenchmarkFetch` with fixed iteration counts and `GOMAXPROCS=2`, three alternating
runs. The machine had 8 cores and a load average of 60 to 90, so wall times were useless. The table has the process's CPU time,
which is still noisy, and its counts from `/proc/self/io`. Both are per operation, for both ends, and include the setup.

| Operation | Plaintext: CPU µs | reads + writes | Records: CPU µs | reads + writes | Buffers: CPU µs | reads + writes |
| --- | --- | --- | --- | --- | --- | --- |
| Frame of 1 KiB, round trip | 30-34 | 4 + 2 | 32-35 | 4 + 2 | 35-39 | 4 + 2 |
| Frame of 1 KiB, 256 in flight | 2.7-3.2 | 0.049 + 0.011 | 3.6-4.1 | 0.063 + 0.078 | 3.1-3.5 | 0.021 + 0.013 |
| Frame of 64 KiB | 141-154 | 2.4 + 0.39 | 207-234 | 2.4 + 4.4 | 170-211 | 0.41 + 0.37 |
| Frame of 1 MiB | 1,854-2,437 | 3.4 + 1.5 | 3,181-3,887 | 34 + 66 | 2,646-3,256 | 5.3 + 5.4 |
| Produce 1 KiB, round trip | 39-42 | 3.7 + 2 | 44-48 | 3.7 + 2 | 46-50 | 3.8 + 2 |
| Produce 512 KiB | 643-978 | 5.0 + 0.69 | 1,195-1,653 | 22 + 33 | 950-1,245 | 3.7 + 2.6 |
| Fetch 1 MB | 706-865 | 9.5 + 6.0 | 1,695-2,241 | 57 + 68 | 1,787-2,562 | 10 + 6.2 |

The buffers bring the system calls back to about those of plaintext. Their CPU gain on this loopback is smaller than the
counts suggest: about 15% for batches, none that the noise shows for Fetch, and a loss of about 3 µs per small round trip.
They were not measured on a machine whose system calls are expensive.

## Connections

One `serve` process and a client process that opened all connections at once, with TLS, `PLAIN` and one Metadata request.
One run each on the same busy machine, from 21 MiB resident:

| Connections | Time | Server CPU | Server resident | Failures |
| --- | --- | --- | --- | --- |
| 1,000 | 0.5 s | 1.2 s | 86 MiB | 0 |
| 10,000 | 3.6 s | 11.4 s | 456 MiB | 0 |
| 10,000 that send 30 KiB of a handshake and stop | 5.4 s | 1.0 s | 174 MiB | 3,322 could not connect within 5 s |

`BenchmarkConnect` with 1,000 connections gave 21 KB of live memory per idle connection in plaintext and 39 KB with TLS,
both ends together.

Wrong guess: the accept rate was first limited to 1,000 per second and core, on the estimate that a handshake costs 0.3 ms.
The runs above had that limit. A whole connection costs 1.1 ms, so it limited nothing, and it is now 500.
The latency of established clients during a flood was not measured.
