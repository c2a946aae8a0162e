# Power loss on separate machines

A killed process keeps its page cache, so no test on one machine can show that a real fsync precedes an
acknowledgement. This run used five 2-core virtual machines whose data volume drops its unsynced writes on demand,
and a sixth for the clients, at commit b017481.

## Method

One topic has 100 partitions of 5 replicas, under

    churnlog bench --topic events --rate 2000 --producers 4 --readers 2 --duration 310s --timeout 60s

Every 3.5 to 8.5 s, either two nodes or all five lose power. A second later each deletes its runtime directory, as a
reboot would, and starts again. The volume never tears a 4 KiB block, and any fsync on it persists all creates and
renames, so only the simulator tests torn writes and missing directory syncs.

## Results

| Build | Cuts of all nodes; of two | Acknowledged | Result |
| --- | --- | --- | --- |
| As committed | 20; 23 | 630,000 | No violation or failed send. The high watermarks sum to the acknowledged count, and `verify` passes. |
| As committed | 7; 0 | 110,000 | No violation or failed send. |
| Without the WAL's fsync | 1; 0 | 24,000 | Fails: missing records, reused offsets and offsets out of range. |

## Clients wait much longer than the cluster

In the second run a poll of `/v1/cluster` saw the cluster unavailable for 3.0 to 3.8 s per cut, of which about 1.5 s
passed before the processes started. Once it saw no availability between two cuts 3.7 s apart. The longest append
took 14 s in that run, and 17.6 s in the first.

The likely cause is a client that waits for a response on a connection whose peer is gone. It sends nothing, so it gets
no reset until Go's TCP keep-alive fires after 15 s. That was not confirmed with a packet trace.

## Repeated at 6c0dc44

11 cuts of all nodes and 20 of two: 460,000 records acknowledged, no violation, and `verify` passes. The longest append
took 15.3 s.

## Repeated at d621d29

21 cuts of all nodes and 17 of one: 610,000 records acknowledged, no violation, and `verify` passes. The longest append took
4.4 s. The WAL now uses direct I/O, and this volume keeps such writes without a sync. So the run tests the syncs of segments and
views, and only the simulator tests that of the WAL.

## Repeated at a3616a2 and 2757420, during rebuilds

Segment writes are now delayed, a busy WAL no longer fills its files with zeros, catch-up uses direct I/O, and leaders batch
proposals. These runs used six 2-core machines with `--secret-file`, the same topic, and `bench --reread`. Throughout each run, one
node after another was drained, removed, wiped and refilled. Another loop created topics, appended 100 records to each and
deleted four of five. Cuts came 3 to 9 s after the last restart, in run B 6 to 18 s, and the last one of run A after 45 s.

| Run | Build | Appends per second | Cuts of one node; two; all | Rebuilds | Acknowledged; reread | Longest append; read | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | a3616a2 | 2,000 | 17; 10; 21 | 68 | 850,000; all | 16.2; 17.2 s | Passes |
| B | a3616a2 | 2,800 of 16 KiB | 4; 0; 7 | 7 | 546,000; 30 | 37.4; 71.4 s | Passes |
| C | a3616a2 without direct I/O | 2,000 | 0; 0; 15 | 28 | 240,000; all | 2.3; 3.3 s | Passes |
| D | a3616a2 without the segments' fsync | 2,000 | 0; 0; 7 | 4 | 120,000; 118,529 | 2.5; 3.1 s | Fails |
| E | 2757420 | 10,000 | 9; 4; 13 | 15 | 1,950,000; all | 11.6; 27.4 s | Passes |

A run passes if `bench` and a final `verify` do, every kept topic has its records, no deleted topic is listed, no process fails, and
no log has an error, damage or a repair. The four that passed kept 114 topics and deleted 449.

- **Rebuilds can hide damage**, because they wipe each disk within a minute or two. So from run B on, `verify` also ran in a loop. Outside
  run D it found no diverged or damaged replica. Two calls that overlapped cuts failed with unverified replicas, 184 of 189 on nodes that were not live.
- **Run B** aims at the WAL's `fallocate` path, with an average of 34 MiB/s per node against a threshold of 32. That the path ran was not
  confirmed. The load was near the limit of the machines, so the generator fell up to 28 s behind. Its 70 s of retention left
  almost nothing to reread, so its evidence is one tailing reader, `verify` and the logs.
- **Run C** tests the WAL's sync, which this volume makes unnecessary for direct writes.
- **Run D** shows that the checks can fail. `--reread` missed 1,471 records, `verify` found up to 247 damaged replicas, and the nodes logged
  562 damaged segments. The tailing readers, on which the earlier runs relied, saw no violation.

Runs C to E add `--request-timeout 1s --dial-timeout 500ms`. At the same rate that cut the longest append from 16.2 to 2.3 s, which
supports the explanation above, although the builds differ too. The delays of run E were not diagnosed. It had three cuts of all nodes
within 10 s, so one record may have waited through several.

## Repeated at b310e2d, with the WAL's own thread

Five 2-core machines per build, with `--secret-file`, 3,000 appends/s for 205 s and `--reread`. There were no rebuilds.

| Build | Cuts of all nodes; of one | Acknowledged | Longest append | Result |
| --- | --- | --- | --- | --- |
| As committed | 12; 6 | 615,000 | 22 s | All reread, and `verify` passes |
| Without direct I/O | 12; 4 | 615,000 | 15 s | The same |
| Without direct I/O and the WAL's sync, on two machines | 12; 6 | 11,327 | | Both nodes logged an error, and appends stopped for good. Its check did not finish. |

## Details: Power losses

Six 2-core virtual machines with `--secret-file` lose power every few seconds. Their volumes drop unsynced writes, and they restart
without `--runtime-dir`. Meanwhile one node after another is rebuilt, topics are created and deleted, and a seventh machine runs:

```sh
churnlog bench --partitions 100 --replicas 5 --rate 2000 --producers 4 --readers 2 --duration 420s --timeout 60s --reread
churnlog verify
```

| Build | Appends per second | Power losses of one node; two; all | Rebuilds | Acknowledged | Lost | Damage in `verify` or a log |
| --- | --- | --- | --- | --- | --- | --- |
| Unmodified | 2,000 | 17; 10; 21 | 68 | 850,000 | 0 | No |
| Unmodified | 10,000 | 9; 4; 13 | 15 | 1,950,000 | 0 | No |
| Without direct I/O | 2,000 | 0; 0; 15 | 28 | 240,000 | 0 | No |
| Without the segments' fsync, as a control | 2,000 | 0; 0; 7 | 4 | 120,000 | 1,471 | Yes |

These runs are of a3616a2 and 2757420. At f1363e6, an independent history of 96,324 events with power losses on one machine had no violation.
The last three runs are shorter and add `--request-timeout 1s --dial-timeout 500ms`. These volumes keep direct writes without a sync, so
only the build without direct I/O tests the WAL's sync. They never tear a 4 KiB block, and any fsync persists all creates and renames,
so only the simulator tests torn writes and directory syncs.

`make test-syncs` checks the WAL's sync with direct I/O. In the system calls of a real leader and follower, each response to a producer
must follow both nodes' syncs of its record.
