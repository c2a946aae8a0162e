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
